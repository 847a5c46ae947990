#include "runtime/background_throttle.h"

#include <gtest/gtest.h>

#include "runtime/cpu_pressure.h"
#include "tests/unit/runtime/busy_event_loop.h"

namespace walshift::runtime {
namespace {

// Returns the cores that two tasks get together, if each works whenever it may.
double simulate_rate(size_t core_count, double pressure) {
  constexpr int kStepCount = 10'000;
  BackgroundThrottle throttle(core_count);
  const TimePoint start_time = get_monotonic_time();
  TimePoint now = start_time;
  BackgroundThrottle::Ticket other_ticket = throttle.add_work(1ms);
  for (int step = 0; step < kStepCount; ++step) {
    const BackgroundThrottle::Ticket ticket = std::exchange(other_ticket, throttle.add_work(1ms));
    now += throttle.get_wait_time(ticket, pressure, now);
  }
  return std::chrono::duration<double>(kStepCount * 1ms) / (now - start_time);
}

TEST(BackgroundThrottle, FallsWithThePressureToAMinimum) {
  EXPECT_NEAR(simulate_rate(8, 0.5), 1, 0.01);
  EXPECT_NEAR(simulate_rate(8, 1), 0.125, 0.01);
  EXPECT_NEAR(simulate_rate(1, 1), 0.125, 0.01);
  EXPECT_NEAR(simulate_rate(64, 1), 1, 0.01);
}

TEST(BackgroundThrottle, SavesLittleTimeAndDropsItsDebtWithoutPressure) {
  BackgroundThrottle throttle(8);
  const TimePoint now = get_monotonic_time() + 1h;
  EXPECT_EQ(throttle.get_wait_time(1, now), 0s);
  throttle.add_work(1s);
  EXPECT_GT(throttle.get_wait_time(1, now), 7s);
  EXPECT_EQ(throttle.get_wait_time(0, now), 0s);
  EXPECT_EQ(throttle.get_wait_time(1, now), 0s);
}

TEST(CpuPressure, FollowsTheQueueDelayAndDecays) {
  wait_until_no_pressure();
  const TimePoint now = get_monotonic_time();
  report_queue_delay(kMinPressureDelay, now);
  EXPECT_EQ(get_cpu_pressure(now), 0);
  report_queue_delay((kMinPressureDelay + kFullPressureDelay) / 2, now);
  EXPECT_NEAR(get_cpu_pressure(now), 0.5, 0.01);
  report_queue_delay(1h, now);
  EXPECT_EQ(get_cpu_pressure(now), 1);
  EXPECT_EQ(get_cpu_pressure(now + 40ms), 0);
}

class ThrottledStatementTest : public testing::Test {
 protected:
  static void wait_until(const std::function<bool()>& condition) {
    while (!condition()) {
      sleep_for(100us);
    }
  }

  // Returns when the task waits for the throttle.
  std::shared_ptr<Task> start_throttled_task(std::function<void()> function) {
    auto task = loop_.spawn(std::move(function));
    wait_until([&] { return task->get_wait_event() == WaitEvent::kAdmission; });
    return task;
  }

  std::atomic<int> step_count_ = 0;
  BusyEventLoop busy_loop_;
  EventLoop loop_{"test"};
};

TEST_F(ThrottledStatementTest, ALongStatementWaitsAndContinues) {
  start_throttled_task([this] {
    for (Task::get_current().start_statement_budget();; ++step_count_) {
      yield_if_due();
    }
  });
  wait_until([&, initial_count = step_count_.load()] { return step_count_ > initial_count; });
}

TEST_F(ThrottledStatementTest, AWaitForItsLockEndsTheThrottling) {
  constexpr int kStepCount = 100'000;  // Throttled, they would take hours.
  const auto task = start_throttled_task([this] {
    for (;; check_interrupts(), ++step_count_) {
      throttle_statement(20ms, Task::get_current(), Interrupts::kAll);
    }
  });
  task->set_blocking_others(true);
  wait_until(
      [&, initial_count = step_count_.load()] { return step_count_ > initial_count + kStepCount; });
}

TEST_F(ThrottledStatementTest, AnEarlierUnparkStillCounts) {
  start_throttled_task([this] {
    for (Task& task = Task::get_current();; task.check_interrupts(), ++step_count_) {
      task.unpark();
      throttle_statement(5ms, task, Interrupts::kAll);
      task.park();
    }
  });
  wait_until([&, initial_count = step_count_.load()] { return step_count_ > initial_count; });
}

}  // namespace
}  // namespace walshift::runtime
