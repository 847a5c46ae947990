#include "consensus/membership.h"

#include <absl/strings/ascii.h>

#include "common/check.h"
#include "common/codec.h"

namespace walshift::consensus {
namespace {

constexpr size_t kMaxNameLength = 63;

void check_name(std::string_view subject, std::string_view name) {
  const auto is_name_character = [](char character) {
    return absl::ascii_isalnum(character) || character == '_' || character == '-';
  };
  if (name.empty() || name.size() > kMaxNameLength ||
      !std::ranges::all_of(name, is_name_character)) {
    throw Error(sql_state::kInvalidName,
                "{} \"{}\" must have 1 to {} letters, digits, underscores or hyphens", subject,
                name, kMaxNameLength);
  }
}

void check_priority(const Member& member) {
  if (member.priority < 0 || member.priority > kMaxPriority) {
    throw Error(sql_state::kInvalidParameterValue, "priority {} is not between 0 and {}",
                member.priority, kMaxPriority);
  }
}

void check_zone_of_new_voter(const Membership& membership, const Member& member) {
  for (const Member& other : membership.members) {
    if (member.zone.empty() && !other.zone.empty() && !other.is_non_voter()) {
      throw Error(sql_state::kInvalidParameterValue,
                  R"(member "{}" needs a zone, because member "{}" has the zone "{}")", member.name,
                  other.name, other.zone);
    }
  }
}

Membership make_next_version(Membership membership) {
  ++membership.version;
  membership.needs_unanimity = false;
  return membership;
}

Member& get_mutable_member(Membership& membership, NodeId id) {
  return *std::ranges::find(membership.members, id, &Member::id);
}

void erase_member(Membership& membership, NodeId id) {
  std::erase_if(membership.members, [&](const Member& member) { return member.id == id; });
  membership.removed_ids.push_back(id);
}

}  // namespace

std::string_view get_voting_state_name(VotingState state) {
  switch (state) {
    case VotingState::kVoter:
      return "voter";
    case VotingState::kLearner:
      return "learner";
    case VotingState::kJoining:
      return "joining";
    case VotingState::kLeaving:
      return "leaving";
    case VotingState::kDemoting:
      return "demoting";
    case VotingState::kDemoted:
      return "demoted";
    case VotingState::kRetiring:
      return "retiring";
    case VotingState::kNonVoter:
      return "non-voter";
  }
  return "unknown";
}

const Member* Membership::find_member(NodeId id) const {
  const auto member = std::ranges::find(members, id, &Member::id);
  return member == members.end() ? nullptr : &*member;
}

const Member& Membership::get_member(std::string_view name) const {
  const auto member = std::ranges::find(members, name, &Member::name);
  if (member == members.end()) {
    throw Error(sql_state::kUndefinedObject, "node \"{}\" is not a member of the cluster", name);
  }
  return *member;
}

bool Membership::has_voter(NodeId id) const {
  const Member* member = find_member(id);
  return member != nullptr && member->is_in(VoterSet::kNew);
}

bool Membership::has_non_voter(NodeId id) const {
  const Member* member = find_member(id);
  return member != nullptr && member->is_non_voter();
}

bool Membership::is_joint() const {
  return needs_unanimity || std::ranges::any_of(members, [](const Member& member) {
           return member.is_in(VoterSet::kOld) != member.is_in(VoterSet::kNew) ||
                  member.previous_zone;
         });
}

bool Membership::are_in_same_zone(NodeId id, NodeId other_id) const {
  const Member* member = find_member(id);
  const Member* other = find_member(other_id);
  return member != nullptr && other != nullptr && member->zone == other->zone;
}

FormatVersion Membership::get_required_version() const {
  const auto needs_version_4 = [](const Member& member) {
    return !member.zone.empty() || member.priority != kDefaultPriority ||
           !is_defined(member.state, kFormatVersion1);
  };
  return needs_unanimity || std::ranges::any_of(members, needs_version_4) ? kFormatVersion4
                                                                          : kFormatVersion1;
}

Membership Membership::add_learner(Member member) const {
  check_name("member name", member.name);
  check_priority(member);
  for (const Member& other : members) {
    if (other.name == member.name || other.peer_address == member.peer_address) {
      throw Error(sql_state::kDuplicateObject, "member \"{}\" at {} has the same name or address",
                  other.name, other.peer_address);
    }
  }
  if (member.id != highest_id + 1) {
    throw Error(sql_state::kInvalidParameterValue, "the next member's id must be {}, not {}",
                highest_id + 1, member.id);
  }
  if (member.upstream != kNoNode && find_member(member.upstream) == nullptr) {
    throw Error(sql_state::kInvalidParameterValue, "upstream id {} is not a member",
                member.upstream);
  }
  if (members.size() >= kMaxMemberCount) {
    throw Error(sql_state::kProgramLimitExceeded, "a cluster can have at most {} members",
                kMaxMemberCount);
  }
  Membership next = make_next_version(*this);
  next.highest_id = member.id;
  if (!member.is_non_voter()) {
    check_zone_of_new_voter(*this, member);
    member.state = VotingState::kLearner;
  }
  next.members.push_back(std::move(member));
  return next;
}

Membership Membership::begin_promotion(NodeId id) const {
  Membership next = make_next_version(*this);
  get_mutable_member(next, id).state = VotingState::kJoining;
  return next;
}

Membership Membership::begin_demotion(NodeId id) const {
  Membership next = make_next_version(*this);
  get_mutable_member(next, id).state = VotingState::kDemoting;
  return next;
}

Membership Membership::begin_removal(NodeId id) const {
  Membership next = make_next_version(*this);
  Member& removed_member = get_mutable_member(next, id);
  for (Member& member : next.members) {
    if (member.upstream == id) {
      member.upstream = removed_member.upstream;
    }
  }
  if (!removed_member.has_vote()) {
    erase_member(next, id);
  } else {
    removed_member.state = VotingState::kLeaving;
  }
  return next;
}

Membership Membership::begin_change(NodeId id, const MemberChange& change) const {
  Membership next = make_next_version(*this);
  Member& member = get_mutable_member(next, id);
  member.priority = change.priority.value_or(member.priority);
  check_priority(member);
  if (change.zone && change.zone != member.zone) {
    if (member.has_vote()) {
      member.previous_zone = member.zone;
    }
    member.zone = *change.zone;
  }
  if (change.is_voting == false) {
    member.state = member.has_vote() ? VotingState::kRetiring : VotingState::kNonVoter;
  } else if (change.is_voting && member.is_non_voter()) {
    check_zone_of_new_voter(*this, member);
    member.state = VotingState::kLearner;
  }
  return next;
}

Membership Membership::make_only_voter(NodeId id) const {
  Membership next = finish_change();
  for (Member& member : next.members) {
    member.state = member.is_non_voter() ? member.state : VotingState::kLearner;
  }
  get_mutable_member(next, id).state = VotingState::kVoter;
  get_mutable_member(next, id).upstream = kNoNode;
  return next;
}

Membership Membership::restore_demoted_voters() const {
  using enum VotingState;
  Membership next = make_next_version(*this);
  for (Member& member : next.members) {
    if (member.state == kDemoting || member.state == kDemoted || member.state == kJoining) {
      member.state = kVoter;
    }
  }
  return next;
}

Membership Membership::keep_surviving_voters(const std::function<bool(NodeId)>& is_survivor) const {
  Membership next = make_next_version(*this);
  next.needs_unanimity = true;
  for (Member& member : next.members) {
    member.previous_zone.reset();
    if (member.has_vote()) {
      member.state = is_survivor(member.id) ? VotingState::kVoter : VotingState::kDemoted;
    }
  }
  return next;
}

Membership Membership::finish_change() const {
  Membership next = make_next_version(*this);
  for (const Member& member : members) {
    get_mutable_member(next, member.id).previous_zone.reset();
    if (member.state == VotingState::kLeaving) {
      erase_member(next, member.id);
    } else if (member.state == VotingState::kJoining) {
      get_mutable_member(next, member.id).state = VotingState::kVoter;
    } else if (member.state == VotingState::kDemoting) {
      get_mutable_member(next, member.id).state = VotingState::kDemoted;
    } else if (member.state == VotingState::kRetiring) {
      get_mutable_member(next, member.id).state = VotingState::kNonVoter;
    }
  }
  return next;
}

std::string parse_zone(std::string_view text) {
  check_name("zone", text);
  return absl::AsciiStrToLower(std::string(text));
}

Membership make_initial_membership(std::vector<Member> members) {
  std::ranges::sort(members, {}, &Member::id);
  return {.highest_id = members.back().id, .members = std::move(members)};
}

std::string encode_membership(const Membership& membership, FormatVersion version) {
  WALSHIFT_CHECK(version >= membership.get_required_version());
  return codec::encode(membership, version);
}

Membership decode_membership(std::string_view bytes) {
  return codec::decode<Membership>(bytes, "a membership");
}

std::string format_membership(const Membership& membership) {
  std::string text;
  for (const Member& member : membership.members) {
    text += (text.empty() ? "" : ", ") + member.name;
    if (member.previous_zone) {
      text +=
          fmt::format(" [{} to {}]", member.previous_zone->empty() ? "none" : *member.previous_zone,
                      member.zone);
    } else if (!member.zone.empty()) {
      text += fmt::format(" [{}]", member.zone);
    }
    if (member.priority != kDefaultPriority) {
      text += fmt::format(" priority {}", member.priority);
    }
    if (member.state != VotingState::kVoter) {
      text += fmt::format(" ({})", get_voting_state_name(member.state));
    }
  }
  return text;
}

}  // namespace walshift::consensus
