#include "common/adaptive_mutex.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

#include "common/clock.h"

namespace walshift {

void AdaptiveMutex::wait_and_lock() {
  // About what a sleep and a wakeup cost in a virtual machine. Reading the clock paces the loop.
  constexpr Duration kSpinTime = 8us;
  for (const TimePoint deadline = make_deadline(kSpinTime); get_monotonic_time() < deadline;) {
    if (state_.load(std::memory_order_relaxed) == kUnlocked && try_set_locked()) {
      return;
    }
  }
  const int saved_errno = errno;
  while (state_.exchange(kLockedWithSleepers, std::memory_order_acquire) != kUnlocked) {
    ::syscall(SYS_futex, &state_, FUTEX_WAIT_PRIVATE, kLockedWithSleepers, nullptr);
  }
  errno = saved_errno;
}

void AdaptiveMutex::wake_sleeper(void* state_address) {
  ::syscall(SYS_futex, state_address, FUTEX_WAKE_PRIVATE, 1);
}

}  // namespace walshift
