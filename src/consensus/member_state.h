#pragma once

#include <map>
#include <optional>

#include "common/history_epoch.h"
#include "consensus/messages.h"

namespace walshift::consensus {

// What a node knows about a member, which may be the node itself.
struct MemberState {
  NodeId id = kNoNode;
  bool is_connected = false;
  FormatVersion version = kOldestPeerVersion;  // Negotiated by the latest connection.

  // The committed WAL on the member's disk, by the latest report and by the highest one.
  Lsn durable_lsn = kInvalidLsn;
  Lsn highest_durable_lsn = kInvalidLsn;
  EpochReport epoch_report;

  // Replies to this node's probes.
  bool has_replied = false;
  bool is_recovering = false;
  bool has_reported_term_zero = false;
  bool has_confirmed_term = false;

  // From the member's latest request for a vote.
  std::optional<wal::LogPosition> reported_log_end;
  TimePoint pre_vote_received_at = kNever;

  // When this node sent the latest request that the member granted.
  TimePoint pre_vote_requested_at = kNever;
  TimePoint vote_requested_at = kNever;

  // The latest reply to this node's pings.
  TimePoint pong_received_at = kNever;
  bool was_pong_prompt = false;
  TimePoint unanswered_ping_at = kNoDeadline;  // The first ping since that reply.

  // Maintained by the primary, for its term.
  struct Progress {
    Acknowledgment acknowledgment;
    TimePoint acknowledged_at = kNever;
    // The primary's log end at sampled_at. It is sampled again when the member has flushed it.
    Lsn sampled_lsn = kInvalidLsn;
    TimePoint sampled_at = kNever;
    bool is_lagging = false;
    // For how long it has not been a responsive voter. It counts heartbeats instead of time, so
    // that a pause of the primary demotes nobody.
    Duration absence_duration{};
    TimePoint late_sync_at = kNever;  // When it was last more than one heartbeat interval behind.
    Duration faster_sync_duration{};  // For how long it has synced much faster than the primary.
  } progress;

  bool is_responsive_voter(TimePoint since) const {
    return is_connected && progress.acknowledgment.is_voter && progress.acknowledged_at > since;
  }

  void record_durable_lsn(Lsn lsn, Term term) {
    durable_lsn = lsn;
    highest_durable_lsn = std::max(highest_durable_lsn, lsn);
    const bool is_same_epoch = get_history_epoch(term) == get_history_epoch(epoch_report.term);
    epoch_report = {term, is_same_epoch ? std::max(epoch_report.durable_lsn, lsn) : lsn};
  }
};

using MemberStates = std::map<NodeId, MemberState>;

}  // namespace walshift::consensus
