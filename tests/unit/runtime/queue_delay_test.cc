#include "runtime/queue_delay.h"

#include <gtest/gtest.h>

namespace walshift::runtime {
namespace {

TEST(QueueDelayMeter, FollowsAStandingBacklogAndForgetsIt) {
  QueueDelayMeter meter;
  TimePoint now = get_monotonic_time();
  for (int count = 0; count < 10'000; ++count) {
    meter.record_removal(10, 400, now += 100us);
  }
  EXPECT_NEAR(meter.get_delay() / 1us, 4000, 10);
  meter.record_removal(400, 0, now += 100us);
  meter.record_removal(1, 0, now += 1s);
  EXPECT_EQ(meter.get_delay(), 0us);
}

TEST(QueueDelayMeter, WeighsABurstByItsDuration) {
  QueueDelayMeter meter;
  TimePoint now = get_monotonic_time();
  for (int count = 0; count < 100; ++count) {
    meter.record_removal(1, 100, now += 9ms);
    meter.record_removal(100, 0, now += 1ms);
  }
  EXPECT_GT(meter.get_delay(), 50us);
  EXPECT_LT(meter.get_delay(), 200us);
}

}  // namespace
}  // namespace walshift::runtime
