#pragma once

#include <string>
#include <string_view>
#include <tuple>
#include <variant>
#include <vector>

#include "common/clock.h"
#include "consensus/membership.h"
#include "wal/term_history.h"

// The messages between members. A TimePoint is only ever interpreted by the node whose clock
// produced it; the other node echoes it. See common/codec_fields.h for get_fields.
namespace walshift::consensus {

inline constexpr TimePoint kNever = TimePoint::min();

// Asks a peer what the sender needs to know before it trusts its own disk.
struct Probe {
  TimePoint sent_at = kNever;

  auto get_fields() { return std::tie(sent_at); }
};

// The most committed WAL that a member has had on disk, by the primaries of one history epoch.
struct EpochReport {
  Term term = 0;  // Of the latest such primary, or 0 if there is no report.
  Lsn durable_lsn = kInvalidLsn;

  auto get_fields() { return std::tie(term, durable_lsn); }
};

struct ProbeReply {
  TimePoint probe_sent_at = kNever;
  Term term = 0;
  bool is_recovering = false;
  Lsn highest_durable_lsn = kInvalidLsn;  // Committed WAL that the recipient once had on disk.
  bool is_forced_primary = false;
  Membership membership;     // The newest one that the sender has heard of.
  EpochReport epoch_report;  // About the recipient.
  bool has_unverified_disk =
      false;  // It may be an older copy, because the BootScopedState is incomplete.

  auto get_fields() {
    return std::tie(probe_sent_at, term, is_recovering, highest_durable_lsn, is_forced_primary,
                    membership, epoch_report, codec::kSinceVersion4, has_unverified_disk);
  }
};

enum class VoteKind : uint8_t {
  kPreVote,  // Changes no state of the voter.
  kVote,
  kTransfer,      // The previous primary has resigned, so its lease does not prevent the vote.
  kSurvivorVote,  // A restarted voter grants it without having heard from an election quorum.
};

constexpr bool is_defined(VoteKind kind, FormatVersion version) {
  return kind <= (version < kFormatVersion4 ? VoteKind::kTransfer : VoteKind::kSurvivorVote);
}

struct VoteRequest {
  Term term = 0;
  VoteKind kind = VoteKind::kPreVote;
  TimePoint sent_at = kNever;
  wal::LogPosition log_end;

  auto get_fields() { return std::tie(term, kind, sent_at, log_end); }
};

struct VoteReply {
  Term term = 0;
  VoteRequest request;
  bool is_granted = false;

  auto get_fields() { return std::tie(term, request, is_granted); }
};

struct Heartbeat {
  Term term = 0;
  TimePoint sent_at = kNever;
  Lsn end_lsn = kInvalidLsn;
  Lsn commit_lsn = kInvalidLsn;
  bool is_commit_current = false;    // commit_lsn covers every commit acknowledged before sent_at.
  bool is_upstream_lagging = false;  // Refers to the recipient's configured upstream.
  wal::TermHistory history;          // Without its memberships.
  Membership membership;
  std::vector<Lsn> durable_lsns;  // For each member of `membership`.
  // A primary that was elected during its own removal is not in `membership`.
  std::string primary_name;
  std::string primary_address;
  bool has_full_disk = false;
  bool is_impaired = false;  // Asks for the recipient's Fitness.

  auto get_fields() {
    return std::tie(term, sent_at, end_lsn, commit_lsn, is_commit_current, is_upstream_lagging,
                    history, membership, durable_lsns, primary_name, primary_address, has_full_disk,
                    codec::kSinceVersion4, is_impaired);
  }
};

// What the primary needs to know of a standby's disk, to keep the slots valid and not to fill it.
struct DiskReport {
  Lsn oldest_lsn = kMaxLsn;
  uint64_t usable_size = UINT64_MAX;  // For large transactions, in bytes.
  Lsn credit_lsn = kMaxLsn;           // The standby accepts bulk WAL up to here without a pause.

  auto get_fields() { return std::tie(oldest_lsn, usable_size, codec::kSinceVersion4, credit_lsn); }
};

// How the host has treated a node's process in the last seconds.
struct CpuLoad {
  bool is_starved = false;
  uint32_t delay_percent = 0;    // The share of the time in which the process could not run.
  uint32_t used_millicores = 0;  // Known only if delay_percent is above 0.
};

// Whether a standby would make the progress that its primary does not. All but has_resigned are
// known only while the primary is impaired.
struct Fitness {
  bool has_resigned = false;        // Within the last minute.
  bool can_elect = false;           // It has fast links to an election quorum without the primary.
  bool is_waiting_for_wal = false;  // It has synced all that it has, and the rest does not arrive.
  uint32_t cpu_delay_percent = 0;
  uint32_t cpu_limit_millicores = 0;

  auto get_fields() {
    return std::tie(has_resigned, can_elect, is_waiting_for_wal, cpu_delay_percent,
                    cpu_limit_millicores);
  }
};

// A standby sends one for each heartbeat and each flush.
struct Acknowledgment {
  Term term = 0;
  TimePoint heartbeat_sent_at = kNever;
  wal::LogPosition flush_position;
  NodeId upstream_id = kNoNode;
  bool is_voter = false;  // If false, it counts toward neither commit nor lease.
  Lsn applied_lsn = kInvalidLsn;
  bool has_slow_reads = false;  // A read of the sender's row store has recently been slow.
  bool has_full_disk = false;   // As the primary, the sender would refuse writes.
  bool has_lossy_primary_link = false;
  bool has_lossless_links = false;  // To the other standbys.
  DiskReport disk;
  bool has_cold_caches = false;
  Fitness fitness;

  auto get_fields() {
    return std::tie(term, heartbeat_sent_at, flush_position, upstream_id, is_voter, applied_lsn,
                    has_slow_reads, has_full_disk, has_lossy_primary_link, has_lossless_links, disk,
                    codec::kSinceVersion4, has_cold_caches, fitness);
  }
};

// Asks the primary to make the sender its successor.
struct TransferRequest {
  Term term = 0;

  auto get_fields() { return std::tie(term); }
};

// The primary of `term` has closed its log and given up its lease.
struct Resignation {
  Term term = 0;
  NodeId successor_id = kNoNode;

  auto get_fields() { return std::tie(term, successor_id); }
};

// A committed membership has removed the recipient. It is the reply to any message of that node.
struct Removal {
  static auto get_fields() { return std::tie(); }
};

// Between standbys, to measure their round trip. Only a voter replies.
struct Ping {
  static constexpr FormatVersion kFirstVersion = kFormatVersion4;

  TimePoint sent_at = kNever;

  auto get_fields() { return std::tie(sent_at); }
};

struct Pong {
  static constexpr FormatVersion kFirstVersion = kFormatVersion4;

  TimePoint ping_sent_at = kNever;

  auto get_fields() { return std::tie(ping_sent_at); }
};

// From a standby, to one that hears no primary.
struct ForwardedHeartbeat {
  static constexpr FormatVersion kFirstVersion = kFormatVersion4;

  NodeId primary_id = kNoNode;
  Heartbeat heartbeat;

  auto get_fields() { return std::tie(primary_id, heartbeat); }
};

// The index of an alternative is its wire tag.
using Message = std::variant<Probe, ProbeReply, VoteRequest, VoteReply, Heartbeat, Acknowledgment,
                             TransferRequest, Resignation, Removal, Ping, Pong, ForwardedHeartbeat>;

// Returns the oldest version that has the type of `message`.
FormatVersion get_message_version(const Message& message);

// Appends `message` to `output`. `version` must not be below get_message_version.
void encode_message(const Message& message, FormatVersion version, std::string& output);

// Throws 08P01 for malformed input.
Message decode_message(std::string_view bytes);

}  // namespace walshift::consensus
