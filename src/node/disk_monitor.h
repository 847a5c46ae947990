#pragma once

#include <optional>

#include "disk/ledger.h"
#include "node/standby_credit.h"
#include "runtime/worker.h"
#include "storage/store.h"

namespace walshift::node {

class Checkpointer;
class Node;
class Replayer;
struct NodeOptions;

// Connects the disk ledger to the node, and reacts to missing files and checksum failures, until it
// is destroyed.
class DiskMonitor final : private disk::UsageSource {
 public:
  // The arguments must outlive the DiskMonitor.
  DiskMonitor(const NodeOptions& options, Node& node, const storage::Store& store,
              Replayer& replayer, Checkpointer& checkpointer);
  ~DiskMonitor() override;

  // Thread-safe.
  void set_max_peer_wal_keep_size(uint64_t size) { max_peer_wal_keep_size_ = size; }

 private:
  disk::Usage get_usage() override;
  void request_checkpoint() override;

  bool is_reseeding() const;
  void run_checks();
  void update_peer_limits(const replication::Status& status);
  void limit_retention(const disk::Decision& decision, const replication::Status& status);
  void limit_writes(const disk::Decision& decision);
  void check_store_files();
  void check_corruption();

  const NodeOptions& options_;
  Node& node_;
  const storage::Store& store_;
  Replayer& replayer_;
  Checkpointer& checkpointer_;
  std::atomic<uint64_t> max_peer_wal_keep_size_;
  std::atomic<bool> has_quarantine_;
  bool is_space_exhausted_ = false;
  FollowerTracker follower_tracker_;
  std::atomic<Lsn> follower_lsn_ = kMaxLsn;  // See disk::Usage, as for the next.
  std::atomic<Lsn> limit_lsn_ = kMaxLsn;
  bool has_requested_reseed_ = false;
  TimePoint next_file_check_time_;
  std::optional<runtime::Worker> worker_;
};

}  // namespace walshift::node
