#include "wal/sync_pacer.h"

#include <gtest/gtest.h>

namespace walshift::wal {
namespace {

// Each sync flushes the previous backlog or else one record. All other sessions append in a stall.
class SyncPacerTest : public ::testing::Test {
 protected:
  static constexpr Lsn kRecordSize = 100;
  static constexpr Duration kFastSync = 200us;

  void run_sync(Duration duration, Lsn backlog_record_count = 0) {
    flush_lsn = std::max(insert_lsn, flush_lsn + kRecordSize);
    insert_lsn = flush_lsn + (backlog_record_count * kRecordSize);
    const TimePoint end_time = now + duration;
    now = std::max(end_time, pacer.record_sync(now, end_time, flush_lsn, insert_lsn));
    total_delay += now - end_time;
    max_sync_duration = std::max(max_sync_duration, duration);
  }

  void run_fast_disk(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time;) {
      run_sync(kFastSync);
    }
  }

  void run_stalls(int stall_count, Duration time_between, Lsn session_count) {
    for (int index = 0; index < stall_count; ++index) {
      run_fast_disk(time_between);
      run_sync(100ms, session_count - 1);
    }
  }

  // The bucket is refilled every 100 ms. Returns the number of syncs that found it empty.
  int run_token_bucket(Duration duration, int bucket_size, Lsn session_count) {
    int stall_count = 0;
    for (const TimePoint end_time = now + duration; now < end_time;) {
      const TimePoint refill_time = now + 100ms;
      for (int token_count = bucket_size; token_count > 0 && now < refill_time; --token_count) {
        run_sync(kFastSync);
      }
      if (now < refill_time) {
        ++stall_count;
        run_sync(refill_time - now, session_count - 1);
      }
    }
    return stall_count;
  }

  SyncPacer pacer;
  TimePoint now = TimePoint() + 1h;
  Lsn flush_lsn = kFirstLsn;
  Lsn insert_lsn = kFirstLsn;
  Duration total_delay{};
  Duration max_sync_duration{};
};

TEST_F(SyncPacerTest, AvoidsTheStallsOfATokenBucketWhoseSizeChanges) {
  for (const int bucket_size : {15, 150, 30}) {
    run_token_bucket(35s, bucket_size, 800);
    EXPECT_LE(run_token_bucket(55s, bucket_size, 800), 2) << bucket_size;
  }
}

TEST_F(SyncPacerTest, ProbesAnUnchangedLimitWithoutALongStall) {
  for (const int bucket_size : {15, 150, 30}) {
    run_token_bucket(35s, bucket_size, 800);
    max_sync_duration = {};
    run_token_bucket(300s, bucket_size, 800);
    EXPECT_LT(max_sync_duration / 1ms, 45) << bucket_size;
  }
}

TEST_F(SyncPacerTest, StopsPacingAfterTheLimitIsRemoved) {
  run_token_bucket(5s, 30, 800);
  run_fast_disk(30s);
  total_delay = {};
  run_stalls(10, 1s, 800);
  EXPECT_EQ(total_delay, 0s);
}

TEST_F(SyncPacerTest, DoesNotDelayFewSessionsOrTheirBulkLoad) {
  for (const Lsn session_count : {1, 4, 8}) {
    run_token_bucket(5s, 30, session_count);
  }
  EXPECT_EQ(total_delay, 0s);
}

TEST_F(SyncPacerTest, DoesNotDelayADiskThatStallsLessThanHalfOfTheTime) {
  for (const Lsn session_count : {1, 4, 16, 800}) {
    run_stalls(20, 110ms, session_count);
  }
  EXPECT_EQ(total_delay, 0s);
}

TEST_F(SyncPacerTest, DoesNotDelayAUniformlySlowDisk) {
  run_stalls(100, 0s, 800);
  run_fast_disk(1s);
  EXPECT_EQ(total_delay, 0s);
}

TEST_F(SyncPacerTest, DoesNotDelayAfterThreeStalls) {
  run_stalls(3, 5ms, 800);
  run_fast_disk(1s);
  EXPECT_EQ(total_delay, 0s);
}

TEST_F(SyncPacerTest, DelaysLessThanAShortSeriesOfStallsLasted) {
  run_stalls(5, 5ms, 800);
  run_fast_disk(60s);
  EXPECT_LE(total_delay, 200ms);
}

}  // namespace
}  // namespace walshift::wal
