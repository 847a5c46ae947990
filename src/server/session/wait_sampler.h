#pragma once

#include <array>

#include "common/clock.h"
#include "common/mutex.h"
#include "runtime/wait_event.h"
#include "runtime/workload_class.h"

namespace walshift::node {
class Node;
}

namespace walshift::server {

class SessionRegistry;
struct SessionStatus;

// Returns what the session is doing, with the phase of a commit in place of kCommit.
runtime::WaitEvent get_wait_event(const SessionStatus& status, node::Node& node);

// Estimates the time that sessions spend in each wait event, except between transactions.
// Thread-safe.
class WaitSampler {
 public:
  static constexpr auto kClassNames = runtime::kWorkloadClassNames;

  // By workload class, and then by wait event.
  using Totals = std::array<std::array<double, runtime::kWaitEventCount>, kClassNames.size()>;

  // Samples until the current task is interrupted.
  [[noreturn]] void run_sampler(const SessionRegistry& sessions, node::Node& node);

  Totals get_total_seconds() const;

 private:
  mutable Mutex mutex_;
  Totals total_seconds_ GUARDED_BY(mutex_){};
};

}  // namespace walshift::server
