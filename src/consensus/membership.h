#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/codec_fields.h"
#include "common/identifiers.h"

namespace walshift::consensus {

inline constexpr size_t kMaxMemberCount = 16;

// Maps the size of a set of voters to the number of them that a decision needs.
using QuorumRule = size_t (*)(size_t voter_count);

constexpr size_t get_election_quorum(size_t voter_count) { return voter_count / 2 + 1; }

// Intersects every election quorum, and survives the loss of one disk. Also the lease quorum.
constexpr size_t get_commit_quorum(size_t voter_count) {
  return voter_count == 2 ? 2 : (voter_count + 1) / 2;
}

// The smallest size that intersects every election quorum.
constexpr size_t get_recovery_quorum(size_t voter_count) { return (voter_count + 1) / 2; }

constexpr size_t get_unanimous_quorum(size_t voter_count) { return voter_count; }

enum class VotingState : uint8_t {
  kVoter,
  kLearner,  // Receives the log, and counts toward no quorum.
  kJoining,  // In the new set of voters only.
  kLeaving,  // In the old set of voters only.
};

constexpr bool is_defined(VotingState state, FormatVersion) {
  return state <= VotingState::kLeaving;
}

std::string_view get_voting_state_name(VotingState state);

struct Member {
  NodeId id = kNoNode;
  std::string name;
  std::string peer_address;   // host:port
  NodeId upstream = kNoNode;  // The standby that it cascades from; kNoNode means the primary.
  VotingState state = VotingState::kVoter;

  bool operator==(const Member&) const = default;
  auto get_fields() { return std::tie(id, name, peer_address, upstream, state); }
};

// The payload of a membership record. While a member is joining or leaving, the membership is
// joint: each decision needs a quorum of the old voters and one of the new. Raft's direct change by
// one voter would be unsafe, because a commit quorum can be less than a majority.
struct Membership {
  uint64_t version = 0;  // Counts the membership records; 0 for the configuration file's list.
  NodeId highest_id = kNoNode;  // Of all past members too. An id is never reused.
  std::vector<NodeId> removed_ids;
  std::vector<Member> members;  // In ascending order of id.

  bool operator==(const Membership&) const = default;
  auto get_fields() {
    return std::tie(codec::version_1::kVarints, version, codec::version_1::kFixedWidth, highest_id,
                    removed_ids, codec::version_1::kUncounted, members);
  }

  // Returns nullptr if there is no such member.
  const Member* find_member(NodeId id) const;
  // Throws 42704 if there is no such member.
  const Member& get_member(std::string_view name) const;

  // Returns whether `id` is in the new set of voters.
  bool has_voter(NodeId id) const;
  bool has_removed(NodeId id) const { return std::ranges::count(removed_ids, id) > 0; }
  bool is_joint() const;

  // Returns the highest value that `get_value(id)` reaches for a quorum of each set of voters.
  template <typename Function>
  auto find_quorum_value(QuorumRule get_quorum, Function get_value) const {
    using Value = decltype(get_value(kNoNode));
    const auto evaluate_set = [&](VotingState included_state) {
      absl::InlinedVector<Value, kMaxMemberCount> values;
      for (const Member& member : members) {
        if (member.state == VotingState::kVoter || member.state == included_state) {
          values.push_back(get_value(member.id));
        }
      }
      std::ranges::sort(values, std::greater());
      return values[get_quorum(values.size()) - 1];
    };
    const Value value = evaluate_set(VotingState::kJoining);
    return is_joint() ? std::min(value, evaluate_set(VotingState::kLeaving)) : value;
  }

  // These return the next membership.

  // Throws 22023, 42602, 42710 or 54000 unless `member` can be added.
  Membership add_learner(Member member) const;
  Membership begin_promotion(NodeId learner_id) const;
  // A learner is removed at once. Members that cascade from `id` inherit its upstream.
  Membership begin_removal(NodeId id) const;
  Membership finish_change() const;
};

// Returns the membership of version 0.
Membership make_initial_membership(std::vector<Member> members);

std::string encode_membership(const Membership& membership, FormatVersion version);
// Throws XX001 for malformed input.
Membership decode_membership(std::string_view bytes);

// Returns text such as "node1, node2, node3 (joining)".
std::string format_membership(const Membership& membership);

}  // namespace walshift::consensus
