// Mutexes and scoped locks with the annotations of Clang's -Wthread-safety.
#pragma once

#include <absl/base/thread_annotations.h>

#include <condition_variable>
#include <mutex>
#include <shared_mutex>

#include "common/clock.h"
#include "common/injection.h"

// Abseil defines these three names too.
#undef GUARDED_BY
#undef PT_GUARDED_BY
#undef NO_THREAD_SAFETY_ANALYSIS

#define CAPABILITY(kind) __attribute__((capability(kind)))
#define SCOPED_CAPABILITY __attribute__((scoped_lockable))
#define GUARDED_BY(mutex) __attribute__((guarded_by(mutex)))
#define PT_GUARDED_BY(mutex) __attribute__((pt_guarded_by(mutex)))
#define REQUIRES(...) __attribute__((requires_capability(__VA_ARGS__)))
#define ACQUIRE(...) __attribute__((acquire_capability(__VA_ARGS__)))
#define ACQUIRE_SHARED(...) __attribute__((acquire_shared_capability(__VA_ARGS__)))
#define TRY_ACQUIRE(...) __attribute__((try_acquire_capability(__VA_ARGS__)))
#define RELEASE(...) __attribute__((release_capability(__VA_ARGS__)))
#define RELEASE_SHARED(...) __attribute__((release_shared_capability(__VA_ARGS__)))
#define ASSERT_CAPABILITY(mutex) __attribute__((assert_capability(mutex)))
#define NO_THREAD_SAFETY_ANALYSIS __attribute__((no_thread_safety_analysis))

namespace walshift {

// The number of mutexes that the calling thread holds. A coroutine that suspends under one would
// block the threads of its event loop, and could unlock it on another thread. Without injection
// points, the methods compile to nothing.
class HeldMutexCount {
 public:
  static void add(int difference) {
    if constexpr (injection::kEnabled) {
      add_on_this_thread(difference);
    }
  }

  // Aborts unless the count is 0. Call it where a coroutine may suspend.
  static void check_is_zero() {
    if constexpr (injection::kEnabled) {
      check_on_this_thread();
    }
  }

 private:
  // Not inline, so that no caller keeps the address of the thread_local across a suspension.
  [[gnu::noinline]] static void add_on_this_thread(int difference);
  [[gnu::noinline]] static void check_on_this_thread();
};

class CAPABILITY("mutex") Mutex {
 public:
  void lock() ACQUIRE() {
    mutex_.lock();
    HeldMutexCount::add(1);
  }

  bool try_lock() TRY_ACQUIRE(true) {
    const bool is_locked = mutex_.try_lock();
    HeldMutexCount::add(is_locked ? 1 : 0);
    return is_locked;
  }

  void unlock() RELEASE() {
    HeldMutexCount::add(-1);
    mutex_.unlock();
  }

 private:
  friend class ConditionVariable;

  std::mutex mutex_;
};

class CAPABILITY("mutex") SharedMutex {
 public:
  void lock() ACQUIRE() {
    mutex_.lock();
    HeldMutexCount::add(1);
  }

  void unlock() RELEASE() {
    HeldMutexCount::add(-1);
    mutex_.unlock();
  }

  void lock_shared() ACQUIRE_SHARED() {
    mutex_.lock_shared();
    HeldMutexCount::add(1);
  }

  void unlock_shared() RELEASE_SHARED() {
    HeldMutexCount::add(-1);
    mutex_.unlock_shared();
  }

 private:
  std::shared_mutex mutex_;
};

// Blocks the thread. A task that may be a coroutine uses runtime::WaitQueue instead.
class ConditionVariable {
 public:
  // Releases `mutex` until `condition()` holds or `deadline` passes.
  void wait_until(Mutex& mutex, const auto& condition, TimePoint deadline = kNoDeadline)
      REQUIRES(mutex) {
    std::unique_lock lock(mutex.mutex_, std::adopt_lock);
    if (deadline == kNoDeadline) {
      variable_.wait(lock, condition);
    } else {
      variable_.wait_until(lock, deadline, condition);
    }
    lock.release();
  }

  void notify_one() { variable_.notify_one(); }

 private:
  std::condition_variable variable_;
};

template <typename MutexType>
class SCOPED_CAPABILITY LockGuard {
 public:
  explicit LockGuard(MutexType& mutex) ACQUIRE(mutex) : mutex_(mutex) { mutex_.lock(); }
  LockGuard(const LockGuard&) = delete;
  ~LockGuard() RELEASE() { mutex_.unlock(); }

 private:
  MutexType& mutex_;
};

// A LockGuard that can unlock early, and lock again.
template <typename MutexType>
class SCOPED_CAPABILITY UniqueLock {
 public:
  explicit UniqueLock(MutexType& mutex) ACQUIRE(mutex) : mutex_(mutex) { mutex_.lock(); }
  UniqueLock(MutexType& mutex, std::adopt_lock_t) REQUIRES(mutex) : mutex_(mutex) {}
  UniqueLock(const UniqueLock&) = delete;

  ~UniqueLock() RELEASE() {
    if (is_locked_) {
      mutex_.unlock();
    }
  }

  void lock() ACQUIRE() {
    mutex_.lock();
    is_locked_ = true;
  }

  void unlock() RELEASE() {
    mutex_.unlock();
    is_locked_ = false;
  }

 private:
  MutexType& mutex_;
  bool is_locked_ = true;
};

class SCOPED_CAPABILITY SharedLock {
 public:
  explicit SharedLock(SharedMutex& mutex) ACQUIRE_SHARED(mutex) : mutex_(mutex) {
    mutex_.lock_shared();
  }
  SharedLock(const SharedLock&) = delete;
  ~SharedLock() RELEASE() { mutex_.unlock_shared(); }

 private:
  SharedMutex& mutex_;
};

// Releases the caller's mutex for one scope.
class SCOPED_CAPABILITY UnlockGuard {
 public:
  explicit UnlockGuard(Mutex& mutex) RELEASE(mutex) : mutex_(mutex) { mutex_.unlock(); }
  UnlockGuard(const UnlockGuard&) = delete;
  ~UnlockGuard() RELEASE() { mutex_.lock(); }

 private:
  Mutex& mutex_;
};

// Tells the analysis, without a check, that the caller has locked `mutex` under another name.
template <typename MutexType>
void assume_held(const MutexType& mutex) ASSERT_CAPABILITY(mutex) {}

// Returns a guarded `member` to the only task that writes it, which can read it without the mutex.
template <typename Member>
const Member& read_as_only_writer(const Member& member) NO_THREAD_SAFETY_ANALYSIS {
  return member;
}

}  // namespace walshift
