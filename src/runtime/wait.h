#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <map>
#include <memory>
#include <vector>

#include "common/adaptive_mutex.h"
#include "common/cache_line.h"
#include "common/identifiers.h"
#include "common/mutex.h"
#include "runtime/lsn_history.h"
#include "runtime/task.h"

namespace walshift::runtime {

// Unparks on destruction. Declared before a lock guard, it does so after the mutex is released:
// unparking can be a system call, in which the woken thread preempts the caller.
class WakeupList {
 public:
  WakeupList() = default;
  WakeupList(const WakeupList&) = delete;
  WakeupList& operator=(const WakeupList&) = delete;
  ~WakeupList() { unpark_tasks(); }

  void add_task(std::shared_ptr<Task> task) { tasks_.push_back(std::move(task)); }

  void unpark_tasks() {
    if (!tasks_.empty()) {
      unpark_and_clear();
    }
  }

 private:
  void unpark_and_clear();

  absl::InlinedVector<std::shared_ptr<Task>, 16> tasks_;
};

// A condition variable for tasks. The caller's mutex guards it: hold that for both methods.
class WaitQueue {
 public:
  // Waits, with `lock` released, until `condition()` holds. Returns false at `deadline`. `lock` is
  // held while `condition` runs and when the call returns or throws.
  template <typename Condition>
  bool wait_until(UniqueLock<Mutex>& lock, Condition&& condition, TimePoint deadline = kNoDeadline,
                  Interrupts interrupts = Interrupts::kAll) NO_THREAD_SAFETY_ANALYSIS {
    // The analysis cannot tell that `lock` has the mutex that `condition` requires.
    while (!condition()) {
      if (!wait_for_notification(lock, deadline, interrupts)) {
        return condition();
      }
    }
    return true;
  }

  void notify_all();

 private:
  struct Entry;

  bool wait_for_notification(UniqueLock<Mutex>& lock, TimePoint deadline, Interrupts interrupts);

  std::vector<Entry*> entries_;
};

// An LSN that tasks can wait for. Thread-safe.
class Watermark {
 public:
  // Unparks the current task once, when the watermark reaches `target_lsn`. For a task that waits
  // for several things at once: create the alarms, check the conditions, then call Task::park or
  // Socket::wait_readable.
  class Alarm {
   public:
    Alarm(const Watermark& watermark, Lsn target_lsn);
    Alarm(const Alarm&) = delete;
    Alarm& operator=(const Alarm&) = delete;
    ~Alarm();

   private:
    const Watermark& watermark_;
    const Lsn target_lsn_;
  };

  explicit Watermark(Lsn lsn = kInvalidLsn) : lsn_(lsn) {}

  // Also records the time of each advance in `history`.
  Watermark(Lsn lsn, std::unique_ptr<LsnHistory> history)
      : lsn_(lsn), history_(std::move(history)) {}

  // Requires the constructor that takes it.
  const LsnHistory& get_history() const { return *history_; }

  Lsn get_lsn() const { return lsn_.load(std::memory_order_acquire); }

  // Has no effect unless `lsn` is higher than the current value.
  void advance_to(Lsn lsn);
  void advance_to(Lsn lsn, WakeupList& wakeups);

  // Lowers the watermark to `lsn` if it is higher. Only for the truncation of an uncommitted tail.
  void rewind_to(Lsn lsn);

  // Returns false if `deadline` passes before the watermark reaches `target_lsn`.
  bool wait_for(Lsn target_lsn, TimePoint deadline = kNoDeadline,
                Interrupts interrupts = Interrupts::kAll) const;

 private:
  // Apart from its Alarm, so that advance_to does not touch the stack of each waiting task.
  struct Waiter {
    Lsn target_lsn;
    const Alarm* alarm;  // Only an identity.
    std::shared_ptr<Task> task;
  };

  // Readers of lsn_ far outnumber its changes, while each waiter writes the members after it.
  alignas(kCacheLineSize) std::atomic<Lsn> lsn_;
  const std::unique_ptr<LsnHistory> history_;
  alignas(kCacheLineSize) mutable AdaptiveMutex mutex_;
  // Unordered, so that adding one reads no other. A group commit removes a large part of them.
  mutable std::vector<Waiter> waiters_ GUARDED_BY(mutex_);
  mutable Lsn min_target_lsn_ GUARDED_BY(mutex_) = kMaxLsn;  // A lower bound.
};

}  // namespace walshift::runtime
