#include "consensus/topology.h"

#include "consensus/quorum.h"

namespace walshift::consensus {
namespace {

// Every commit needs a voter outside the primary's zone, and a pause of one must not delay it.
constexpr int kMinDirectRemoteCount = 2;

}  // namespace

// Returns the member that `member` may cascade from, or nullptr. A voter that cascaded across zones
// would get no WAL for a second after the loss of its upstream's zone, and save no traffic.
const Member* Topology::find_upstream(const Member& member) const {
  const Member* upstream = membership.find_member(member.upstream);
  const bool is_usable =
      upstream != nullptr && member.id != primary_id && upstream->id != primary_id &&
      (upstream->zone == member.zone || !member.has_vote() || !spans_zones(membership));
  return is_usable ? upstream : nullptr;
}

// Returns whether `member` is connected, and is the primary or always streams from it.
bool Topology::is_direct(const Member& member) const {
  return find_upstream(member) == nullptr &&
         (member.id == own_id || states.at(member.id).is_connected);
}

bool Topology::is_remote_voter(const Member& member) const {
  const Member* primary = membership.find_member(primary_id);
  return member.is_in(VoterSet::kNew) && (primary == nullptr || member.zone != primary->zone);
}

// Returns whether the connected voters that get no WAL through `upstream_id` are a commit quorum.
// Otherwise a pause of that node would stop commits until it counts as lagging.
bool Topology::can_commit_without(NodeId upstream_id) const {
  return is_quorum(membership, Quorum::kCommit, [&](NodeId id) {
    const Member* member = membership.find_member(id);
    for (size_t depth = 0; depth < kMaxMemberCount && member != nullptr;
         ++depth, member = find_upstream(*member)) {
      if (member->id == upstream_id) {
        return false;
      }
    }
    return id == primary_id || states.at(id).is_connected;
  });
}

NodeId Topology::find_cascade_source() const {
  const Member* member = membership.find_member(own_id);
  if (member == nullptr || find_upstream(*member) == nullptr ||
      !states.at(member->upstream).is_connected) {
    return kNoNode;
  }
  const auto is_direct_remote = [&](const Member& other) {
    return is_remote_voter(other) && is_direct(other);
  };
  const bool must_be_direct =
      (spans_zones(membership) && is_remote_voter(*member) &&
       std::ranges::count_if(membership.members, is_direct_remote) < kMinDirectRemoteCount) ||
      (member->has_vote() && !can_commit_without(member->upstream));
  return must_be_direct ? kNoNode : member->upstream;
}

size_t Topology::count_required_receivers() const {
  if (membership.is_joint() || !membership.has_voter(primary_id) ||
      !is_quorum(membership, Quorum::kCommit,
                 [&](NodeId id) { return is_direct(*membership.find_member(id)); })) {
    return SIZE_MAX;
  }
  return own_id == primary_id
             ? count_commit_voters(std::ranges::count_if(membership.members, &Member::has_vote)) - 1
             : 0;
}

// The fastest receivers are those in the primary's zone, but they complete no quorum.
bool Topology::is_counted_receiver(NodeId id) const {
  return membership.has_voter(id) &&
         (!spans_zones(membership) || is_remote_voter(*membership.find_member(id)));
}

}  // namespace walshift::consensus
