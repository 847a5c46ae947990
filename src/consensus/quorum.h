#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <span>

#include "consensus/membership.h"

// Every quorum is a monotone predicate on sets of voters, and is defined only here
// (journal/zone-quorums.md).
namespace walshift::consensus {

enum class Quorum {
  kCommit,    // Has count_commit_voters, in two zones if the voters span zones. Also for the lease.
  kElection,  // Is a commit quorum, and the other voters are not.
  kRecovery,  // The other voters are no election quorum.
  kBlocking,  // The other voters are no commit quorum.
  kUnanimous,
};

// Half of the voters, and two disks wherever there are two.
constexpr size_t count_commit_voters(size_t voter_count) {
  return voter_count == 2 ? 2 : (voter_count + 1) / 2;
}

// Returns whether every one of `zones` has a name, and two of them differ. Zones thus take effect
// together, when the last voter gets one.
bool spans_zones(std::span<const std::string_view> zones);

// The same for the voters of the new set.
bool spans_zones(const Membership& membership);

// `zones` has the zone of each voter. Returns the size of its shortest prefix that is a quorum.
size_t count_quorum_prefix(Quorum quorum, std::span<const std::string_view> zones);

// Returns the highest value that `get_value(id)` reaches for a quorum of each set of voters.
template <typename Function>
auto find_quorum_value(const Membership& membership, Quorum quorum, Function get_value) {
  if (membership.needs_unanimity) [[unlikely]] {
    quorum = Quorum::kUnanimous;
  }
  using Voter = std::pair<decltype(get_value(kNoNode)), std::string_view>;
  const auto evaluate_set = [&](VoterSet set) {
    absl::InlinedVector<Voter, kMaxMemberCount> voters;
    for (const Member& member : membership.members) {
      if (member.is_in(set)) {
        voters.emplace_back(get_value(member.id), member.get_zone(set));
      }
    }
    std::ranges::sort(voters, std::greater(), &Voter::first);
    absl::InlinedVector<std::string_view, kMaxMemberCount> zones(voters.size());
    std::ranges::transform(voters, zones.begin(), &Voter::second);
    return voters[count_quorum_prefix(quorum, zones) - 1].first;
  };
  const auto value = evaluate_set(VoterSet::kNew);
  return membership.is_joint() ? std::min(value, evaluate_set(VoterSet::kOld)) : value;
}

// Returns whether the members for which `is_included(id)` holds are a quorum of each set of voters.
template <typename Predicate>
bool is_quorum(const Membership& membership, Quorum quorum, Predicate is_included) {
  return find_quorum_value(membership, quorum, [&](NodeId id) -> bool { return is_included(id); });
}

}  // namespace walshift::consensus
