#include "storage/read_timer.h"

#include <algorithm>
#include <atomic>
#include <vector>

#include "common/mutex.h"

namespace walshift::storage {
namespace {

struct Registry {
  Mutex mutex;
  std::vector<const std::atomic<TimePoint>*> start_times GUARDED_BY(mutex);
};

Registry& get_registry() {
  // Never destroyed, because detached threads read too.
  static Registry* const registry = new Registry;
  return *registry;
}

// One per thread, so that a read writes no shared memory.
struct ThreadState {
  ThreadState() {
    const LockGuard lock(get_registry().mutex);
    get_registry().start_times.push_back(&start_time);
  }

  ~ThreadState() {
    const LockGuard lock(get_registry().mutex);
    std::erase(get_registry().start_times, &start_time);
  }

  std::atomic<TimePoint> start_time = kNoDeadline;
};

thread_local ThreadState thread_state;

}  // namespace

ReadTimer::ReadTimer() { set_start_time(get_monotonic_time()); }

ReadTimer::~ReadTimer() { set_start_time(kNoDeadline); }

void ReadTimer::set_start_time(TimePoint start_time) {
  thread_state.start_time.store(start_time, std::memory_order_relaxed);
}

TimePoint get_oldest_read_start() {
  const LockGuard lock(get_registry().mutex);
  TimePoint oldest_time = kNoDeadline;
  for (const std::atomic<TimePoint>* start_time : get_registry().start_times) {
    oldest_time = std::min(oldest_time, start_time->load(std::memory_order_relaxed));
  }
  return oldest_time;
}

}  // namespace walshift::storage
