#include "runtime/thread_placement.h"

#include <gtest/gtest.h>

#include <numeric>
#include <thread>
#include <vector>

namespace walshift::runtime {
namespace {

std::vector<int> list_allowed_cores() {
  cpu_set_t mask;
  EXPECT_EQ(sched_getaffinity(0, sizeof(mask), &mask), 0);
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &mask)) {
      cores.push_back(core);
    }
  }
  return cores;
}

class ThreadPlacementTest : public testing::Test {
 protected:
  void SetUp() override {
    if (cores_.size() < 2) {
      GTEST_SKIP() << "needs two cores";
    }
  }

  // The main thread must keep its affinity.
  void run_on_first_core(const auto& function) {
    std::jthread([&] {
      cpu_set_t mask{};
      CPU_SET(cores_.front(), &mask);
      ASSERT_EQ(sched_setaffinity(0, sizeof(mask), &mask), 0);
      ThreadPlacement placement(thread_counts_);
      function(placement);
    });
  }

  const std::vector<int> cores_ = list_allowed_cores();
  ThreadPlacement::ThreadCounts thread_counts_{};
};

TEST_F(ThreadPlacementTest, ExcludesBusyCoresOnlyForTheWakeup) {
  thread_counts_[cores_.front()] = 1;
  run_on_first_core([&](ThreadPlacement& placement) {
    placement.begin_wait();
    placement.prepare_wakeup();
    EXPECT_EQ(list_allowed_cores(), std::vector(cores_.begin() + 1, cores_.end()));
    placement.end_wait();
    EXPECT_EQ(list_allowed_cores(), cores_);
    placement.prepare_wakeup();
    EXPECT_EQ(list_allowed_cores(), cores_);
  });
}

// A move replaces the affinity that run_on_first_core has set.
TEST_F(ThreadPlacementTest, MovesOnlyFromASharedCoreToAFreeOne) {
  run_on_first_core([&](ThreadPlacement& placement) {
    const TimePoint now = get_monotonic_time();
    placement.leave_shared_core(now);
    EXPECT_EQ(list_allowed_cores(), std::vector{cores_.front()});

    for (const int core : cores_) {
      ++thread_counts_[core];
    }
    placement.leave_shared_core(now + 1s);
    EXPECT_EQ(list_allowed_cores(), std::vector{cores_.front()});

    thread_counts_[cores_.back()] = 0;
    placement.leave_shared_core(now + 2s);
    EXPECT_EQ(list_allowed_cores(), cores_);
    EXPECT_EQ(std::accumulate(thread_counts_.begin(), thread_counts_.end(), size_t{0}),
              cores_.size());
  });
}

}  // namespace
}  // namespace walshift::runtime
