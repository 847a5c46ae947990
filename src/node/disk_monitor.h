#pragma once

#include "runtime/worker.h"

namespace walshift::node {

class Checkpointer;
class Node;
class Replayer;
struct NodeOptions;

// Reacts to a filling disk and to checksum failures until it is destroyed.
class DiskMonitor {
 public:
  // The arguments must outlive the DiskMonitor.
  DiskMonitor(const NodeOptions& options, Node& node, const Replayer& replayer,
              Checkpointer& checkpointer);

 private:
  void run_checks();
  void check_free_space();
  void check_corruption();

  const NodeOptions& options_;
  Node& node_;
  const Replayer& replayer_;
  Checkpointer& checkpointer_;
  bool is_space_exhausted_ = false;
  bool has_requested_reseed_ = false;
  runtime::Worker worker_;
};

}  // namespace walshift::node
