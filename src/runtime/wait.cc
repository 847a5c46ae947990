#include "runtime/wait.h"

#include <absl/cleanup/cleanup.h>

namespace walshift::runtime {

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

bool WaitQueue::wait_for_notification(std::unique_lock<std::mutex>& lock, TimePoint deadline,
                                      Interrupts interrupts) {
  Entry entry;
  entries_.push_back(&entry);
  lock.unlock();
  const absl::Cleanup relock = [&] {
    lock.lock();
    if (!entry.is_notified) {
      std::erase(entries_, &entry);
    }
  };
  return entry.task.wait_until([&] { return entry.is_notified.load(); }, deadline, interrupts);
}

Watermark::Alarm::Alarm(const Watermark& watermark, Lsn target_lsn)
    : watermark_(watermark), task_(Task::get_current().shared_from_this()) {
  const std::lock_guard lock(watermark_.mutex_);
  if (watermark_.get_lsn() >= target_lsn) {
    task_->unpark();
    return;
  }
  position_ = watermark_.alarms_.emplace_hint(watermark_.alarms_.end(), target_lsn, this);
  is_registered_.store(true, std::memory_order_relaxed);
}

Watermark::Alarm::~Alarm() {
  if (is_registered_.load(std::memory_order_acquire)) {
    const std::lock_guard lock(watermark_.mutex_);
    if (is_registered_) {
      watermark_.alarms_.erase(position_);
    }
  }
}

void Watermark::advance_to(Lsn lsn) {
  WakeupList wakeups;
  advance_to(lsn, wakeups);
}

void Watermark::advance_to(Lsn lsn, WakeupList& wakeups) {
  const std::lock_guard lock(mutex_);
  if (lsn <= get_lsn()) {
    return;
  }
  lsn_.store(lsn, std::memory_order_release);
  while (!alarms_.empty() && alarms_.begin()->first <= lsn) {
    Alarm& alarm = *alarms_.begin()->second;
    alarms_.erase(alarms_.begin());
    wakeups.add_task(std::move(alarm.task_));
    alarm.is_registered_.store(false, std::memory_order_release);
  }
}

void Watermark::rewind_to(Lsn lsn) {
  const std::lock_guard lock(mutex_);
  lsn_ = std::min(lsn, get_lsn());
}

bool Watermark::wait_for(Lsn target_lsn, TimePoint deadline, Interrupts interrupts) const {
  // Repeats only if a rewind came between the alarm and this task's next turn.
  while (get_lsn() < target_lsn) {
    const Alarm alarm(*this, target_lsn);
    const auto has_fired = [&] { return !alarm.is_registered_.load(std::memory_order_acquire); };
    if (!Task::get_current().wait_until(has_fired, deadline, interrupts)) {
      return false;
    }
  }
  return true;
}

}  // namespace walshift::runtime
