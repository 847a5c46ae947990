#include "server/session/wait_sampler.h"

#include <random>

#include "node/node.h"
#include "runtime/background_throttle.h"
#include "server/session/session_registry.h"

namespace walshift::server {
namespace {

using runtime::WaitEvent;

constexpr Duration kBusyInterval = 25ms;
constexpr Duration kIdleInterval = 200ms;
// The interval is at least this many times the CPU time of a sample, which grows with the sessions.
constexpr int kMinIntervalRatio = 200;

// Returns an index into kClassNames.
size_t get_workload_class(const SessionStatus& status) {
  return static_cast<size_t>(status.task->get_workload_class());
}

}  // namespace

WaitEvent get_wait_event(const SessionStatus& status, node::Node& node) {
  const WaitEvent event = status.task->get_wait_event();
  // A lock wait spans from the request to the grant, even if the task wakes in between.
  if (status.is_waiting_for_lock) {
    return status.task->get_scope_event() == WaitEvent::kRowLock ? WaitEvent::kRowLock
                                                                 : WaitEvent::kObjectLock;
  }
  if (event == WaitEvent::kRowLock || event == WaitEvent::kObjectLock) {
    return WaitEvent::kCpuQueue;  // The lock is granted, and the wakeup is under way.
  }
  if (event != WaitEvent::kCommit) {
    return event;
  }
  const Lsn end_lsn = status.task->get_wait_lsn();
  if (end_lsn <= node.get_replicator().get_commit_watermark().get_lsn()) {
    return WaitEvent::kApply;
  }
  return end_lsn <= node.get_wal().get_flush_watermark().get_lsn() ? WaitEvent::kQuorum
                                                                   : WaitEvent::kLocalSync;
}

void WaitSampler::run_sampler(const SessionRegistry& sessions, node::Node& node) {
  // Random intervals cannot keep step with a periodic workload.
  std::minstd_rand random(std::random_device{}());
  Duration interval = kIdleInterval;
  for (TimePoint previous_time = get_monotonic_time();;) {
    runtime::sleep_for(interval * std::uniform_int_distribution(50, 150)(random) / 100);
    const Duration initial_cpu_time = runtime::get_thread_cpu_time();
    const TimePoint now = get_monotonic_time();
    const std::chrono::duration<double> weight = now - std::exchange(previous_time, now);
    Totals totals = get_total_seconds();
    bool is_busy = false;
    sessions.visit_sessions([&](const SessionStatus& status) {
      const WaitEvent event = get_wait_event(status, node);
      if (event != WaitEvent::kClientRead || status.state != SessionState::kIdle) {
        totals[get_workload_class(status)][static_cast<size_t>(event)] += weight.count();
        is_busy = true;
      }
    });
    interval = std::max(is_busy ? kBusyInterval : kIdleInterval,
                        kMinIntervalRatio * (runtime::get_thread_cpu_time() - initial_cpu_time));
    const LockGuard lock(mutex_);
    total_seconds_ = totals;
  }
}

WaitSampler::Totals WaitSampler::get_total_seconds() const {
  const LockGuard lock(mutex_);
  return total_seconds_;
}

}  // namespace walshift::server
