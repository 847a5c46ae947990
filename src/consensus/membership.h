#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/codec_fields.h"
#include "common/identifiers.h"

namespace walshift::consensus {

inline constexpr size_t kMaxMemberCount = 16;
inline constexpr int32_t kDefaultPriority = 1;
inline constexpr int32_t kMaxPriority = 1000;

// The two differ only in a joint membership.
enum class VoterSet { kOld, kNew };

enum class VotingState : uint8_t {
  kVoter,
  kLearner,   // Receives the log, and counts toward no quorum.
  kJoining,   // In the new set of voters only.
  kLeaving,   // In the old set of voters only.
  kDemoting,  // The same, but it stays a member.
  kDemoted,   // A voter that was absent for long. It is like a learner, but its zone counts (I10).
  kRetiring,  // In the old set of voters only, and then a non-voter.
  kNonVoter,  // Like a learner that is never promoted.
};

constexpr bool is_defined(VotingState state, FormatVersion version) {
  return state <= (version < kFormatVersion4 ? VotingState::kLeaving : VotingState::kNonVoter);
}

std::string_view get_voting_state_name(VotingState state);

struct Member {
  NodeId id = kNoNode;
  std::string name;
  std::string peer_address;   // host:port
  NodeId upstream = kNoNode;  // The standby that it cascades from; kNoNode means the primary.
  VotingState state = VotingState::kVoter;
  std::string zone;                          // Empty if it has none.
  std::optional<std::string> previous_zone;  // Its zone in the old set, while the zone changes.
  int32_t priority = kDefaultPriority;       // Leadership moves to the highest (priority.h).

  bool operator==(const Member&) const = default;
  auto get_fields() {
    return std::tie(id, name, peer_address, upstream, state, codec::kSinceVersion4, zone,
                    previous_zone, priority);
  }

  bool is_in(VoterSet set) const {
    using enum VotingState;
    return state == kVoter ||
           (set == VoterSet::kNew ? state == kJoining
                                  : state == kLeaving || state == kDemoting || state == kRetiring);
  }
  bool has_vote() const { return is_in(VoterSet::kOld) || is_in(VoterSet::kNew); }
  bool is_non_voter() const { return state == VotingState::kNonVoter; }
  std::string_view get_zone(VoterSet set) const {
    return set == VoterSet::kOld && previous_zone ? *previous_zone : zone;
  }
};

// What an operator changes about a member. An empty field stays as it is.
struct MemberChange {
  std::optional<std::string> zone;
  std::optional<bool> is_voting;
  std::optional<int32_t> priority;
};

// The payload of a membership record. While a voter joins, leaves or changes its zone, the
// membership is joint: each decision needs a quorum (quorum.h) of the old voters and one of the
// new. Raft's direct change by one voter would be unsafe, because a commit quorum can be less than
// a majority.
struct Membership {
  uint64_t version = 0;  // Counts the membership records; 0 for the configuration file's list.
  NodeId highest_id = kNoNode;  // Of all past members too. An id is never reused.
  std::vector<NodeId> removed_ids;
  std::vector<Member> members;  // In ascending order of id.
  // Replaces the joint step after a survivor election. Until every survivor has this record, one of
  // them could elect a primary together with the demoted voters.
  bool needs_unanimity = false;

  bool operator==(const Membership&) const = default;
  auto get_fields() {
    return std::tie(codec::version_1::kVarints, version, codec::version_1::kFixedWidth, highest_id,
                    removed_ids, codec::version_1::kUncounted, members, codec::kSinceVersion4,
                    needs_unanimity);
  }

  // Returns nullptr if there is no such member.
  const Member* find_member(NodeId id) const;
  // Throws 42704 if there is no such member.
  const Member& get_member(std::string_view name) const;

  // Returns whether `id` is in the new set of voters.
  bool has_voter(NodeId id) const;
  bool has_non_voter(NodeId id) const;
  bool has_removed(NodeId id) const { return std::ranges::count(removed_ids, id) > 0; }
  bool is_joint() const;
  bool are_in_same_zone(NodeId id, NodeId other_id) const;

  // Returns the oldest version whose records can hold this membership.
  FormatVersion get_required_version() const;

  // These return the next membership.

  // Throws 22023, 42602, 42710 or 54000 unless `member` can be added. A non-voter stays one.
  Membership add_learner(Member member) const;
  Membership begin_promotion(NodeId id) const;  // Of a learner or a demoted voter.
  Membership begin_demotion(NodeId id) const;
  // A member without a vote is removed at once. Members that cascade from `id` inherit its
  // upstream.
  Membership begin_removal(NodeId id) const;
  // Throws 22023. A non-voter that is to vote becomes a learner.
  Membership begin_change(NodeId id, const MemberChange& change) const;
  Membership finish_change() const;
  // The other members, apart from non-voters, become learners. Only a forced primary may do that.
  Membership make_only_voter(NodeId id) const;
  // Without the joint step, so the same applies. Also ends a demotion or a promotion.
  Membership restore_demoted_voters() const;
  // Demotes the voters that are not survivors, and ends a change.
  Membership keep_surviving_voters(const std::function<bool(NodeId)>& is_survivor) const;
};

// Returns `text` in lower case, so that two spellings of one zone do not count as two zones. Throws
// 42602 unless it is a valid name.
std::string parse_zone(std::string_view text);

// Returns the membership of version 0.
Membership make_initial_membership(std::vector<Member> members);

std::string encode_membership(const Membership& membership, FormatVersion version);
// Throws XX001 for malformed input.
Membership decode_membership(std::string_view bytes);

// Returns text such as "node1 [a], node2 [a], node3 [b] (joining)".
std::string format_membership(const Membership& membership);

}  // namespace walshift::consensus
