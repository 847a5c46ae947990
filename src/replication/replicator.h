#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "replication/channel.h"
#include "replication/listener.h"
#include "replication/options.h"
#include "replication/status.h"

namespace walshift::runtime {
class Watermark;
}  // namespace walshift::runtime
namespace walshift::wal {
class Wal;
}

namespace walshift::replication {

struct SeedTransport;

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

  // Returns true if the node has found its disk empty or outdated since it started. Lock-free.
  bool was_disk_outdated() const;

  // Returns true if this node is the primary and no other can have been elected. Lock-free.
  bool has_lease() const;

  // Like has_lease, but waits while an overload delays the renewal. Returns false once this node
  // is not the primary. Lock-free while the lease is valid; otherwise interruptible. Throws 57P03
  // while the node has the problem no_quorum.
  bool wait_for_lease() const;

  // From now on, the node transfers leadership whenever a standby can take it. Does not block.
  void decline_leadership();

  // For any task. Close the channel before calling stop.
  Channel connect_to_peer(NodeId peer_id, ChannelPurpose purpose);

  // Gives up leadership and downloads a seed. The node keeps voting meanwhile.
  void request_reseed();
  bool is_reseeding() const;

  // Sets what this node's next acknowledgments report. Lock-free.
  void set_disk_report(const consensus::DiskReport& report);

  // Limits the WAL that is retained for members that lag. One that lags more will reseed.
  void set_peer_wal_keep_size(uint64_t size);
  uint64_t get_peer_wal_keep_size() const;

  // These send their argument to the peers, for their PeerStatus, and do not block.
  void announce_archive(ArchiveReport report);
  void announce_session_count(uint64_t active_session_count);

  Status get_status() const;
  Incarnation get_incarnation() const;

  // Makes this node the primary by leadership transfer, after an election if there is no
  // primary. Blocks the calling task; returns false if `deadline` passes first.
  bool promote(TimePoint deadline);

  // Makes this node the primary without votes, which can lose commits. Blocks the calling task.
  // Throws 55000 if a primary works or this node does not reach an election quorum.
  void force_election();

  // As Consensus::start_survivor_election. Blocks the calling task, but not until the result.
  void start_survivor_election();

  // Call it when the result of Options::prepare_transfer has become true. Does not block.
  void continue_transfer();

  // These serve the control connection of a backup, and a further one (parallel_seed.h). They block
  // the calling task. The second throws before `start_transfer` if this node lacks the export.
  void send_backup(const SeedTransport& transport, bool is_parallel);
  void send_backup_files(uint64_t export_id, const std::function<SeedTransport()>& start_transfer);

  // These block the calling task until the change has committed. They throw 25006 on a standby, and
  // 08007 if the outcome is unknown. The primary gives a new member its vote when it has caught up.
  void add_member(Member member);
  void remove_member(std::string name);
  void alter_member(std::string name, consensus::MemberChange change);

  // By the newest membership that this node knows. Lock-free.
  bool is_non_voter() const;

  // Sends without blocking. Messages to one primary, which may be this node, can be lost but are
  // neither reordered nor duplicated.
  void send_to_primary(std::string payload);

  // A standby's consumers call this whenever they read, so that its upstream delays WAL less
  // (stream_pacer.h). Does not block.
  void request_low_lag();

  // Like send_to_primary, for Listener::on_hot_set_message_received.
  void send_hot_set_message(NodeId peer_id, const std::string& payload);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace walshift::replication
