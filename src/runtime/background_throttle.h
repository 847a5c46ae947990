#pragma once

#include "common/clock.h"
#include "common/mutex.h"
#include "runtime/task.h"

namespace walshift::runtime {

// A token bucket of CPU time, whose rate falls exponentially with the CPU pressure: from unlimited
// at 0 to a 64th of the cores, but at least an eighth of one, at 1. Thread-safe. See
// journal/background-throttle.md.
class BackgroundThrottle {
 public:
  // The total work at the end of a caller's own.
  using Ticket = Duration;

  explicit BackgroundThrottle(size_t core_count);

  Ticket add_work(Duration cpu_time);

  // Returns the time until the work up to `ticket` is covered, if the pressure stays the same.
  Duration get_wait_time(Ticket ticket, double pressure, TimePoint now);
  // The same for all the work.
  Duration get_wait_time(double pressure, TimePoint now);

 private:
  Duration get_wait_time_unlocked(Ticket ticket, double pressure, TimePoint now) REQUIRES(mutex_);

  const double max_rate_;  // In cores, as is the next.
  const double min_rate_;

  Mutex mutex_;
  Duration used_time_ GUARDED_BY(mutex_){};
  Duration earned_time_ GUARDED_BY(mutex_){};
  TimePoint refill_time_ GUARDED_BY(mutex_);
};

// A statement is long once it has computed for this time.
inline constexpr Duration kLongStatementTime = 20ms;

// Charges `cpu_time` of a long statement to the throttle that all of them share, and waits until it
// is covered or another task waits for a lock of `session_task`. Like a yield, it keeps an unpark
// for the next park.
void throttle_statement(Duration cpu_time, const Task& session_task, Interrupts interrupts);

// The same for the CPU time that a thread of the I/O pool has used since its previous call. Call it
// every few milliseconds, without a mutex. Does nothing in a coroutine.
void throttle_worker(const Task& session_task);

Duration get_thread_cpu_time();

}  // namespace walshift::runtime
