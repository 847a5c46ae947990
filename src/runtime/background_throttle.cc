#include "runtime/background_throttle.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/core_count.h"
#include "runtime/cpu_pressure.h"

namespace walshift::runtime {
namespace {

constexpr double kMinShare = 1.0 / 64;
constexpr double kMinCoreCount = 0.125;

// Unused time is saved up to this much, so that a late wakeup loses none.
constexpr Duration kMaxCredit = 2ms;

// A step counts as at most this long. A worker's first one includes its thread's earlier jobs.
constexpr Duration kMaxStepTime = 20ms;

// A waiter notices a lower pressure, or a waiter for its locks, this soon.
constexpr Duration kMaxSleepTime = 10ms;

}  // namespace

BackgroundThrottle::BackgroundThrottle(size_t core_count)
    : max_rate_(static_cast<double>(core_count)),
      min_rate_(std::max(kMinShare * max_rate_, kMinCoreCount)) {}

BackgroundThrottle::Ticket BackgroundThrottle::add_work(Duration cpu_time) {
  const LockGuard lock(mutex_);
  return used_time_ += cpu_time;
}

Duration BackgroundThrottle::get_wait_time(Ticket ticket, double pressure, TimePoint now) {
  const LockGuard lock(mutex_);
  return get_wait_time_unlocked(ticket, pressure, now);
}

Duration BackgroundThrottle::get_wait_time(double pressure, TimePoint now) {
  const LockGuard lock(mutex_);
  return get_wait_time_unlocked(used_time_, pressure, now);
}

Duration BackgroundThrottle::get_wait_time_unlocked(Ticket ticket, double pressure, TimePoint now) {
  const double rate = max_rate_ * std::pow(min_rate_ / max_rate_, pressure);
  const Duration elapsed_time = std::max(now - refill_time_, Duration());
  refill_time_ += elapsed_time;
  const Duration max_earned_time = used_time_ + kMaxCredit;
  earned_time_ = pressure > 0 && rate * elapsed_time < max_earned_time - earned_time_
                     ? earned_time_ + std::chrono::ceil<Duration>(rate * elapsed_time)
                     : max_earned_time;
  return std::chrono::ceil<Duration>(std::max(ticket - earned_time_, Duration()) / rate);
}

void throttle_statement(Duration cpu_time, const Task& session_task, Interrupts interrupts) {
  static BackgroundThrottle throttle(get_core_count());
  TimePoint now = get_monotonic_time();
  if (get_cpu_pressure(now) == 0 || session_task.is_blocking_others()) {
    return;
  }
  Task& task = Task::get_current();
  const WaitScope scope(WaitEvent::kAdmission);
  const BackgroundThrottle::Ticket ticket = throttle.add_work(std::min(cpu_time, kMaxStepTime));
  const absl::Cleanup restore_unpark = [&task] { task.unpark(); };
  for (; !session_task.is_blocking_others(); now = get_monotonic_time()) {
    const Duration wait_time = throttle.get_wait_time(ticket, get_cpu_pressure(now), now);
    if (wait_time == Duration()) {
      return;
    }
    sleep_for(std::min(wait_time, kMaxSleepTime), interrupts);
  }
}

void throttle_worker(const Task& session_task) {
  if (!Task::get_current().is_coroutine()) {
    thread_local Duration last_cpu_time{};
    const Duration cpu_time = get_thread_cpu_time();
    throttle_statement(cpu_time - std::exchange(last_cpu_time, cpu_time), session_task,
                       Interrupts::kAll);
  }
}

Duration get_thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace walshift::runtime
