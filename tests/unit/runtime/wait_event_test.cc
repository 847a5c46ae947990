#include <gtest/gtest.h>

#include "runtime/event_loop.h"

namespace walshift::runtime {
namespace {

TEST(WaitEvent, FollowsACoroutineFromItsQueueThroughItsWaits) {
  std::vector<WaitEvent> events;
  // The loop has one thread, so the other task runs only while this one yields.
  run_concurrently(1, [&](EventLoop& loop, size_t) {
    Task& observer = Task::get_current();
    const std::shared_ptr<Task> task = loop.spawn([] {
      {
        const WaitScope outer_scope(WaitEvent::kRowRead);
        const WaitScope inner_scope(WaitEvent::kIoPool);
        Task::get_current().park();
      }
      Task::get_current().park();
    });
    events.push_back(observer.get_wait_event());
    for (int round = 0; round < 2; ++round) {
      events.push_back(task->get_wait_event());
      observer.yield();
      events.push_back(task->get_wait_event());
      task->unpark();
    }
  });
  using enum WaitEvent;
  EXPECT_EQ(events, (std::vector{kCpu, kCpuQueue, kRowRead, kCpuQueue, kOther}));
}

}  // namespace
}  // namespace walshift::runtime
