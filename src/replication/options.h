#pragma once

#include <functional>
#include <memory>

#include "common/clock.h"
#include "common/file.h"
#include "common/rotating_secret.h"
#include "consensus/membership.h"

namespace walshift::disk {
class Ledger;
}

namespace walshift::runtime {
class TlsContext;
}

namespace walshift::replication {

using consensus::Member;

struct Options {
  NodeId node_id = kNoNode;
  // Includes this node, and applies until the WAL or a peer supplies the membership.
  std::vector<Member> members;
  uint64_t system_identifier = 0;
  RotatingSecret peer_secret;
  std::string client_address;                      // Is announced to the peers, for PeerStatus.
  std::shared_ptr<const runtime::TlsContext> tls;  // If null, all members must be on loopback.
  Path directory;                                  // Holds the file "vote". Must exist.
  Lsn committed_lsn = kInvalidLsn;  // Known to be committed, such as the row store's applied LSN.
  Duration heartbeat_interval = 100ms;
  Duration election_timeout = 1200ms;
  uint64_t max_peer_wal_keep_size = UINT64_MAX;  // Until Replicator::set_peer_wal_keep_size.
  uint64_t max_seed_rate = uint64_t{2} << 30;    // Bytes per second to a member that reseeds.
  disk::Ledger* disk_ledger = nullptr;           // If null, nothing waits for disk space.

  // Returns the oldest version that a peer may speak. The Replicator sets it.
  std::function<FormatVersion()> get_cluster_version = [] { return kFormatVersion1; };

  // See consensus::Environment. Must not block.
  std::function<bool()> prepare_transfer = [] { return true; };

  // Called when the node learns that it is no longer a member. Must not block.
  std::function<void()> on_removed = [] {};

  // See consensus::Environment. Must not block.
  std::function<TimePoint()> get_read_wait_start = [] { return kNoDeadline; };
  std::function<bool()> has_cold_caches = [] { return false; };
};

// Returns the member of `options` with `id`. Throws F0000 if there is none.
const Member& get_member(const Options& options, NodeId id);

// Throws F0000 if `options` is inconsistent, and 22023 for a malformed peer_address.
void validate_options(const Options& options);

}  // namespace walshift::replication
