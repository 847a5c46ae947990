#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <memory>

#include "common/cache_line.h"
#include "runtime/wait.h"

namespace walshift::runtime {

class PolledDescriptor;

// An edge-triggered epoll instance. Thread-safe.
class Poller {
 public:
  Poller();
  ~Poller();

  // Blocks until a descriptor becomes ready, interrupt is called, or `deadline` passes. Adds the
  // tasks that wait for those descriptors to `wakeups`.
  void collect_events(TimePoint deadline, WakeupList& wakeups);

  void interrupt();

 private:
  friend class PolledDescriptor;

  const int epoll_descriptor_;
  const int interrupt_descriptor_;

  // Events carry a number instead of a pointer, because a descriptor can close after its event has
  // left the kernel. If the number is reused, the result is only a spurious wakeup.
  AdaptiveMutex mutex_;
  absl::flat_hash_map<int, PolledDescriptor*> descriptors_ GUARDED_BY(mutex_);
};

// Owns a nonblocking socket, and remembers the readiness that its Poller has reported. Each
// direction is for one task at a time.
class alignas(kCacheLineSize) PolledDescriptor {
 public:
  enum Direction { kRead, kWrite };

  // Unparks the current task once, when `direction` becomes ready. Check is_ready after creating
  // it.
  class Alarm {
   public:
    Alarm(PolledDescriptor& descriptor, Direction direction);
    Alarm(const Alarm&) = delete;
    Alarm& operator=(const Alarm&) = delete;
    ~Alarm();

   private:
    PolledDescriptor& descriptor_;
    const Direction direction_;
  };

  PolledDescriptor(std::shared_ptr<Poller> poller, int number);
  ~PolledDescriptor();

  int get_number() const { return number_; }

  // False means that a system call is known to fail with EAGAIN, as of the last collect_events.
  bool is_ready(Direction direction) const {
    return is_ready_[direction] || (direction == kRead && has_input_ended_);
  }

  // Clear it before a system call, so that no event is lost, and set it unless the call has
  // exhausted the input or the buffer space.
  void set_ready(Direction direction, bool is_ready) { is_ready_[direction] = is_ready; }

  // Returns false at `deadline`.
  bool wait_until_ready(Direction direction, TimePoint deadline, Interrupts interrupts);

 private:
  friend class Poller;

  void handle_events(uint32_t events, WakeupList& wakeups);

  const std::shared_ptr<Poller> poller_;
  const int number_;
  std::array<std::atomic<bool>, 2> is_ready_{};
  std::atomic<bool> has_input_ended_ = false;  // One event can report both data and their end.
  bool has_write_events_ GUARDED_BY(mutex_) = false;
  AdaptiveMutex mutex_;
  std::array<std::shared_ptr<Task>, 2> waiters_ GUARDED_BY(mutex_);
};

}  // namespace walshift::runtime
