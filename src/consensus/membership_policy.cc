#include "consensus/membership_policy.h"

#include "consensus/quorum.h"

namespace walshift::consensus {

// Returns whether the responsive voters can commit `next` and elect a primary after it.
bool MembershipPolicy::is_available(const Membership& next) const {
  const auto is_responsive = [&](NodeId id) {
    return id == primary_id || states.at(id).is_responsive_voter(responsive_since);
  };
  const auto is_current = [&](NodeId id) {
    // is_lagging outlasts the lag itself.
    const MemberState::Progress& progress = states.at(id).progress;
    return id == primary_id ||
           (is_responsive(id) &&
            (!progress.is_lagging ||
             progress.acknowledgment.flush_position.lsn >= progress.sampled_lsn ||
             now - progress.sampled_at <= 2 * heartbeat_interval));
  };
  // A voter with a full disk has reserved space for the change itself, such as its own removal.
  const auto can_stay_current = [&](NodeId id) {
    return is_current(id) && !states.at(id).progress.acknowledgment.has_full_disk;
  };
  // Replicas fill together, and the change is then not what stops the writes.
  const bool is_cluster_full =
      is_primary_disk_full && !is_quorum(membership, Quorum::kCommit, can_stay_current);
  const Membership result = next.finish_change();
  return is_quorum(next, Quorum::kCommit, is_current) &&
         (is_cluster_full || is_quorum(result, Quorum::kCommit, can_stay_current)) &&
         is_quorum(result, Quorum::kElection, is_responsive);
}

void MembershipPolicy::check_change(const Membership& next, std::string_view action) const {
  if (!is_available(next)) {
    throw Error(
        sql_state::kObjectNotInPrerequisiteState,
        "cannot {}: the remaining responsive voters are not a {}, or lag or have full disks",
        action, spans_zones(next) ? "quorum in two zones" : "majority")
        .with_hint("Start or repair the other members, or remove them first.");
  }
}

bool MembershipPolicy::has_caught_up(const MemberState& peer) const {
  const MemberState::Progress& progress = peer.progress;
  return peer.is_responsive_voter(responsive_since) &&
         progress.acknowledgment.flush_position.lsn >= progress.sampled_lsn &&
         now - progress.sampled_at <= 2 * heartbeat_interval;
}

std::optional<Membership> MembershipPolicy::find_automatic_change() const {
  for (const Member& member : membership.members) {
    if (member.state != VotingState::kLearner || !has_caught_up(states.at(member.id))) {
      continue;
    }
    // A voter without a zone would end the rule of two zones, which only an operator may do (I10).
    if (Membership next = membership.begin_promotion(member.id);
        (spans_zones(next) || !spans_zones(membership)) && is_available(next)) {
      return next;
    }
  }
  return std::nullopt;
}

}  // namespace walshift::consensus
