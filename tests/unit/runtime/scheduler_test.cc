#include <gtest/gtest.h>

#include <array>
#include <future>
#include <latch>
#include <set>
#include <thread>

#include "runtime/socket.h"
#include "runtime/wait.h"

namespace walshift::runtime {
namespace {

TEST(Scheduler, RunsAnUrgentCoroutineFirst) {
  std::vector<int> order;
  Watermark watermark;
  EventLoop loop("test");
  for (const int index : {0, 1, 2}) {
    loop.spawn([&, index] {
      Task::get_current().set_urgent(index == 2);
      watermark.wait_for(1, kNoDeadline, Interrupts::kNone);
      order.push_back(index);
    });
  }
  loop.post([&] { watermark.advance_to(1); });
  watermark.wait_for(1);
  std::promise<void> promise;
  loop.post([&] { promise.set_value(); });
  promise.get_future().wait();
  loop.stop();
  EXPECT_EQ(order, (std::vector{2, 0, 1}));
}

TEST(Scheduler, PromotesAQueuedLockHolder) {
  constexpr int kCoroutineCount = 100;
  std::vector<int> order;
  std::vector<std::shared_ptr<Task>> tasks;
  Watermark watermark;
  std::latch finished(kCoroutineCount);
  EventLoop loop("test");
  tasks.reserve(kCoroutineCount);
  for (int index = 0; index < kCoroutineCount; ++index) {
    tasks.push_back(loop.spawn([&, index] {
      Task::get_current().set_workload_class(WorkloadClass::kBackground);
      watermark.wait_for(1, kNoDeadline, Interrupts::kNone);
      order.push_back(index);
      std::this_thread::sleep_for(100us);
      finished.count_down();
    }));
  }
  loop.post([&] {
    watermark.advance_to(1);
    tasks[kCoroutineCount / 2]->set_blocking_others(true);
  });
  finished.wait();
  // Only the credit of the background class precedes it.
  EXPECT_LT(std::ranges::find(order, kCoroutineCount / 2) - order.begin(), 20);
}

TEST(Scheduler, DemotesOnlyAStatementThatComputesForLong) {
  run_concurrently(1, [](EventLoop&, size_t) {
    Task& task = Task::get_current();
    const auto compute_until = [](TimePoint deadline) {
      while (get_monotonic_time() < deadline) {
        yield_if_due();
      }
    };
    compute_until(make_deadline(10ms));
    EXPECT_EQ(task.get_workload_class(), WorkloadClass::kTransaction);
    task.start_statement_budget();
    sleep_for(10ms);
    compute_until(make_deadline(500us));
    EXPECT_EQ(task.get_workload_class(), WorkloadClass::kTransaction);
    while (task.get_workload_class() != WorkloadClass::kBackground) {
      yield_if_due();
    }
    task.set_blocking_others(true);
    EXPECT_EQ(task.get_effective_class(), WorkloadClass::kTransaction);
  });
}

TEST(Scheduler, ReplacesStalledThreadsUpToTheLimit) {
  constexpr int kThreadCount = 4;
  std::mutex mutex;
  std::set<std::thread::id> thread_ids;
  EventLoop loop("test");
  loop.set_max_thread_count(kThreadCount);
  for (int round = 0; round < 20; ++round) {
    // Each job blocks its thread until all of them have started.
    const auto latch = std::make_shared<std::latch>(kThreadCount);
    for (int index = 0; index < kThreadCount; ++index) {
      loop.post([&, latch] {
        {
          const std::lock_guard lock(mutex);
          thread_ids.insert(std::this_thread::get_id());
        }
        latch->arrive_and_wait();
      });
    }
    latch->wait();
    sleep_for(round * 100us);
  }
  EXPECT_EQ(thread_ids.size(), kThreadCount);
}

TEST(Scheduler, RunsTheRestOfAStalledBatchOnOtherThreads) {
  constexpr int kCoroutineCount = 100;
  for (const size_t thread_count : {2, 3, 8}) {
    EventLoop loop("test");
    loop.set_max_thread_count(thread_count);
    for (int stalled_index = 0; stalled_index < kCoroutineCount; stalled_index += 7) {
      const auto start = std::make_shared<Watermark>();
      const auto waiting = std::make_shared<std::latch>(kCoroutineCount);
      const auto finished = std::make_shared<std::latch>(kCoroutineCount);
      for (int index = 0; index < kCoroutineCount; ++index) {
        loop.spawn([=] {
          waiting->count_down();
          start->wait_for(1, kNoDeadline, Interrupts::kNone);
          Task::get_current().yield_to_batch();
          if (index == stalled_index) {
            return finished->arrive_and_wait();
          }
          Task::get_current().yield_to_batch();
          finished->count_down();
        });
      }
      waiting->wait();
      start->advance_to(1);
      finished->wait();
    }
  }
}

TEST(Scheduler, ServesSocketsAndTimersWhileAThreadIsStalled) {
  std::promise<size_t> received_size;
  EventLoop loop("test");
  loop.set_max_thread_count(2);
  Listener listener(loop, {"127.0.0.1", 0});
  const std::shared_future<size_t> result = received_size.get_future();
  loop.spawn([&] {
    std::array<char, 16> buffer;
    const size_t size = listener.accept(loop).read_some(buffer);
    sleep_for(1ms);
    received_size.set_value(size);
  });
  loop.spawn([&, result] {
    Socket socket = Socket::connect(loop, {"127.0.0.1", listener.get_port()}, kNoDeadline);
    socket.write_all("order");
    result.wait();
  });
  EXPECT_EQ(result.get(), 5U);
  loop.stop();
}

TEST(Scheduler, LosesNoWakeupAmongThreads) {
  constexpr Lsn kCoroutineCount = 64;
  constexpr Lsn kEndLsn = 200 * kCoroutineCount;
  Watermark watermark;
  Lsn turn_count = 0;
  EventLoop loop("test");
  loop.set_max_thread_count(4);
  for (Lsn index = 0; index < kCoroutineCount; ++index) {
    loop.spawn([&, index] {
      for (Lsn lsn = index; lsn < kEndLsn; lsn += kCoroutineCount) {
        try {
          throw Error(sql_state::kQueryCanceled, "{}", lsn);
        } catch (const Error& error) {
          // Every other coroutine also has timers that race with the wakeup.
          while (!watermark.wait_for(lsn, index % 2 == 0 ? kNoDeadline : make_deadline(300us))) {
            Task::get_current().yield();
          }
          EXPECT_EQ(error.get_message(), std::to_string(turn_count++));
        }
        watermark.advance_to(lsn + 1);
      }
    });
  }
  watermark.wait_for(kEndLsn);
  EXPECT_EQ(turn_count, kEndLsn);
}

}  // namespace
}  // namespace walshift::runtime
