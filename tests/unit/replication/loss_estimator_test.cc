#include "replication/loss_estimator.h"

#include <gtest/gtest.h>

namespace walshift::replication {
namespace {

using enum consensus::LinkQuality;

class LossEstimatorTest : public testing::Test {
 protected:
  // The counts are per second.
  consensus::LinkQuality run_for(Duration duration, uint32_t sent_count, int32_t lost_count) {
    for (const TimePoint end_time = now + duration; now < end_time;) {
      counts = {counts.sent_count + sent_count, counts.lost_count + lost_count};
      estimator.add_sample(counts, now += 1s);
    }
    return estimator.get_quality();
  }

  TimePoint now;
  runtime::SegmentCounts counts;
  LossEstimator estimator{now};
};

TEST_F(LossEstimatorTest, LinkIsLosslessAfterAMinuteWithoutALoss) {
  EXPECT_EQ(run_for(59s, 3, 0), kUnknown);
  EXPECT_EQ(run_for(1s, 3, 0), kLossless);
  EXPECT_EQ(run_for(1s, 3, 1), kUnknown);
  EXPECT_EQ(run_for(59s, 3, 0), kUnknown);
  EXPECT_EQ(run_for(1s, 3, 0), kLossless);
}

TEST_F(LossEstimatorTest, LinkIsLossyAboveOnePercentAlsoWhenTheCountersWrap) {
  EXPECT_EQ(run_for(60s, 100'000'000, 500'000), kUnknown);
  EXPECT_EQ(run_for(2s, 100'000'000, 5'000'000), kLossy);
  EXPECT_EQ(run_for(10s, 100'000'000, 0), kUnknown);
}

TEST_F(LossEstimatorTest, UnnecessaryRetransmissionsAreNoLoss) {
  EXPECT_EQ(run_for(5s, 10, 1), kLossy);
  EXPECT_EQ(run_for(1s, 10, -5), kUnknown);
}

TEST_F(LossEstimatorTest, OccasionalOutagesAreNoLossyLink) {
  for (int index = 0; index < 5; ++index) {
    EXPECT_EQ(run_for(2s, 10, 3), kUnknown);
    EXPECT_EQ(run_for(15s, 10, 0), kUnknown);
  }
}

}  // namespace
}  // namespace walshift::replication
