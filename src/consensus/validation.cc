#include "consensus/validation.h"

namespace walshift::consensus {
namespace {

// Far below an overflow, and exact as a JSON number.
constexpr Term kMaxTerm = Term{1} << 53;

void validate_heartbeat(const Heartbeat& heartbeat) {
  validate_membership(heartbeat.membership);
  validate_term_history(heartbeat.history);
  const auto& entries = heartbeat.history.get_entries();
  if (entries.empty() || entries.back().term != heartbeat.term) {
    throw Error(sql_state::kProtocolViolation,
                "the term history of a heartbeat does not end with its term {}", heartbeat.term);
  }
  if (heartbeat.commit_lsn > heartbeat.end_lsn) {
    throw Error(sql_state::kProtocolViolation, "a heartbeat's commit_lsn {} exceeds its end_lsn {}",
                format_lsn(heartbeat.commit_lsn), format_lsn(heartbeat.end_lsn));
  }
}

}  // namespace

void validate_membership(const Membership& membership) {
  if (std::ranges::count(membership.members, VotingState::kVoter, &Member::state) == 0) {
    throw Error(sql_state::kProtocolViolation, "membership version {} has no voter",
                membership.version);
  }
  NodeId previous_id = kNoNode;
  for (const Member& member : membership.members) {
    if (member.priority < 0) {
      throw Error(sql_state::kProtocolViolation, "member id {} has the negative priority {}",
                  member.id, member.priority);
    }
    if (member.id <= std::exchange(previous_id, member.id)) {
      throw Error(sql_state::kProtocolViolation,
                  "the ids of membership version {} do not ascend at id {}", membership.version,
                  member.id);
    }
  }
}

void validate_term_history(const wal::TermHistory& history) {
  wal::TermHistory::Entry previous;
  for (const wal::TermHistory::Entry& entry : history.get_entries()) {
    if (entry.term <= previous.term || entry.start_lsn <= previous.start_lsn) {
      throw Error(sql_state::kProtocolViolation, "term history does not ascend at term {}",
                  entry.term);
    }
    previous = entry;
  }
  for (const wal::TermHistory::MembershipRecord& record : history.get_memberships()) {
    validate_membership(decode_membership(record.payload));
  }
}

void validate_message(NodeId sender_id, const Message& message) {
  if (sender_id == kNoNode) {
    throw Error(sql_state::kProtocolViolation, "a peer has the invalid node id {}", sender_id);
  }
  const auto validate_term = [](const auto& alternative) {
    if constexpr (requires { alternative.term; }) {
      if (alternative.term > kMaxTerm) {
        throw Error(sql_state::kProtocolViolation, "term {} exceeds the limit of {}",
                    alternative.term, kMaxTerm);
      }
    }
  };
  std::visit(validate_term, message);
  if (const auto* heartbeat = std::get_if<Heartbeat>(&message)) {
    validate_heartbeat(*heartbeat);
  } else if (const auto* forwarded = std::get_if<ForwardedHeartbeat>(&message)) {
    validate_message(forwarded->primary_id, forwarded->heartbeat);
  } else if (const auto* reply = std::get_if<ProbeReply>(&message)) {
    validate_membership(reply->membership);
  }
}

}  // namespace walshift::consensus
