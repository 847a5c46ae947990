#pragma once

#include <atomic>
#include <cstdint>

#include "common/mutex.h"

namespace walshift {

// A mutex that spins for some microseconds before it sleeps. For short critical sections that every
// commit passes through, where the sleep and the wakeup would cost far more than the wait. It has
// four bytes, so it can share a cache line with what it guards.
class CAPABILITY("mutex") AdaptiveMutex {
 public:
  void lock() ACQUIRE() {
    if (!try_set_locked()) [[unlikely]] {
      wait_and_lock();
    }
    HeldMutexCount::add(1);
  }

  bool try_lock() TRY_ACQUIRE(true) {
    const bool is_locked = try_set_locked();
    HeldMutexCount::add(is_locked ? 1 : 0);
    return is_locked;
  }

  void unlock() RELEASE() {
    HeldMutexCount::add(-1);
    if (state_.exchange(kUnlocked, std::memory_order_release) == kLockedWithSleepers) [[unlikely]] {
      wake_sleeper(&state_);
    }
  }

 private:
  enum State : uint32_t { kUnlocked, kLocked, kLockedWithSleepers };

  bool try_set_locked() {
    State expected = kUnlocked;
    return state_.compare_exchange_strong(expected, kLocked, std::memory_order_acquire);
  }

  void wait_and_lock();
  // Static, because the next holder can already have destroyed the mutex.
  static void wake_sleeper(void* state_address);

  std::atomic<State> state_ = kUnlocked;
};

}  // namespace walshift
