#include "transaction/replay_admission.h"

#include <absl/cleanup/cleanup.h>

#include <optional>

#include "common/core_count.h"
#include "runtime/background_throttle.h"
#include "runtime/cpu_pressure.h"

namespace walshift::transaction {
namespace {

constexpr Duration kLagCheckInterval = 5ms;
constexpr Duration kPauseCheckInterval = 1ms;
// Nothing wakes a task when another starts to wait for its locks.
constexpr Duration kLockCheckInterval = 20ms;

// The primary's CPU time for a random key: its execution, replay, flush and first compactions.
constexpr Duration kCpuTimePerCost = 2500ns;

// Bulk writes have their own, because they take their turns in another order than statements.
runtime::BackgroundThrottle& get_throttle() {
  static runtime::BackgroundThrottle throttle(get_core_count());
  return throttle;
}

}  // namespace

ReplayAdmission::Ticket ReplayAdmission::admit_write(size_t cost, bool is_paced) {
  runtime::Task& task = runtime::Task::get_current();
  const TimePoint start_time = get_monotonic_time();
  runtime::WakeupList wakeups;
  UniqueLock lock(mutex_);
  auto position = waiters_.emplace(virtual_time_ + static_cast<double>(cost), &task);
  const absl::Cleanup dequeue = [&] {
    assume_held(mutex_);
    waiters_.erase(position);
    wake_first_waiter(wakeups);
  };
  for (TimePoint now = start_time;; now = get_monotonic_time()) {
    if (task.is_blocking_others() && position->first > virtual_time_) {
      waiters_.erase(position);
      position = waiters_.emplace(virtual_time_, &task);
    }
    TimePoint wake_time = now + kLockCheckInterval;
    std::optional<runtime::Watermark::Alarm> alarm;
    is_paced = is_paced && !task.is_blocking_others();
    if (position == waiters_.begin() && is_paced && pacer_.is_paused(now)) {
      wake_time = now + kPauseCheckInterval;
    } else if (position == waiters_.begin()) {
      const TimePoint deadline =
          std::max(start_time, admission_time_) + static_cast<int64_t>(cost) * kTimeoutPerCost;
      const Duration throttle_time =
          get_throttle().get_wait_time(runtime::get_cpu_pressure(now), now);
      if ((has_capacity(cost, now) && (throttle_time == 0s || task.is_blocking_others())) ||
          now >= deadline) {
        get_throttle().add_work(static_cast<int64_t>(cost) * kCpuTimePerCost);
        admission_time_ = now;
        unapplied_cost_ += cost;
        virtual_time_ += static_cast<double>(cost) / static_cast<double>(waiters_.size());
        return {*this, cost, is_paced};
      }
      wake_time = std::min(deadline, now + kLagCheckInterval);
      if (throttle_time > 0s) {
        wake_time = std::min(wake_time, now + throttle_time);
      }
      if (!record_costs_.empty()) {
        alarm.emplace(applied_watermark_, record_costs_.begin()->first);
      }
    }
    task.check_interrupts();
    lock.unlock();
    task.park(wake_time);
    lock.lock();
  }
}

size_t ReplayAdmission::get_waiter_count() const {
  const LockGuard lock(mutex_);
  return waiters_.size();
}

void ReplayAdmission::add_record(Lsn end_lsn, size_t cost, bool is_paced) {
  if (is_paced) {
    pacer_.record_bulk_write(end_lsn, get_monotonic_time());
  }
  runtime::WakeupList wakeups;
  const LockGuard lock(mutex_);
  record_costs_[end_lsn] += cost;  // Any watermark has passed kInvalidLsn.
  if (record_costs_.begin()->first == end_lsn) {
    wake_first_waiter(wakeups);  // It has no alarm for this record.
  }
}

bool ReplayAdmission::has_capacity(size_t cost, TimePoint now) {
  while (!record_costs_.empty() && record_costs_.begin()->first <= applied_watermark_.get_lsn()) {
    unapplied_cost_ -= record_costs_.begin()->second;
    record_costs_.erase(record_costs_.begin());
  }
  if (now >= next_lag_check_time_) {
    next_lag_check_time_ = now + kLagCheckInterval;
    is_standby_lagging_ = lag_source_() > kMaxStandbyLag;
  }
  return (unapplied_cost_ == 0 || unapplied_cost_ + cost <= kMaxUnappliedCost) &&
         !is_standby_lagging_;
}

void ReplayAdmission::wake_first_waiter(runtime::WakeupList& wakeups) {
  if (!waiters_.empty()) {
    wakeups.add_task(waiters_.begin()->second->shared_from_this());
  }
}

}  // namespace walshift::transaction
