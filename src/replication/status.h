#pragma once

#include "common/problem.h"
#include "consensus/membership.h"
#include "consensus/messages.h"
#include "replication/lag_meter.h"

namespace walshift::replication {

struct Leadership {
  Term term = 0;
  NodeId primary_id = kNoNode;  // kNoNode while no primary is known.
  bool is_primary = false;

  bool operator==(const Leadership&) const = default;
};

// Identifies one run of a node's process. Random and never 0; compare only for equality.
using Incarnation = uint64_t;

// One end of a WAL stream. All zero while the stream is not open.
struct StreamProgress {
  WallTime start_time = 0;
  Lsn start_lsn = kInvalidLsn;
  Lsn end_lsn = kInvalidLsn;
  WallTime end_time = 0;      // When `end_lsn` last advanced.
  WallTime message_time = 0;  // Also counts keepalives.

  void record_message(Lsn lsn, size_t record_size) {
    message_time = get_wall_time();
    if (start_time == 0) {
      start_time = message_time;
      start_lsn = lsn - record_size;
    }
    if (std::exchange(end_lsn, lsn) != lsn) {
      end_time = message_time;
    }
  }
};

// What the primary shows of a standby in pg_stat_replication.
struct StandbyProgress {
  StreamProgress stream;  // Only if this node is its upstream.
  Lsn replay_lsn = kInvalidLsn;
  TimePoint reply_time;
  LagMeter flush_lag;
  LagMeter replay_lag;
};

// What each member of version 4 regularly tells the others about its archive.
struct ArchiveReport {
  Lsn unarchived_lsn = kMaxLsn;  // The archive needs the WAL from here; kMaxLsn without one.

  auto get_fields() { return std::tie(unarchived_lsn); }
};

struct PeerStatus {
  NodeId id = kNoNode;
  bool is_reachable = false;
  Incarnation incarnation = 0;  // 0 until the first contact.
  // The peer's latest report. Known only on the primary.
  Lsn flush_lsn = kInvalidLsn;
  NodeId upstream_id = kNoNode;
  FormatVersion version = kOldestPeerVersion;  // Negotiated by the latest connection.
  consensus::DiskReport disk;                  // From the latest report.
  std::string client_address;                  // Empty until the peer has announced it.
  StandbyProgress progress;
  ArchiveReport archive;              // The last one, also of an unreachable peer.
  uint64_t active_session_count = 0;  // The last that it has announced as the primary.
  // Its last connection ended without a timeout, as it does when its process ends.
  bool has_closed_connection = false;
};

struct Status {
  Leadership leadership;
  NodeId upstream_id = kNoNode;  // The node that this one receives WAL from.
  bool is_voter = false;         // False until peers have confirmed that the local disk is current.
  consensus::Membership membership;
  std::vector<PeerStatus> peers;   // Exactly the other members of `membership`.
  bool is_stream_stalled = false;  // One of the problems.
  std::vector<Problem> problems;
  bool is_primary_disk_full = false;
  bool has_resigned = false;  // Within the last minute, because of its host or its network.
  bool has_backlog = false;   // This standby has yet to receive WAL that is committed.
  Lsn heartbeat_commit_lsn = kInvalidLsn;  // The primary's, by its latest heartbeat.
  StreamProgress received_stream;
};

}  // namespace walshift::replication
