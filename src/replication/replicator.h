#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/clock.h"
#include "common/file.h"
#include "common/identifiers.h"
#include "consensus/membership.h"

namespace walshift::runtime {
class TlsContext;
class Watermark;
}  // namespace walshift::runtime
namespace walshift::wal {
class Wal;
}

namespace walshift::replication {

using consensus::Member;

struct Options {
  NodeId node_id = kNoNode;
  // Includes this node, and applies until the WAL or a peer supplies the membership.
  std::vector<Member> members;
  uint64_t system_identifier = 0;
  std::string peer_secret;
  std::shared_ptr<const runtime::TlsContext> tls;  // If null, all members must be on loopback.
  Path directory;                                  // Holds the file "vote". Must exist.
  Lsn committed_lsn = kInvalidLsn;  // Known to be committed, such as the row store's applied LSN.
  Duration heartbeat_interval = 100ms;
  Duration election_timeout = 1200ms;
  uint64_t max_peer_wal_keep_size = uint64_t{4} << 30;  // Retained for members that lag.
  uint64_t max_seed_rate = uint64_t{1} << 30;  // Bytes per second to a member that reseeds.

  // Called when the node learns that it is no longer a member. Must not block.
  std::function<void()> on_removed = [] {};
};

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
};

struct Status {
  Leadership leadership;
  NodeId upstream_id = kNoNode;  // The node that this one receives WAL from.
  bool is_voter = false;         // False until peers have confirmed that the local disk is current.
  consensus::Membership membership;
  std::vector<PeerStatus> peers;  // Exactly the other members of `membership`.
};

// Callbacks run one at a time on the replication thread, with no lock held. They may call the
// Replicator's non-blocking methods, and must neither block nor throw.
class Listener {
 public:
  virtual ~Listener() = default;

  // On a new primary, the term-start record is already appended; it may take writes once it has
  // applied that record. On a former primary, the WAL already rejects appends.
  virtual void on_leadership_changed(const Leadership& leadership) = 0;

  virtual void on_message_received(NodeId sender_id, std::string_view payload) = 0;

  // A seed is ready (reseed.h). The node receives no WAL until it is closed and opened again.
  virtual void on_seed_received() = 0;

  // Writes into the empty `output_directory`, laid out like a node's directory, the files from
  // which `recipient_id` can recover with this node's retained WAL. Unlike the callbacks, it runs
  // on the I/O pool, possibly concurrently, and may block and throw.
  virtual void export_seed(const Path& output_directory, NodeId recipient_id) = 0;

  // Throws if an exported file is corrupt. Runs like export_seed, just before the file is sent.
  virtual void verify_seed_file(const Path& path) = 0;
};

// Elects the primary and keeps the local WAL a copy of the primary's. It starts and ends the
// WAL's terms, appends replicated records and truncates a divergent tail. Thread-safe.
class Replicator {
 public:
  // Binds the peer address. `wal` and `listener` must outlive the Replicator.
  Replicator(Options options, wal::Wal& wal, Listener& listener);
  ~Replicator();

  // No callback runs before start or after stop has returned.
  void start();
  void stop();

  // The local WAL is quorum-committed up to this record boundary. It can exceed the local flush
  // LSN, but never the end of the local WAL.
  runtime::Watermark& get_commit_watermark();

  // Returns the LSN that this node must apply before it answers clients: the first commit LSN that
  // it learned from a primary, possibly itself, since it started. nullopt until then. Lock-free.
  std::optional<Lsn> get_catch_up_lsn() const;

  // Returns true if this node is the primary and no other can have been elected. Lock-free.
  bool has_lease() const;

  // Like has_lease, but waits while an overload delays the renewal. Returns false once this node
  // is not the primary. Lock-free while the lease is valid; otherwise interruptible.
  bool wait_for_lease() const;

  // Gives up leadership and downloads a seed. The node keeps voting meanwhile.
  void request_reseed();

  // Stops retaining the WAL of members that lag far behind, to free disk space. They will reseed.
  void release_peer_wal();

  Status get_status() const;
  Incarnation get_incarnation() const;

  // Makes this node the primary by leadership transfer, after an election if there is no
  // primary. Blocks the calling task; returns false if `deadline` passes first.
  bool promote(TimePoint deadline);

  // Passes a seed (reseed.h) to `write_frame`. Blocks the calling task.
  void send_backup(std::function<void(std::string_view frame)> write_frame);

  // Both block the calling task until the change has committed. They throw 25006 on a standby, and
  // 08007 if the outcome is unknown. The primary gives a new member its vote when it has caught up.
  void add_member(Member member);
  void remove_member(std::string name);

  // Sends without blocking. Messages to one node, which may be this one, can be lost but are
  // neither reordered nor duplicated.
  void send_message(NodeId recipient_id, std::string payload);
  void send_to_primary(std::string payload);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace walshift::replication
