// Hands the role of a degraded or impaired primary to the successor that a policy has chosen.

#include "consensus/consensus.h"

namespace walshift::consensus {

// An ordinary transfer needs the WAL to reach the successor within a lease, which is what an
// impaired primary cannot achieve. So this closes the log at once.
void Consensus::begin_resignation_if_needed(TimePoint now) {
  const auto impairment = resignation_policy_.get_impairment();
  if (impairment == ResignationPolicy::Impairment::kNone ||
      (transfer_ && transfer_->is_log_closed)) {
    return;
  }
  const MemberState* successor = nullptr;
  for (const auto& [id, peer] : cluster_.get_states()) {
    const Acknowledgment& report = peer.progress.acknowledgment;
    if (resignation_policy_.is_successor(peer, impairment, now) && !report.has_full_disk &&
        (successor == nullptr ||
         degradation_policy_.is_better_successor(report, successor->progress.acknowledgment))) {
      successor = &peer;
    }
  }
  if (successor == nullptr) {
    return;
  }
  resignation_policy_.record_resignation(now);
  environment_.end_term();
  transfer_ = {.successor_id = successor->id,
               .target_lsn = environment_.get_insert_position().lsn,
               .deadline = now + get_lease_duration(),
               .is_log_closed = true,
               .is_forced = true};
}

void Consensus::begin_transfer_if_needed(TimePoint now) {
  if (const NodeId successor_id = degradation_policy_.choose_successor(commit_lsn_, now);
      successor_id != kNoNode) {
    // With cold caches, transactions queue for the disk for longer than prepare_transfer holds
    // them.
    using enum DegradationPolicy::Degradation;
    const auto degradation = degradation_policy_.get_degradation();
    const bool can_transactions_finish = degradation > kReadStall && degradation != kColdCaches;
    begin_transfer(successor_id, now, can_transactions_finish);
  }
}

// The next term would block this node on its disk before it has learned the successor and the
// outcome of its last commits. So it follows without saving the term, and sends nothing meanwhile:
// to its peers, that equals lost messages.
void Consensus::defer_saving_if_degraded(TimePoint now) {
  if (degradation_policy_.can_standbys_replace_disk(now)) {
    saving_deferred_until_ = now + configuration_.election_timeout;
  }
}

void Consensus::expire_save_deferral(TimePoint now) {
  if (saving_deferred_until_ <= now) {
    saving_deferred_until_.reset();
  }
}

}  // namespace walshift::consensus
