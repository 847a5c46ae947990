#pragma once

#include <atomic>
#include <functional>
#include <optional>

#include "common/mutex.h"
#include "node/checkpointer.h"
#include "node/disk_monitor.h"
#include "replication/replicator.h"

namespace walshift::node {

class Archiver;
class CacheWarmer;
class IntegrityScanner;
class RangeRepairer;

enum class Role {
  kRecovering,  // Has not caught up since it started, or is corrupt, and answers no client.
  kStandby,     // Includes an elected primary before its end of recovery.
  kPrimary,
};

std::string_view get_role_name(Role role);

struct DiskOptions {
  Path archive_directory;                        // Empty for no archive.
  uint64_t max_peer_wal_keep_size = UINT64_MAX;  // Disk space limits it further.
  uint64_t scan_rate = 0;                        // See IntegrityScanner.
};

struct NodeOptions {
  Path directory;
  replication::Options replication;  // The node sets `directory` and `committed_lsn`.
  CheckpointOptions checkpoint;
  DiskOptions disk;
  SlotLimits slot_limits;
  transaction::SpillOptions spill;  // The node sets `directory` and the disk checks.

  // See initialization_marker.h. An empty path writes no marker.
  bool can_create_cluster = true;
  Path initialization_marker_path;

  // Called after get_writable_term has changed. Must not block.
  std::function<void()> on_writable_term_changed;

  SessionSignalHandler on_session_signal = [](int32_t, slot::Operation) {};

  // Asks the owner to destroy the node and call open_node, which replaces its files. Must not
  // block.
  std::function<void()> on_reopen_required = [] {};
};

// One member of a cluster, without its clients: the WAL, the tables, replication and the slots.
// Thread-safe, except that only the owner calls start and stop.
class Node final : private replication::Listener {
 public:
  // Opens the directory, or creates it.
  explicit Node(NodeOptions options);
  ~Node() override;

  // Starts recovery and joins the cluster. No callback runs earlier.
  void start();

  // Call it after the last session has ended. Idempotent.
  void stop();

  Role get_role() const;

  // Returns the cluster version of the applied WAL, which never falls.
  FormatVersion get_cluster_version() const {
    return wal_.get_cluster_version_at(
        std::max(redo_end_lsn_, database_.get_applied_watermark().get_lsn()));
  }

  NodeId get_node_id() const { return options_.replication.node_id; }
  uint64_t get_system_identifier() const { return options_.replication.system_identifier; }

  // Returns the states that need an operator. Does not block.
  std::vector<Problem> list_problems() const;
  // Sets or clears the problem that list_problems reports for a migration of the catalog.
  void set_migration_problem(std::optional<Problem> problem);
  // The same for subscriptions.
  void set_subscription_problem(std::optional<Problem> problem);
  // The same for relays.
  void set_relay_problem(std::optional<Problem> problem);

  // Returns whether the node knows a primary, or has lost it more recently than a failover takes.
  bool has_recent_primary() const;

  // Returns the term in which this node accepts writes, or 0.
  Term get_writable_term() const { return writable_term_; }

  uint64_t get_won_election_count() const { return won_election_count_; }

  std::string_view get_effective_wal_level() const {
    return slot_service_.get_effective_wal_level();
  }

  // Like Replicator::promote, but first lets the caches catch up with the primary's.
  // Returns false at once if check_promotion would throw.
  bool promote(TimePoint deadline);

  // Throws 53100 if this standby would refuse writes that the current primary accepts.
  void check_promotion() const;

  // Returns whether a seed has needed a checkpoint since the last call.
  bool take_checkpoint_request() { return is_checkpoint_required_.exchange(false); }

  // Replaces corrupt data with the peers' in the background. Call it once.
  void start_repair();

  // The CHECKPOINT statement. Blocks the calling task.
  void run_checkpoint();
  uint64_t get_checkpoint_count() const { return checkpointer_->get_checkpoint_count(); }

  // Call both after start.
  void set_checkpoint_options(CheckpointOptions options) { checkpointer_->set_options(options); }
  void set_disk_options(const DiskOptions& options);

  disk::Ledger& get_disk_ledger() { return *disk_ledger_; }
  wal::Wal& get_wal() { return wal_; }
  storage::Store& get_store() { return *store_; }
  transaction::Database& get_database() { return database_; }
  replication::Replicator& get_replicator() { return replicator_; }
  SlotService& get_slot_service() { return slot_service_; }
  const Directory& get_directory() const { return directory_; }
  const Replayer& get_replayer() const { return *replayer_; }
  const CacheWarmer& get_cache_warmer() const { return *cache_warmer_; }
  Archiver& get_archiver() { return *archiver_; }

 private:
  replication::Options make_replication_options();
  transaction::SpillOptions make_spill_options() const;
  void set_writable_term(Term term);
  void record_initialization() const;
  bool would_promotion_stop_writes() const;

  void on_leadership_changed(const replication::Leadership& leadership) override;
  void on_message_received(NodeId sender_id, std::string_view payload) override;
  void on_hot_set_message_received(NodeId sender_id, std::string_view payload) override;
  consensus::ReplayProgress get_replay_progress() const override;
  void on_reopen_required() override { options_.on_reopen_required(); }
  Lsn find_seed_start_lsn(NodeId recipient_id) override;
  void export_seed(const Path& output_directory, NodeId recipient_id) override;
  Lsn find_seed_start(Lsn corrupt_lsn) override;
  void verify_seed_file(const Path& path) override;
  std::optional<uint64_t> compute_fingerprint(const Path& directory,
                                              const Path& relative_path) const override;
  std::optional<disk::Reservation> reserve_seed_space(uint64_t size, bool can_discard) override;
  void discard_store() override;
  void send_key_range(replication::Channel& channel) override;

  const NodeOptions options_;
  const Directory directory_;
  const Checkpoint initial_checkpoint_;
  // A seed can outlast checkpointer_, so the disk monitor forwards its request.
  std::atomic<bool> is_checkpoint_required_ = false;
  std::atomic<Term> writable_term_ = 0;
  mutable Mutex problem_mutex_;
  std::optional<Problem> migration_problem_ GUARDED_BY(problem_mutex_);
  std::optional<Problem> subscription_problem_ GUARDED_BY(problem_mutex_);
  std::optional<Problem> relay_problem_ GUARDED_BY(problem_mutex_);
  std::atomic<uint64_t> won_election_count_ = 0;
  std::atomic<TimePoint> recent_primary_expiry_;  // kNoDeadline while a primary is known.
  const std::shared_ptr<disk::Ledger> disk_ledger_;
  wal::Wal wal_;
  const std::unique_ptr<storage::Store> store_;
  const Lsn redo_end_lsn_;  // The newest WAL that the row store had when it was opened.
  transaction::Database database_;
  replication::Replicator replicator_;
  const std::unique_ptr<CacheWarmer> cache_warmer_;
  const std::unique_ptr<Archiver> archiver_;
  const std::unique_ptr<IntegrityScanner> scanner_;
  SlotService slot_service_;
  std::optional<Replayer> replayer_;
  std::optional<Checkpointer> checkpointer_;
  std::unique_ptr<RangeRepairer> repairer_;
  std::optional<DiskMonitor> disk_monitor_;
};

// Returns the LSN up to which `store` has applied `wal`. Throws XX001 unless replay can begin at
// `redo_lsn` and reach the end of `wal`.
Lsn verify_recovery_state(wal::Wal& wal, const storage::Store& store, Lsn redo_lsn);

// Throws XX001 unless the row store in `directory` opens, and its intact WAL continues it. Changes
// no file.
void check_recovery_files(const Path& directory);

// Constructs a Node. If its files are corrupt (XX001) and it has enough peers to recover from, it
// quarantines them and starts empty. So it does after a Node has found no space for its seed.
std::unique_ptr<Node> open_node(const NodeOptions& options);

}  // namespace walshift::node
