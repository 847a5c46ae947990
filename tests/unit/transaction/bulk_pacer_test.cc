#include "transaction/bulk_pacer.h"

#include <gtest/gtest.h>

namespace walshift::transaction {
namespace {

class BulkPacerTest : public testing::Test {
 protected:
  // Each commit takes `wait_percent` of its session's time.
  void run_commits(Duration duration, int wait_percent) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += 50us;
      pacer_.record_commit(now_ - 10ms, now_ - wait_percent * 100us, now_);
    }
  }

  void run_bulk_write(Duration duration, int wait_percent) {
    pacer_.record_bulk_write(++end_lsn_, now_);
    run_commits(duration, wait_percent);
    applied_watermark_.advance_to(end_lsn_);
  }

  Duration measure_pause(int wait_percent) {
    const TimePoint start_time = now_;
    while (pacer_.is_paused(now_)) {
      run_commits(1ms, wait_percent);
    }
    return now_ - start_time;
  }

  runtime::Watermark applied_watermark_;
  BulkPacer pacer_{applied_watermark_};
  Lsn end_lsn_ = kInvalidLsn;
  TimePoint now_ = get_monotonic_time();
};

TEST_F(BulkPacerTest, DoesNotPauseForSessionsWithIdleTime) {
  run_bulk_write(1s, 45);
  EXPECT_EQ(measure_pause(45), 0ms);
}

TEST_F(BulkPacerTest, KeepsAThirdOfTheTimeBesideManySaturatedSessions) {
  for (const Duration duration : {20ms, 40ms, 30ms}) {
    run_bulk_write(duration, 90);
    EXPECT_EQ(measure_pause(90), 2 * duration);
  }
  run_bulk_write(10s, 90);
  EXPECT_EQ(measure_pause(90), BulkPacer::kMaxPause);
}

TEST_F(BulkPacerTest, PausesLittleForOneSession) {
  int paused_count = 0;
  for (int index = 0; index < 17'000; ++index) {
    if (pacer_.is_paused(now_)) {
      ++paused_count;
    } else {
      pacer_.record_bulk_write(++end_lsn_, now_);
    }
    applied_watermark_.advance_to(end_lsn_);
    now_ += 1ms;
    pacer_.record_commit(now_ - 1ms, now_ - 1ms, now_);
  }
  EXPECT_NEAR(paused_count, 1000, 100);
}

TEST_F(BulkPacerTest, EndsAPauseWhenTheSessionsHaveCaughtUp) {
  run_bulk_write(1s, 90);
  EXPECT_EQ(measure_pause(20), 3ms);
}

TEST_F(BulkPacerTest, LetsSeveralShortWritesPrecedeAPause) {
  run_commits(100ms, 90);
  for (int index = 0; index < 2; ++index) {
    run_bulk_write(2ms, 90);
    EXPECT_EQ(measure_pause(90), 0ms);
  }
  run_bulk_write(2ms, 90);
  EXPECT_EQ(measure_pause(90), 12ms);
}

TEST_F(BulkPacerTest, EndsAPauseThatNoCommitUses) {
  run_bulk_write(1s, 90);
  EXPECT_TRUE(pacer_.is_paused(now_));
  EXPECT_FALSE(pacer_.is_paused(now_ + BulkPacer::kIdleTimeout));
  pacer_.record_bulk_write(++end_lsn_, now_ + BulkPacer::kIdleTimeout);
  EXPECT_FALSE(pacer_.is_paused(now_ + 1s));
}

TEST_F(BulkPacerTest, IsActiveOnlyNearBulkWrites) {
  EXPECT_FALSE(pacer_.is_active());
  run_bulk_write(2s, 20);
  EXPECT_TRUE(pacer_.is_active());
  run_commits(2s, 20);
  EXPECT_FALSE(pacer_.is_active());
}

}  // namespace
}  // namespace walshift::transaction
