#pragma once

#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "common/clock.h"
#include "common/codec_fields.h"
#include "common/identifiers.h"

// What a relay and a node tell each other, apart from a client's own messages (docs/gateway.md).
// The decoders throw 08P01.
namespace walshift::gateway {

// A relay asks for a new token when it has had one this long.
inline constexpr Duration kTokenRenewalInterval = 1min;

// A relay that has sessions sends this status, so that each node keeps its last seconds of WAL for
// a search for their commits.
inline constexpr std::string_view kRetentionRequest = "w";

// A node sends this on each link, periodically and when its role changes.
struct NodeStatus {
  uint64_t system_identifier = 0;
  Term writable_term = 0;  // 0 unless the node is the primary.
  Lsn applied_lsn = kInvalidLsn;
  // The members' client addresses. Empty until a session of the link has authenticated.
  std::vector<std::string> addresses;
  bool has_primary = false;          // The node is a standby, and has recently known a primary.
  bool is_memory_exhausted = false;  // The kernel may be about to kill the node.
  uint64_t shared_window_size = 0;   // The input by which the streams may exceed their windows.

  auto get_fields() {
    return std::tie(system_identifier, writable_term, applied_lsn, addresses, has_primary,
                    is_memory_exhausted, codec::kSinceVersion4, shared_window_size);
  }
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

// What the client has seen complete after a resume point, apart from work that a rollback undoes.
struct CompletedWork {
  // Each Parse, Bind, Describe, Execute and Close adds 1. A Query adds any number.
  uint64_t completion_count = 0;
  bool has_begun_block = false;
  bool may_have_set_modes = false;  // The transaction modes of the resume point can be outdated.
  std::string sequence_values;      // Empty if those of the resume point are current.
  std::string parse_responses;      // The kStatementTypes and ParseComplete messages.

  auto get_fields() {
    return std::tie(completion_count, has_begun_block, may_have_set_modes, sequence_values,
                    parse_responses);
  }
};

// Follows the token with which a relay resumes a session.
struct Resumption {
  ResumePoint point;        // Its `lsn` is invalid if no node can have executed later input.
  bool has_output = false;  // The client has a partial result of later input.
  CompletedWork completed_work;
  uint64_t input_end_offset = 0;  // How much input the client has sent.
  // These describe the input between the point and `input_end_offset`.
  bool is_canceled = false;
  bool may_crash_primary = false;  // Primaries have failed while they ran it.

  auto get_fields() {
    return std::tie(point, has_output, completed_work, input_end_offset, is_canceled,
                    may_crash_primary);
  }
};

// A node answers a relay's probe of a session with this, whatever the session is
// doing.
struct SessionProgress {
  std::string token;
  // The commits of the input after `commit_offset` follow `lsn`.
  uint64_t commit_offset = 0;
  Lsn lsn = kInvalidLsn;
  // The end of the last message that has committed without a response in its commit record.
  uint64_t unrecoverable_offset = 0;

  auto get_fields() { return std::tie(token, commit_offset, lsn, unrecoverable_offset); }
};

std::string encode_status(const NodeStatus& status, FormatVersion version = kNewestFormatVersion);
NodeStatus decode_status(std::string_view bytes);

std::string encode_progress(const SessionProgress& progress);
SessionProgress decode_progress(std::string_view bytes);

// Appends a backend message.
void write_resume_point(std::string& output, const ResumePoint& point);
ResumePoint decode_resume_point(std::string_view body);

// Appends the first packet of a resumed session, and a message with `resumption`.
void write_resumption(std::string& output, std::string_view token, const Resumption& resumption,
                      FormatVersion version);
Resumption decode_resumption(std::string_view body);

}  // namespace walshift::gateway
