// An election that loses no commit although too few voters are left, such as one of two zones.
// Voters without which nothing can commit have every commit, and no ordinary election succeeds
// without them. Only another such set could elect too, so an operator confirms that it is down
// (journal/zone-survivor-election.md).

#include "consensus/consensus.h"

namespace walshift::consensus {
namespace {

// If an operator confirms both sides, their terms differ, and so the nodes detect the conflict.
constexpr Term kMaxTermIncrease = 1'000'000;

}  // namespace

void Consensus::start_survivor_election(TimePoint now) {
  const auto make_error = [](std::string_view cause) {
    return Error(sql_state::kObjectNotInPrerequisiteState, "{}", cause);
  };
  if (primary_id_ != kNoNode) {
    throw make_error(fmt::format("node id {} is the primary", primary_id_));
  }
  cluster_.load_membership();
  if (cluster_.get_version() < kFormatVersion4) {
    throw make_error(fmt::format("the cluster has version {}, and version {} is required",
                                 cluster_.get_version(), kFormatVersion4));
  }
  const Member* member = cluster_.get_logged_membership().find_member(configuration_.node_id);
  if (member == nullptr || !member->has_vote() || !fitness_.can_be_elected()) {
    throw make_error("it is not a voter that can be elected");
  }
  if (!has_trusted_disk()) {
    throw make_error("its disk may lack commits, because it was replaced or has rebooted");
  }
  if (!cluster_.has_quorum(cluster_.get_logged_membership(), Quorum::kBlocking,
                           &MemberState::is_connected)) {
    throw make_error("the absent voters may have commits that the running ones lack");
  }
  observe_term(state_.term + 1 + random_() % kMaxTermIncrease, now);
  start_election(VoteKind::kSurvivorVote, now);
}

void Consensus::count_survivor_votes(const std::function<bool(const MemberState&)>& has_voted,
                                     TimePoint now) {
  const auto is_survivor = [&](NodeId id) {
    return id == configuration_.node_id || has_voted(cluster_.get_states().at(id));
  };
  if (now < survivor_election_deadline_ && has_trusted_disk() &&
      is_quorum(cluster_.get_logged_membership(), Quorum::kBlocking, is_survivor)) {
    const Membership next = cluster_.get_logged_membership().keep_surviving_voters(is_survivor);
    election_cause_ = "an operator has confirmed that the other voters are down";
    become_primary(now);
    append_membership(next, now);
  }
}

}  // namespace walshift::consensus
