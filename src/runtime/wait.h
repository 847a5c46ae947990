#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "common/identifiers.h"
#include "runtime/task.h"

namespace walshift::runtime {

// A condition variable for tasks. The caller's mutex guards it: hold that for both methods.
class WaitQueue {
 public:
  // Waits, with `lock` released, until `condition()` holds. Returns false at `deadline`. `lock` is
  // held while `condition` runs and when the call returns or throws.
  template <typename Condition>
  bool wait_until(std::unique_lock<std::mutex>& lock, Condition&& condition,
                  TimePoint deadline = kNoDeadline, Interrupts interrupts = Interrupts::kAll) {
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

  bool wait_for_notification(std::unique_lock<std::mutex>& lock, TimePoint deadline,
                             Interrupts interrupts);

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
    friend class Watermark;

    const Watermark& watermark_;
    std::shared_ptr<Task> task_;
    std::multimap<Lsn, Alarm*>::iterator position_;
    std::atomic<bool> is_registered_ = false;
  };

  explicit Watermark(Lsn lsn = kInvalidLsn) : lsn_(lsn) {}

  Lsn get_lsn() const { return lsn_.load(std::memory_order_acquire); }

  // Has no effect unless `lsn` is higher than the current value.
  void advance_to(Lsn lsn);

  // Lowers the watermark to `lsn` if it is higher. Only for the truncation of an uncommitted tail.
  void rewind_to(Lsn lsn);

  // Returns false if `deadline` passes before the watermark reaches `target_lsn`.
  bool wait_for(Lsn target_lsn, TimePoint deadline = kNoDeadline,
                Interrupts interrupts = Interrupts::kAll) const;

 private:
  std::atomic<Lsn> lsn_;
  mutable std::mutex mutex_;
  mutable std::multimap<Lsn, Alarm*> alarms_;
};

}  // namespace walshift::runtime
