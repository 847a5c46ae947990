#pragma once

#include <deque>
#include <memory>

#include "common/mutex.h"
#include "runtime/task.h"

namespace walshift::runtime {

// Admission control for memory that a request needs only while it runs. The pool has its own share
// of the memory budget, then borrows work memory while half of that is free, and then makes
// requests wait in order. Small requests have a separate share and queue, so that they do not wait
// behind large ones. A last share is for the tasks that block others, because those can hold all
// other grants. Thread-safe. Must outlive its grants.
//
// A task that waits must hold no grant of the same pool, and all tasks use pools in one order.
class MemoryPool {
 public:
  class Grant;
  // The memory returns to the pool when the last copy is destroyed.
  using GrantPtr = std::shared_ptr<Grant>;

  // Callers do not ask for this much or less, which is part of a session's own memory.
  static constexpr size_t kMaxExemptSize = size_t{64} << 10;

  struct Request {
    size_t size = 0;
    // The holders of grants may be waiting for the requester's locks. So if they make no progress,
    // it borrows any free work memory.
    bool holds_locks = false;
    TimePoint deadline = kNoDeadline;
    Interrupts interrupts = Interrupts::kAll;
    bool is_optional = false;  // Gets null after a stall of a second, instead of 53200.
  };

  // `purpose` is a literal that completes "out of memory for ...". Each borrowed byte is charged
  // `copy_count` times.
  explicit MemoryPool(const char* purpose, size_t copy_count = 1, Duration stall_timeout = 60s)
      : purpose_(purpose), copy_count_(copy_count), stall_timeout_(stall_timeout) {}

  // Returns the share for large requests. That for small ones is a quarter of it.
  static size_t get_capacity();

  // Returns null at `request.deadline`. Throws 53200 if the request does not fit although it is
  // alone, or if no grant was released for `stall_timeout`.
  GrantPtr acquire_memory(const Request& request);

  bool has_waiters() const;

 private:
  struct Partition {
    size_t used_size = 0;  // Without borrowed memory.
    size_t grant_count = 0;
    std::deque<Task*> waiters;
    TimePoint release_time;
  };

  GrantPtr try_grant_unlocked(Partition& partition, size_t size, size_t work_memory_limit)
      REQUIRES(mutex_);
  [[noreturn]] void throw_out_of_memory(size_t size, size_t grant_count) const;

  const char* const purpose_;
  const size_t copy_count_;
  const Duration stall_timeout_;
  mutable Mutex mutex_;
  Partition small_partition_ GUARDED_BY(mutex_);
  Partition large_partition_ GUARDED_BY(mutex_);
  Partition lock_holder_partition_ GUARDED_BY(mutex_);  // Has no waiters of its own.
};

}  // namespace walshift::runtime
