#pragma once

#include "runtime/worker.h"

namespace walshift::node {

class Checkpointer;
class Node;
class Replayer;
struct DiskSpace;
struct NodeOptions;

// Limits the retained WAL to the disk's space, and reacts to a full disk and to checksum failures,
// until it is destroyed.
class DiskMonitor {
 public:
  // The arguments must outlive the DiskMonitor.
  DiskMonitor(const NodeOptions& options, Node& node, const Replayer& replayer,
              Checkpointer& checkpointer);

  // Thread-safe.
  void set_max_peer_wal_keep_size(uint64_t size) { max_peer_wal_keep_size_ = size; }

 private:
  void run_checks();
  void limit_retention(const DiskSpace& space);
  void check_free_space(const DiskSpace& space);
  void check_corruption();

  const NodeOptions& options_;
  Node& node_;
  const Replayer& replayer_;
  Checkpointer& checkpointer_;
  std::atomic<uint64_t> max_peer_wal_keep_size_;
  bool is_space_exhausted_ = false;
  bool has_requested_reseed_ = false;
  runtime::Worker worker_;
};

}  // namespace walshift::node
