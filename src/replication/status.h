#pragma once

#include "common/problem.h"
#include "consensus/membership.h"
#include "consensus/messages.h"

namespace walshift::replication {

struct Leadership {
  Term term = 0;
  NodeId primary_id = kNoNode;  // kNoNode while no primary is known.
  bool is_primary = false;

  bool operator==(const Leadership&) const = default;
};

// Identifies one run of a node's process. Random and never 0; compare only for equality.
using Incarnation = uint64_t;

struct PeerStatus {
  NodeId id = kNoNode;
  bool is_reachable = false;
  Incarnation incarnation = 0;  // 0 until the first contact.
  // The peer's latest report. Known only on the primary.
  Lsn flush_lsn = kInvalidLsn;
  NodeId upstream_id = kNoNode;
  FormatVersion version = kFormatVersion1;  // Negotiated by the latest connection.
  consensus::DiskReport disk;               // From the latest report.
  std::string client_address;               // Empty until the peer has announced it.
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
  bool has_backlog = false;  // This standby has yet to receive WAL that is committed.
};

}  // namespace walshift::replication
