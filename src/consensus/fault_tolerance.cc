#include "consensus/fault_tolerance.h"

#include "consensus/quorum.h"

namespace walshift::consensus {

FaultTolerance assess_fault_tolerance(const Membership& membership, NodeId primary_id,
                                      const std::function<bool(NodeId)>& is_available) {
  const auto stops_writes = [&](const auto& is_lost) {
    const Member* primary = membership.find_member(primary_id);
    const bool needs_election = primary == nullptr || is_lost(*primary);
    return !is_quorum(
        membership, needs_election ? Quorum::kElection : Quorum::kCommit,
        [&](NodeId id) { return is_available(id) && !is_lost(*membership.find_member(id)); });
  };
  const bool has_zones = spans_zones(membership);
  FaultTolerance tolerance;
  for (const Member& member : membership.members) {
    if (!member.has_vote() || !is_available(member.id)) {
      continue;
    }
    if (stops_writes([&](const Member& other) { return other.id == member.id; })) {
      tolerance.critical_nodes.push_back(member.name);
    }
    if (has_zones && std::ranges::count(tolerance.critical_zones, member.zone) == 0 &&
        stops_writes([&](const Member& other) { return other.zone == member.zone; })) {
      tolerance.critical_zones.push_back(member.zone);
    }
  }
  tolerance.survives_zone_loss = has_zones && tolerance.critical_zones.empty();
  return tolerance;
}

}  // namespace walshift::consensus
