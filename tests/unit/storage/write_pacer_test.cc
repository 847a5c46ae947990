#include "storage/write_pacer.h"

#include <gtest/gtest.h>
#include <rocksdb/db.h>
#include <rocksdb/rate_limiter.h>

#include <thread>

#include "tests/unit/common/test_support.h"
#include "tests/unit/storage/test_support.h"

namespace walshift::storage {
namespace {

class WritePacerTest : public testing::Test {
 protected:
  void request_bytes(int64_t size, rocksdb::Env::IOPriority priority = rocksdb::Env::IO_HIGH) {
    limiter->Request(size, priority, nullptr);
  }

  std::unique_ptr<rocksdb::DB> open_database_without_compactions() {
    rocksdb::Options options;
    options.create_if_missing = true;
    options.disable_auto_compactions = true;
    options.rate_limiter = limiter;
    rocksdb::DB* database = nullptr;
    WALSHIFT_CHECK(rocksdb::DB::Open(options, directory.get_path(), &database).ok());
    return std::unique_ptr<rocksdb::DB>(database);
  }

  const TemporaryDirectory directory;
  const std::shared_ptr<rocksdb::RateLimiter> limiter = WritePacer::make_rate_limiter();
  const int64_t min_rate = limiter->GetBytesPerSecond();
};

// RocksDB's own limiter could leave a request queued forever, with no thread to grant it.
TEST_F(WritePacerTest, GrantsAllConcurrentRequestsWhileTheRateChanges) {
  constexpr int kThreadCount = 8;
  constexpr int kRequestCount = 50;
  constexpr int64_t kRequestSize = 64 << 10;
  std::vector<std::jthread> threads(kThreadCount);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int index = 0; index < kRequestCount; ++index) {
        request_bytes(kRequestSize, index % 2 == 0 ? rocksdb::Env::IO_HIGH : rocksdb::Env::IO_LOW);
        limiter->SetBytesPerSecond(min_rate << (index % 9));
      }
    });
  }
  threads.clear();
  EXPECT_EQ(limiter->GetTotalBytesThrough(), kRequestSize * kThreadCount * kRequestCount);
}

TEST_F(WritePacerTest, IdleTimeAllowsOnlyOneBurst) {
  const TimePoint start_time = get_monotonic_time();
  request_bytes(min_rate / 10);
  request_bytes(1);
  EXPECT_GE(get_monotonic_time() - start_time, 80ms);
}

// The rate once depended on foreground writes, so it fell while RocksDB stalled them.
TEST_F(WritePacerTest, RateFollowsTheBacklogWithoutWrites) {
  const auto database = open_database_without_compactions();
  const WritePacer pacer(*database);
  for (int file_count = 0; file_count < 12; ++file_count) {
    EXPECT_EQ(limiter->GetBytesPerSecond(), min_rate);
    ASSERT_TRUE(database->Put({}, "key", "value").ok() && database->Flush({}).ok());
  }
  ASSERT_TRUE(wait_until([&] { return limiter->GetBytesPerSecond() >= 2 * min_rate; }));

  ASSERT_TRUE(database->CompactRange({}, nullptr, nullptr).ok());
  EXPECT_TRUE(wait_until([&] { return limiter->GetBytesPerSecond() == min_rate; }));
}

TEST_F(WritePacerTest, SmallWritesWaitOnlyAfterBulkWritesHaveTheirMinimumRate) {
  const auto database = open_database_without_compactions();
  WritePacer pacer(*database);
  // At the minimum rate, this size would take 1,000 s.
  const auto admit_write_at = [&](uint64_t file_count) {
    for (uint64_t count = pacer.get_backlog().level_0_file_count; count < file_count; ++count) {
      EXPECT_TRUE(database->Put({}, "key", "value").ok() && database->Flush({}).ok());
    }
    EXPECT_TRUE(wait_until([&] { return pacer.get_backlog().level_0_file_count == file_count; }));
    runtime::Task::get_current().set_statement_deadline(make_deadline(50ms));
    const SqlState state = capture_sql_state([&] { pacer.admit_small_write(size_t{1} << 30); });
    runtime::Task::get_current().clear_interrupts();
    return state;
  };
  EXPECT_EQ(admit_write_at(kLevel0FullFileCount), "00000");
  EXPECT_GE(pacer.get_throttle().get_pressure(), 1);
  EXPECT_EQ(admit_write_at(kLevel0DelayFileCount - 4), "57014");
}

TEST(RateControllerTest, NeverLowersTheRateWhileBehind) {
  RateController controller(1000);
  double rate = 0;
  // The backlog shrinks throughout.
  for (uint64_t size = 6'000'000; size > 200'000; size -= 100'000) {
    const double new_rate =
        controller.update_rate({.compaction_size = size, .cycle_size = 100'000}, 100ms, 0);
    ASSERT_GE(new_rate, rate);
    rate = new_rate;
  }
  EXPECT_EQ(rate, 256'000);
  EXPECT_EQ(controller.update_rate({}, 1s, 0), 128'000);
  EXPECT_EQ(controller.update_rate({}, 1min, 0), 1000);
}

TEST(RateControllerTest, SpreadsRoutineCompactionsOverAMinute) {
  RateController controller(1000);
  for (int check_count = 0; check_count < 100; ++check_count) {
    ASSERT_EQ(controller.update_rate({.compaction_size = 300'000, .cycle_size = 300'000}, 1s, 1),
              5000);
  }
}

TEST(RateControllerTest, FollowsAFastWriterBetweenTicks) {
  RateController controller(1000);
  EXPECT_EQ(controller.update_rate({.memtable_count = 1.5}, 1ms, 0.25), 4000);
}

TEST(BacklogTest, PressureIsFullBeforeRocksDbDelaysWrites) {
  EXPECT_EQ(Backlog({.memtable_count = 1.2, .level_0_file_count = 12}).get_pressure(), 0);
  EXPECT_GE(Backlog({.memtable_count = 2.8}).get_pressure(), 1);
  EXPECT_GE(Backlog({.level_0_file_count = kLevel0DelayFileCount - 2}).get_pressure(), 1);
  EXPECT_GE(Backlog({.compaction_size = 400, .cycle_size = 100}).get_pressure(), 1);
  EXPECT_GE(Backlog({.memtable_count = 3}).get_stall_pressure(), 1);
  EXPECT_EQ(Backlog({.memtable_count = 2.2, .compaction_size = 900}).get_stall_pressure(), 0);
}

TEST(BulkThrottleTest, RateFallsGraduallyFromTheRecentAverage) {
  BulkThrottle throttle(1);
  for (int second = 0; second < 100; ++second) {
    throttle.admit_write(1000);
    throttle.set_pressure(0, 1s);
  }
  const auto get_rate_at = [&](double pressure) {
    throttle.set_pressure(pressure, 0s);
    return throttle.get_rate();
  };
  EXPECT_NEAR(get_rate_at(0.1), 9000, 900);
  EXPECT_NEAR(get_rate_at(0.5), 1000, 100);
  EXPECT_NEAR(get_rate_at(0.8), 250, 25);
  EXPECT_EQ(get_rate_at(2), 1);
}

TEST(BulkThrottleTest, SmallWritePassesALargeOne) {
  BulkThrottle throttle(100'000);
  throttle.set_pressure(1, 0s);
  std::atomic<bool> is_admitted = false;
  const std::jthread large_writer([&] {
    throttle.admit_write(size_t{1} << 40);
    is_admitted = true;
  });
  const TimePoint start_time = get_monotonic_time();
  throttle.admit_write(5000);
  EXPECT_GE(get_monotonic_time() - start_time, 50ms);
  EXPECT_FALSE(is_admitted);
  throttle.set_pressure(0, 0s);
  EXPECT_TRUE(wait_until([&] { return is_admitted.load(); }));
}

TEST(BulkThrottleTest, WaitEndsAtTheStatementTimeout) {
  BulkThrottle throttle(1);
  throttle.set_pressure(1, 0s);
  runtime::Task::get_current().set_statement_deadline(make_deadline(20ms));
  EXPECT_THROW(throttle.admit_write(1'000'000), Error);
  runtime::Task::get_current().clear_interrupts();
}

}  // namespace
}  // namespace walshift::storage
