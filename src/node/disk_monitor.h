#pragma once

#include "runtime/worker.h"
#include "storage/store.h"

namespace walshift::node {

class Checkpointer;
class Node;
class Replayer;
struct DiskSpace;
struct NodeOptions;

// Limits the retained WAL to the disk's space, and reacts to a full disk, missing files and
// checksum failures, until it is destroyed.
class DiskMonitor {
 public:
  // The arguments must outlive the DiskMonitor.
  DiskMonitor(const NodeOptions& options, Node& node, const storage::Store& store,
              const Replayer& replayer, Checkpointer& checkpointer);

  // Thread-safe.
  void set_max_peer_wal_keep_size(uint64_t size) { max_peer_wal_keep_size_ = size; }

 private:
  void run_checks();
  uint64_t estimate_value_flush_size() const;
  void limit_backlog();
  void limit_retention(const DiskSpace& space);
  void check_free_space(const DiskSpace& space);
  void check_store_files();
  void check_corruption();

  const NodeOptions& options_;
  Node& node_;
  const storage::Store& store_;
  const Replayer& replayer_;
  Checkpointer& checkpointer_;
  std::atomic<uint64_t> max_peer_wal_keep_size_;
  bool is_space_exhausted_ = false;
  // After its deadline, a limit of the backlog no longer pauses the WAL stream.
  TimePoint soft_pause_deadline_;
  TimePoint hard_pause_deadline_;
  bool has_requested_reseed_ = false;
  TimePoint next_file_check_time_;
  runtime::Worker worker_;
};

}  // namespace walshift::node
