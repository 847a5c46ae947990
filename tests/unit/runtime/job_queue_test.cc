#include "runtime/job_queue.h"

#include <gtest/gtest.h>

#include <map>

#include "runtime/scheduler.h"

namespace walshift::runtime {
namespace {

using enum WorkloadClass;

class EmptyJob final : public Job {
  bool run_step(bool /*is_batched*/) override { return false; }
};

// One thread with a simulated clock.
class JobQueueTest : public testing::Test {
 protected:
  // Keeps one job of each key of `step_durations` ready for `duration`. Returns each class's
  // fraction of that time.
  std::map<WorkloadClass, double> simulate_load(
      const std::map<WorkloadClass, Duration>& step_durations, Duration duration = 2s) {
    for (const auto& [workload_class, step_duration] : step_durations) {
      queue_.push_job({&job_, workload_class});
    }
    std::map<WorkloadClass, double> fractions;
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      const ReadyJob next = queue_.pop_job(now_);
      const Duration step_duration = step_durations.at(next.workload_class);
      if (next.workload_class != kTransaction) {
        queue_.charge_step(next.workload_class, now_, now_ + step_duration, /*thread_count=*/1);
      }
      now_ += step_duration;
      fractions[next.workload_class] += std::chrono::duration<double>(step_duration) / duration;
      queue_.push_job(next);
    }
    while (queue_.get_size() > 0) {
      queue_.pop_job(now_);
    }
    return fractions;
  }

  JobQueue queue_;
  EmptyJob job_;
  TimePoint now_ = TimePoint() + 1h;
};

TEST_F(JobQueueTest, GivesEachClassItsShareWhateverItsStepDuration) {
  for (const Duration duration : {Duration(10us), Duration(200us), Duration(1ms)}) {
    auto fractions =
        simulate_load({{kTransaction, 20us}, {kStream, 50us}, {kBackground, duration}});
    EXPECT_NEAR(fractions[kStream], 0.25, 0.01);
    EXPECT_NEAR(fractions[kBackground], 0.125, 0.01);
  }
}

TEST_F(JobQueueTest, DividesIdleCapacityInTheRatioOfTheShares) {
  auto fractions = simulate_load({{kStream, 20us}, {kBackground, 500us}});
  EXPECT_NEAR(fractions[kStream], 2.0 / 3, 0.02);
  EXPECT_NEAR(fractions[kBackground], 1.0 / 3, 0.02);
}

TEST_F(JobQueueTest, KeepsNeitherCreditNorDebtForLong) {
  simulate_load({{kTransaction, 20us}});
  EXPECT_LT(simulate_load({{kTransaction, 20us}, {kStream, 20us}}, 100ms)[kStream], 0.27);
  simulate_load({{kBackground, 20us}});
  EXPECT_GT(simulate_load({{kTransaction, 20us}, {kBackground, 20us}}, 100ms)[kBackground], 0.1);
}

TEST_F(JobQueueTest, StartsUrgentJobsThenStreamsWithinTheirShare) {
  std::array<EmptyJob, 3> jobs;
  queue_.push_job({&jobs[2], kTransaction});
  queue_.push_job({&jobs[1], kStream});
  queue_.push_job({jobs.data(), kTransaction, /*is_urgent=*/true});
  for (const EmptyJob& expected : jobs) {
    EXPECT_EQ(queue_.pop_job(now_).job, &expected);
  }
}

}  // namespace
}  // namespace walshift::runtime
