#pragma once

#include <atomic>

#include "server/session/session_registry.h"

namespace walshift::node {
class Node;
}

namespace walshift::server {

// Keeps a standby ready for the primary's active sessions, and logs how fast they resume after a
// promotion (journal/switchover-timeline.md). Thread-safe.
class TakeoverMonitor {
 public:
  // The arguments must outlive the monitor.
  TakeoverMonitor(node::Node& node, const SessionRegistry& sessions)
      : node_(node), sessions_(sessions) {}

  // On the primary, announces the number of active sessions. On another voter, reserves a stack for
  // each of them.
  [[noreturn]] void maintain_reserve();

  void record_resumption() { ++resumption_count_; }

  // Call it when the node has become writable. Waits for a second.
  void log_resumptions();

 private:
  node::Node& node_;
  const SessionRegistry& sessions_;
  std::atomic<uint64_t> resumption_count_ = 0;
};

}  // namespace walshift::server
