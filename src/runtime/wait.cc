#include "runtime/wait.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "common/cache_line.h"
#include "common/mutex.h"
#include "runtime/scheduler.h"

namespace walshift::runtime {

void WakeupList::unpark_and_clear() {
  for (const auto& task : tasks_) {
    prefetch_bytes(task.get(), 2 * kCacheLineSize);
  }
  JobSubmission submission;
  for (const auto& task : tasks_) {
    task->unpark_with(submission);
  }
  tasks_.clear();
}

struct WaitQueue::Entry {
  Task& task = Task::get_current();
  std::atomic<bool> is_notified = false;
};

void WaitQueue::notify_all() {
  // An entry outlives this loop: its task must take the caller's mutex before it can return.
  for (Entry* entry : entries_) {
    entry->is_notified = true;
    entry->task.unpark();
  }
  entries_.clear();
}

// The analysis cannot follow a lock that is passed by reference.
bool WaitQueue::wait_for_notification(UniqueLock<Mutex>& lock, TimePoint deadline,
                                      Interrupts interrupts) NO_THREAD_SAFETY_ANALYSIS {
  Entry entry;
  entries_.push_back(&entry);
  lock.unlock();
  const absl::Cleanup relock = [&]() NO_THREAD_SAFETY_ANALYSIS {
    lock.lock();
    if (!entry.is_notified) {
      std::erase(entries_, &entry);
    }
  };
  return entry.task.wait_until([&] { return entry.is_notified.load(); }, deadline, interrupts);
}

Watermark::Alarm::Alarm(const Watermark& watermark, Lsn target_lsn)
    : watermark_(watermark), target_lsn_(target_lsn) {
  std::shared_ptr<Task> task = Task::get_current().shared_from_this();
  const LockGuard lock(watermark_.mutex_);
  if (watermark_.get_lsn() >= target_lsn) {
    task->unpark();
    return;
  }
  watermark_.waiters_.push_back({target_lsn, this, std::move(task)});
  watermark_.min_target_lsn_ = std::min(watermark_.min_target_lsn_, target_lsn);
}

Watermark::Alarm::~Alarm() {
  // Otherwise advance_to removes the waiter before it releases the mutex.
  if (watermark_.get_lsn() < target_lsn_) {
    const LockGuard lock(watermark_.mutex_);
    std::erase_if(watermark_.waiters_, [&](const Waiter& waiter) { return waiter.alarm == this; });
  }
}

void Watermark::advance_to(Lsn lsn) {
  WakeupList wakeups;
  advance_to(lsn, wakeups);
}

void Watermark::advance_to(Lsn lsn, WakeupList& wakeups) {
  const LockGuard lock(mutex_);
  if (lsn <= get_lsn()) {
    return;
  }
  if (history_) {
    history_->add_entry(lsn, get_monotonic_time());
  }
  lsn_.store(lsn, std::memory_order_release);
  if (lsn < min_target_lsn_) {
    return;
  }
  min_target_lsn_ = kMaxLsn;
  for (Waiter& waiter : waiters_) {
    if (waiter.target_lsn <= lsn) {
      wakeups.add_task(std::move(waiter.task));
    } else {
      min_target_lsn_ = std::min(min_target_lsn_, waiter.target_lsn);
    }
  }
  std::erase_if(waiters_, [](const Waiter& waiter) { return waiter.task == nullptr; });
}

void Watermark::rewind_to(Lsn lsn) {
  const LockGuard lock(mutex_);
  lsn_ = std::min(lsn, get_lsn());
}

bool Watermark::wait_for(Lsn target_lsn, TimePoint deadline, Interrupts interrupts) const {
  while (get_lsn() < target_lsn) {
    // Each wakeup needs a new alarm, because a rewind can have followed it.
    const Alarm alarm(*this, target_lsn);
    bool has_parked = false;
    if (!Task::get_current().wait_until([&] { return std::exchange(has_parked, true); }, deadline,
                                        interrupts)) {
      return false;
    }
  }
  return true;
}

}  // namespace walshift::runtime
