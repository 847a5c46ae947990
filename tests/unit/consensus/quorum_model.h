#pragma once

#include <functional>
#include <set>

#include "consensus/membership.h"

// The quorums as the manual states them. The checks use these instead of consensus/quorum.h, so
// that an error there cannot hide itself.
namespace walshift::consensus::model {

using NodePredicate = std::function<bool(NodeId)>;

inline bool can_commit(const Membership& membership, VoterSet set, const NodePredicate& includes) {
  std::multiset<std::string_view> all_zones;
  std::multiset<std::string_view> included_zones;
  for (const Member& member : membership.members) {
    if (member.is_in(set)) {
      all_zones.insert(member.get_zone(set));
      if (includes(member.id)) {
        included_zones.insert(member.get_zone(set));
      }
    }
  }
  const auto has_two_zones = [](const auto& zones) {
    return !zones.empty() && *zones.begin() != *zones.rbegin();
  };
  if (membership.needs_unanimity) {
    return included_zones.size() == all_zones.size();
  }
  return 2 * included_zones.size() >= all_zones.size() &&
         included_zones.size() >= std::min<size_t>(2, all_zones.size()) &&
         (all_zones.contains("") || !has_two_zones(all_zones) || has_two_zones(included_zones));
}

inline bool can_elect(const Membership& membership, const NodePredicate& can_vote) {
  return std::ranges::all_of(std::array{VoterSet::kOld, VoterSet::kNew}, [&](VoterSet set) {
    return can_commit(membership, set, can_vote) &&
           !can_commit(membership, set, std::not_fn(can_vote));
  });
}

}  // namespace walshift::consensus::model
