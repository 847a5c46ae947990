#include <gtest/gtest.h>

#include "common/adaptive_mutex.h"
#include "common/mutex.h"
#include "runtime/event_loop.h"
#include "runtime/wait.h"

namespace walshift::runtime {
namespace {

void run_in_coroutine(const std::function<void()>& function) {
  run_concurrently(1, [&](EventLoop&, size_t) { function(); });
}

void sleep_briefly() { sleep_for(20ms); }

template <typename MutexType, typename Lock = LockGuard<MutexType>>
void expect_abort_under_lock(const std::function<void()>& suspend) {
  if (!injection::kEnabled) {
    GTEST_SKIP() << "only builds with injection points count mutexes";
  }
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto lock_and_suspend = [&] {
    MutexType mutex;
    const Lock lock(mutex);
    suspend();
  };
  EXPECT_DEATH(run_in_coroutine(lock_and_suspend),
               "must not wait or yield under a mutex, but held_mutex_count is 1");
}

TEST(HeldMutexDeathTest, WaitAbortsUnderEachKindOfMutex) {
  const auto park = [] { Task::get_current().park(make_deadline(1ms)); };
  expect_abort_under_lock<Mutex>(park);
  expect_abort_under_lock<AdaptiveMutex>(park);
  expect_abort_under_lock<SharedMutex>(park);
  expect_abort_under_lock<SharedMutex, SharedLock>(park);
}

TEST(HeldMutexDeathTest, YieldAborts) {
  expect_abort_under_lock<Mutex>([] { Task::get_current().yield(); });
}

TEST(HeldMutexDeathTest, CallThatOnlySometimesSuspendsAlwaysAborts) {
  expect_abort_under_lock<Mutex>([] { yield_if_due(); });
  expect_abort_under_lock<Mutex>([] { Task::get_current().yield_to_batch(); });
  expect_abort_under_lock<Mutex>([] {
    Task::get_current().unpark();
    Task::get_current().park();
  });
}

TEST(HeldMutex, CoroutineMayWaitWhileItsMutexIsReleased) {
  run_in_coroutine([] {
    Mutex mutex;
    UniqueLock lock(mutex);
    EXPECT_FALSE(WaitQueue().wait_until(lock, [] { return false; }, make_deadline(20ms)));
    const UnlockGuard unlock(mutex);
    sleep_briefly();
  });
}

template <typename MutexType>
void wait_after_failed_try_lock() {
  MutexType mutex;
  const LockGuard lock(mutex);
  sleep_briefly();  // A plain thread may wait under a mutex.
  run_in_coroutine([&] {
    EXPECT_FALSE(std::unique_lock(mutex, std::try_to_lock).owns_lock());
    sleep_briefly();
  });
}

TEST(HeldMutex, CountsNeitherOtherThreadsNorAFailedTryLock) {
  wait_after_failed_try_lock<Mutex>();
  wait_after_failed_try_lock<AdaptiveMutex>();
}

}  // namespace
}  // namespace walshift::runtime
