#pragma once

#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "common/clock.h"
#include "common/format_version.h"
#include "common/identifiers.h"

// What a relay and a node tell each other, apart from a client's own messages (docs/gateway.md).
// The decoders throw 08P01.
namespace walshift::gateway {

// A relay asks for a new token when its session has been idle this long.
inline constexpr Duration kTokenRenewalInterval = 1min;

// A node sends this on each link, periodically and when its role changes.
struct NodeStatus {
  uint64_t system_identifier = 0;
  Term writable_term = 0;  // 0 unless the node is the primary.
  Lsn applied_lsn = kInvalidLsn;
  // The members' client addresses. Empty until a session of the link has authenticated.
  std::vector<std::string> addresses;

  auto get_fields() { return std::tie(system_identifier, writable_term, applied_lsn, addresses); }
};

enum class TransactionState : uint8_t { kIdle, kImplicit, kInBlock, kInFailedBlock };

constexpr bool is_defined(TransactionState state, FormatVersion /*version*/) {
  return state <= TransactionState::kInFailedBlock;
}

// Settings, prepared statements and so on, by key. Only nodes interpret them.
using SessionState = std::map<std::string, std::string>;

// A point from which a session can continue on another node. All output for the first
// `input_offset` bytes of its input precedes it, and no other output does.
struct ResumePoint {
  uint64_t input_offset = 0;
  Lsn lsn = kInvalidLsn;  // The commits of later input follow this LSN.
  TransactionState transaction_state = TransactionState::kIdle;
  bool is_skipping_until_sync = false;
  bool is_pinned = false;    // The session has state that cannot move.
  bool is_handover = false;  // The node is not the primary, and has executed no later input.
  SessionState state;        // From a node, only the changes; an empty value removes its key.

  auto get_fields() {
    return std::tie(input_offset, lsn, transaction_state, is_skipping_until_sync, is_pinned,
                    is_handover, state);
  }
};

// Follows the token with which a relay resumes a session.
struct Resumption {
  ResumePoint point;        // Its `lsn` is invalid if no node can have executed later input.
  bool has_output = false;  // The client has a partial result of later input.

  auto get_fields() { return std::tie(point, has_output); }
};

std::string encode_status(const NodeStatus& status);
NodeStatus decode_status(std::string_view bytes);

// Appends a backend message.
void write_resume_point(std::string& output, const ResumePoint& point);
ResumePoint decode_resume_point(std::string_view body);

// Appends the first packet of a resumed session, and a message with `resumption`.
void write_resumption(std::string& output, std::string_view token, const Resumption& resumption);
Resumption decode_resumption(std::string_view body);

}  // namespace walshift::gateway
