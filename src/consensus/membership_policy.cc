#include "consensus/membership_policy.h"

#include "consensus/quorum.h"

namespace walshift::consensus {
namespace {

// Two voters would survive the loss of neither.
constexpr int kMinVoterCount = 3;

// Returns whether the demoted voters decide if a commit needs two zones (I10). The quorums consider
// only the voters.
bool do_demoted_voters_affect_zones(const Membership& membership) {
  std::vector<std::string_view> zones;
  for (const Member& member : membership.members) {
    if (member.is_in(VoterSet::kNew) || member.state == VotingState::kDemoting ||
        member.state == VotingState::kDemoted) {
      zones.push_back(member.zone);
    }
  }
  return spans_zones(zones) != spans_zones(membership);
}

// Only a survivor election may do that.
bool does_change_weaken_zones(const Membership& membership, const Membership& next) {
  return do_demoted_voters_affect_zones(next) && !do_demoted_voters_affect_zones(membership);
}

}  // namespace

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
  if (does_change_weaken_zones(membership, next)) {
    throw Error(sql_state::kObjectNotInPrerequisiteState, "cannot {}: {}", action,
                spans_zones(next) ? "a demoted member has no zone"
                                  : "the voters of the second of two zones would all be demoted")
        .with_hint("Start, alter or remove the demoted members first.");
  }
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

std::optional<Membership> MembershipPolicy::find_promotion() const {
  for (const Member& member : membership.members) {
    if (member.has_vote() || member.is_non_voter() || !has_caught_up(states.at(member.id))) {
      continue;
    }
    // A voter without a zone would end the rule of two zones, which only an operator may do (I10).
    if (Membership next = membership.begin_promotion(member.id);
        (spans_zones(next) || !spans_zones(membership)) &&
        !does_change_weaken_zones(membership, next) && is_available(next)) {
      return next;
    }
  }
  return std::nullopt;
}

// Of several absent voters, one whose zone has the most voters is demoted first, and then the
// highest id, which would also stand for election last.
std::optional<Membership> MembershipPolicy::find_demotion() const {
  if (std::ranges::count_if(membership.members, &Member::has_vote) <= kMinVoterCount) {
    return std::nullopt;
  }
  std::optional<Membership> best;
  ptrdiff_t best_zone_size = 0;
  for (const Member& member : membership.members) {
    if (!member.has_vote() || member.id == primary_id ||
        states.at(member.id).progress.absence_duration < demotion_timeout) {
      continue;
    }
    const ptrdiff_t zone_size = std::ranges::count_if(membership.members, [&](const Member& other) {
      return other.has_vote() && other.zone == member.zone;
    });
    if (Membership next = membership.begin_demotion(member.id);
        zone_size >= best_zone_size && !does_change_weaken_zones(membership, next) &&
        is_available(next)) {
      best = std::move(next);
      best_zone_size = zone_size;
    }
  }
  return best;
}

}  // namespace walshift::consensus
