#include "replication/starvation_detector.h"

#include <gtest/gtest.h>

namespace walshift::replication {
namespace {

class StarvationDetectorTest : public testing::Test {
 protected:
  void SetUp() override { add_samples(100, 0ms, 400ms); }

  void add_samples(int count, Duration delay, Duration cpu_time = 0ms) {
    for (int index = 0; index < count; ++index) {
      detector.add_sample({100ms + delay, delay, cpu_time});
    }
  }

  StarvationDetector detector;
};

TEST_F(StarvationDetectorTest, TimeSlicesOfABusyHostAreNoStarvation) {
  add_samples(100, 15ms);
  EXPECT_EQ(detector.get_load().delay_percent, 0);
}

TEST_F(StarvationDetectorTest, FewLongPausesAreNoStarvation) {
  add_samples(4, 30s);
  EXPECT_FALSE(detector.get_load().is_starved);
}

TEST_F(StarvationDetectorTest, ReportsTheUseUnderAQuotaUntilItEnds) {
  add_samples(20, 50ms, 15ms);
  EXPECT_TRUE(detector.get_load().is_starved);
  EXPECT_EQ(detector.get_load().used_millicores, 100);
  add_samples(40, 0ms);
  EXPECT_FALSE(detector.get_load().is_starved);
}

TEST_F(StarvationDetectorTest, ExhaustedQuotaCountsWithoutADelayAndAsTheUse) {
  for (int index = 0; index < 30; ++index) {
    detector.add_sample({100ms, 0ms, 10ms, 200});
    add_samples(1, 0ms);
  }
  EXPECT_TRUE(detector.get_load().is_starved);
  EXPECT_EQ(detector.get_load().used_millicores, 200);
}

}  // namespace
}  // namespace walshift::replication
