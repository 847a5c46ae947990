#include "replication/problem_detector.h"

namespace walshift::replication {

ProblemDetector::Result ProblemDetector::detect_problems(
    const std::optional<std::string>& stall_cause, TimePoint lease_expiry, Lsn commit_lsn) {
  std::vector<Problem> problems;
  if (address_problem_) {
    problems.push_back(*address_problem_);
  }
  if (const auto& conflict = consensus_.get_conflict()) {
    problems.push_back(describe_problem(*conflict));
  }
  // A wait ends by itself within two election timeouts if there is a primary.
  if (const auto wait = consensus_.find_disk_wait(); !wait) {
    disk_wait_deadline_ = kNoDeadline;
  } else if (get_monotonic_time() < disk_wait_deadline_) {
    disk_wait_deadline_ =
        std::min(disk_wait_deadline_, make_deadline(2 * options_.election_timeout));
  } else {
    problems.push_back(describe_problem(*wait));
  }
  if (stall_cause) {
    problems.push_back(describe_stalled_stream(*stall_cause));
  }
  if (const NodeId id = consensus_.get_forwarder_id(); id != kNoNode) {
    problems.push_back(describe_unreachable_primary(
        get_member(options_, consensus_.get_primary_id()).name, get_member(options_, id).name));
  }
  // A primary does not step down while standbys that cannot vote yet are in contact with it.
  const TimePoint now = get_monotonic_time();
  quorum_deadline_ = consensus_.is_primary() && now >= lease_expiry
                         ? std::min(quorum_deadline_, now + 4 * options_.election_timeout)
                         : kNoDeadline;
  // A forced or restored primary has no quorum until a standby has copied its data.
  const bool lacks_quorum =
      now >= quorum_deadline_ && wal_.get_term_at(commit_lsn) == consensus_.get_term();
  if (lacks_quorum) {
    problems.push_back(describe_missing_quorum());
  }
  return {std::move(problems), lacks_quorum};
}

}  // namespace walshift::replication
