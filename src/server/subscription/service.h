#pragma once

#include <atomic>
#include <map>

#include "common/mutex.h"
#include "server/subscription/status.h"

namespace walshift::node {
class Node;
}

namespace walshift::server {

class SettingService;

// Runs a worker for each enabled subscription while the node is the primary. The constructor's
// arguments must outlive it. Thread-safe.
class SubscriptionService {
 public:
  SubscriptionService(node::Node& node, const SettingService& settings)
      : node_(node), settings_(settings) {}

  // Starts and stops the workers until a fatal interrupt. Call it on a thread of its own.
  [[noreturn]] void run_launcher();

  // Call it with the lock on the definitions. The launcher reads them when that is released.
  void request_reload() { is_reload_due_ = true; }

  SubscriptionStatus get_status(Oid subscription_oid) const;

 private:
  class Launcher;

  node::Node& node_;
  const SettingService& settings_;
  std::atomic<bool> is_reload_due_ = false;
  mutable Mutex mutex_;
  std::map<Oid, SubscriptionMonitor> monitors_ GUARDED_BY(mutex_);
};

}  // namespace walshift::server
