#include <gtest/gtest.h>

#include "runtime/event_loop.h"
#include "runtime/wait.h"
#include "runtime/worker.h"
#include "tests/unit/common/test_support.h"

namespace walshift::runtime {
namespace {

TEST(Task, KeepsEachCoroutinesExceptionAcrossAWait) {
  std::vector<std::string> messages(3);
  run_concurrently(messages.size(), [&](EventLoop&, size_t index) {
    try {
      try {
        throw Error(sql_state::kInternalError, "{}", index);
      } catch (const Error&) {
        sleep_for(5ms * (index + 1));
        throw;
      }
    } catch (const Error& error) {
      messages[index] = error.get_message();
    }
  });
  EXPECT_EQ(messages, (std::vector<std::string>{"0", "1", "2"}));
}

TEST(Task, ThrowsACancellationOnceAndAFatalInterruptAlways) {
  run_concurrently(1, [](EventLoop&, size_t) {
    Task& task = Task::get_current();
    task.interrupt(Error(sql_state::kQueryCanceled, "canceled"));
    EXPECT_NO_THROW(task.check_interrupts(Interrupts::kFatalOnly));
    EXPECT_EQ(capture_sql_state(check_interrupts), sql_state::kQueryCanceled);
    EXPECT_NO_THROW(check_interrupts());

    task.interrupt(make_shutdown_error());
    EXPECT_EQ(capture_sql_state(check_interrupts), sql_state::kAdminShutdown);
    task.clear_interrupts();
    EXPECT_EQ(capture_sql_state(check_interrupts), sql_state::kAdminShutdown);
  });
}

TEST(Task, StatementDeadlineEndsAWait) {
  run_concurrently(1, [](EventLoop&, size_t) {
    Task::get_current().set_statement_deadline(make_deadline(1ms));
    EXPECT_EQ(capture_sql_state([] { Watermark().wait_for(1); }), sql_state::kQueryCanceled);
  });
}

TEST(Task, LongLoopYieldsToOtherCoroutines) {
  std::vector<size_t> finish_order;
  run_concurrently(2, [&](EventLoop&, size_t index) {
    while (index == 0 && finish_order.empty()) {
      yield_if_due();
    }
    finish_order.push_back(index);
  });
  EXPECT_EQ(finish_order, (std::vector<size_t>{1, 0}));
}

TEST(Task, BlockingCallRunsOnAnotherThreadAndRethrows) {
  run_concurrently(8, [](EventLoop&, size_t) {
    std::thread::id thread_id = std::this_thread::get_id();
    run_blocking([&] { thread_id = std::this_thread::get_id(); });
    EXPECT_NE(thread_id, std::this_thread::get_id());
    EXPECT_THROW(run_blocking([] { throw_unsupported("this"); }), Error);
  });
}

TEST(Task, BlockingCallOfATransactionPassesBackgroundWork) {
  constexpr size_t kBackgroundCount = 200;  // More than the pool has threads.
  Watermark watermark;
  std::atomic<size_t> timeout_count = 0;
  const TimePoint deadline = make_deadline(10s);
  run_concurrently(kBackgroundCount + 1, [&](EventLoop&, size_t index) {
    if (index == kBackgroundCount) {
      return run_blocking([&] { watermark.advance_to(1); });
    }
    Task::get_current().set_workload_class(WorkloadClass::kBackground);
    run_blocking([&] { timeout_count += watermark.wait_for(1, deadline) ? 0 : 1; });
  });
  EXPECT_EQ(timeout_count, 0U);
}

TEST(EventLoop, StopInterruptsWaitingCoroutines) {
  SqlState state;
  EventLoop loop("test");
  loop.spawn([&] { state = capture_sql_state([] { sleep_for(1h); }); });
  loop.stop();
  EXPECT_EQ(state, sql_state::kAdminShutdown);
}

TEST(Watermark, LosesNoWakeupBetweenThreadsAndCoroutines) {
  constexpr Lsn kLastLsn = 2000;
  Watermark request;
  Watermark response;
  const Worker responder("test", [&] {
    for (Lsn lsn = 1; request.wait_for(lsn); ++lsn) {
      response.advance_to(lsn);
    }
  });
  run_concurrently(4, [&](EventLoop&, size_t) {
    for (Lsn lsn = 1; lsn <= kLastLsn; ++lsn) {
      request.advance_to(lsn);
      response.wait_for(lsn);
    }
  });
  EXPECT_EQ(response.get_lsn(), kLastLsn);
  EXPECT_FALSE(response.wait_for(kLastLsn + 1, make_deadline(1ms)));
}

TEST(WaitQueue, WakesWaitersWhoseConditionHolds) {
  Mutex mutex;
  WaitQueue queue;
  size_t remaining_count = 10;
  run_concurrently(remaining_count, [&](EventLoop&, size_t index) {
    UniqueLock lock(mutex);
    EXPECT_FALSE(queue.wait_until(lock, [] { return false; }, make_deadline(1ms)));
    queue.wait_until(lock, [&] { return remaining_count == index + 1; });
    --remaining_count;
    queue.notify_all();
  });
  EXPECT_EQ(remaining_count, 0U);
}

}  // namespace
}  // namespace walshift::runtime
