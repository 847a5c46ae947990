#include "storage/write_pacer.h"

#include <gtest/gtest.h>
#include <rocksdb/db.h>
#include <rocksdb/rate_limiter.h>

#include <thread>

#include "tests/unit/common/test_support.h"

namespace walshift::storage {
namespace {

class WritePacerTest : public testing::Test {
 protected:
  void request_bytes(int64_t size, rocksdb::Env::IOPriority priority = rocksdb::Env::IO_HIGH) {
    limiter->Request(size, priority, nullptr);
  }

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

TEST_F(WritePacerTest, RateFollowsTheBacklog) {
  const TemporaryDirectory directory;
  rocksdb::Options options;
  options.create_if_missing = true;
  options.disable_auto_compactions = true;
  options.rate_limiter = limiter;
  rocksdb::DB* opened_database = nullptr;
  ASSERT_TRUE(rocksdb::DB::Open(options, directory.get_path(), &opened_database).ok());
  const std::unique_ptr<rocksdb::DB> database(opened_database);
  WritePacer pacer(*database);
  for (int file_count = 0; file_count < 8; ++file_count) {
    EXPECT_EQ(limiter->GetBytesPerSecond(), min_rate);
    ASSERT_TRUE(database->Put({}, "key", "value").ok() && database->Flush({}).ok());
    pacer.record_write(options.write_buffer_size);
  }
  EXPECT_EQ(limiter->GetBytesPerSecond(), 2 * min_rate);

  ASSERT_TRUE(database->CompactRange({}, nullptr, nullptr).ok());
  std::this_thread::sleep_for(1s);
  pacer.record_write(options.write_buffer_size);
  EXPECT_EQ(limiter->GetBytesPerSecond(), min_rate);
}

}  // namespace
}  // namespace walshift::storage
