#include "consensus/quorum.h"

namespace walshift::consensus {

bool spans_zones(std::span<const std::string_view> zones) {
  return std::ranges::none_of(zones, &std::string_view::empty) &&
         std::ranges::adjacent_find(zones, std::not_equal_to()) != zones.end();
}

bool spans_zones(const Membership& membership) {
  absl::InlinedVector<std::string_view, kMaxMemberCount> zones;
  for (const Member& member : membership.members) {
    if (member.is_in(VoterSet::kNew)) {
      zones.push_back(member.zone);
    }
  }
  return spans_zones(zones);
}

size_t count_quorum_prefix(Quorum quorum, std::span<const std::string_view> zones) {
  using Zones = std::span<const std::string_view>;
  const bool needs_two_zones = spans_zones(zones);
  const auto can_commit = [&](Zones included) {
    return included.size() >= count_commit_voters(zones.size()) &&
           (!needs_two_zones || spans_zones(included));
  };
  const auto can_elect = [&](Zones included, Zones others) {
    return can_commit(included) && !can_commit(others);
  };
  const auto is_sufficient = [&](Zones prefix, Zones suffix) {
    switch (quorum) {
      case Quorum::kCommit:
        return can_commit(prefix);
      case Quorum::kElection:
        return can_elect(prefix, suffix);
      case Quorum::kRecovery:
        return !can_elect(suffix, prefix);
      case Quorum::kBlocking:
        return !can_commit(suffix);
      case Quorum::kUnanimous:
        return false;
    }
  };
  size_t size = 1;
  while (size < zones.size() && !is_sufficient(zones.first(size), zones.subspan(size))) {
    ++size;
  }
  return size;
}

}  // namespace walshift::consensus
