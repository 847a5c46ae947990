#include "storage/key_filter.h"

#include <gtest/gtest.h>
#include <rocksdb/perf_context.h>

#include <random>
#include <thread>

#include "common/checksum.h"
#include "common/memory_budget.h"
#include "storage/bloom_filter.h"
#include "tests/unit/common/test_support.h"

namespace walshift::storage {
namespace {

constexpr Duration kTimeout = 120s;

std::string make_key(uint64_t number) { return fmt::format("t{:020}", number); }
uint64_t scatter_number(uint64_t number) { return compute_checksum(std::to_string(number)); }

TEST(BloomFilterTest, GrowsWithoutFalseNegatives) {
  constexpr uint64_t kHashCount = 100'000;
  BloomFilter filter(1024);
  for (uint64_t number = 0; number < kHashCount; ++number) {
    filter.add_hashes(std::array{scatter_number(number)});
  }
  size_t false_positive_count = 0;
  for (uint64_t number = 0; number < kHashCount; ++number) {
    ASSERT_TRUE(filter.may_contain(scatter_number(number)));
    false_positive_count += filter.may_contain(scatter_number(kHashCount + number)) ? 1 : 0;
  }
  EXPECT_LT(false_positive_count, kHashCount / 100);
  EXPECT_LT(filter.get_memory_size(), 8 * kHashCount);
}

class KeyFilterTest : public testing::Test {
 protected:
  KeyFilterTest() {
    set_memory_budget(size_t{16} << 20);
    store.emplace(StoreOptions{.directory = directory.get_path() / "store"});
    set_memory_budget(0);
  }

  void add_key(uint64_t number, MutationType type = MutationType::kPut,
               std::string_view value = "") {
    batch.add_mutation({type, ++lsn, make_key(number), value});
  }
  void write_batch() { store->write_batch(batch, lsn); }

  bool has_key(uint64_t number, const SnapshotPtr& snapshot = nullptr) {
    std::string value;
    return store->read_value(snapshot, make_key(number), value).has_value();
  }

  // Returns whether the read of an absent key stays out of RocksDB.
  bool is_filtered(uint64_t number) {
    add_key(0);  // RocksDB does not count the search of an empty memtable.
    write_batch();
    const uint64_t& search_count = rocksdb::get_perf_context()->get_from_memtable_count;
    const uint64_t initial_count = search_count;
    EXPECT_FALSE(has_key(number));
    return search_count == initial_count;
  }

  // Inserts get_number(0), get_number(1) and so on, until 100 in a row are filtered. Returns their
  // number.
  uint64_t insert_until_filtered(const std::function<uint64_t(uint64_t)>& get_number) {
    const TimePoint deadline = make_deadline(kTimeout);
    uint64_t index = 0;
    for (int filtered_count = 0; filtered_count < 100 && !HasFailure(); ++index) {
      EXPECT_LT(get_monotonic_time(), deadline);
      filtered_count = is_filtered(get_number(index)) ? filtered_count + 1 : 0;
      add_key(get_number(index));
    }
    write_batch();
    return index;
  }

  TemporaryDirectory directory;
  std::optional<Store> store;
  Batch batch;
  Lsn lsn = 0;
};

TEST_F(KeyFilterTest, FiltersRandomKeys) {
  constexpr uint64_t kInitialCount = 20'000;
  for (uint64_t index = 0; index < kInitialCount; ++index) {
    add_key(scatter_number(index));
  }
  write_batch();
  store->flush();
  const uint64_t count =
      insert_until_filtered([](uint64_t index) { return scatter_number(kInitialCount + index); });
  for (uint64_t index = 0; index < kInitialCount + count; ++index) {
    ASSERT_TRUE(has_key(scatter_number(index)));
  }
}

TEST_F(KeyFilterTest, FiltersAscendingKeysOfATableThatIsTooLargeToScan) {
  constexpr uint64_t kRangeCount = 200;
  constexpr uint64_t kInitialCount = 200 * kRangeCount;
  const auto get_number = [](uint64_t index) {
    return (index % kRangeCount + 1) << 32 | index / kRangeCount;
  };
  std::mt19937 random(1);
  std::string value(1000, '\0');
  for (uint64_t index = 0; index < kInitialCount; ++index) {
    std::ranges::generate(value, std::ref(random));
    add_key(get_number(index), MutationType::kPut, value);
  }
  write_batch();
  store->flush();
  const uint64_t count =
      insert_until_filtered([&](uint64_t index) { return get_number(kInitialCount + index); });
  for (uint64_t index = 0; index < kInitialCount + count; ++index) {
    ASSERT_TRUE(has_key(get_number(index)));
  }
}

TEST_F(KeyFilterTest, OlderSnapshotHasAKeyThatTheScanDidNotSee) {
  add_key(5);
  write_batch();
  const SnapshotPtr snapshot = store->create_snapshot();
  add_key(5, MutationType::kErase);
  insert_until_filtered(scatter_number);
  EXPECT_TRUE(is_filtered(5));
  EXPECT_TRUE(has_key(5, snapshot));
}

// The keys outgrow the capacity of the filters, which are therefore dropped and scanned again.
TEST_F(KeyFilterTest, ConcurrentReadersFindEveryWrittenKey) {
  constexpr uint64_t kBatchKeyCount = 200;
  std::atomic<uint64_t> written_count = 0;
  const std::jthread reader([&](const std::stop_token& stop) {
    for (std::mt19937_64 random(1); !stop.stop_requested() && !HasFailure();) {
      EXPECT_FALSE(has_key(random()));
      const uint64_t count = written_count;
      if (count == 0) {
        continue;
      }
      EXPECT_TRUE(has_key(scatter_number(random() % count)));
      EXPECT_TRUE(has_key(scatter_number(count - 1 - random() % kBatchKeyCount)));
      // A snapshot can include the batch that is being written.
      const uint64_t number = scatter_number(count + random() % kBatchKeyCount);
      const SnapshotPtr snapshot = store->create_snapshot();
      const bool is_found = has_key(number, snapshot);
      EXPECT_EQ(is_found,
                store->create_iterator(snapshot, make_prefix_range(make_key(number)))->is_valid());
    }
  });
  for (; written_count < 300'000; written_count += kBatchKeyCount) {
    for (uint64_t index = 0; index < kBatchKeyCount; ++index) {
      add_key(scatter_number(written_count + index));
    }
    write_batch();
  }
}

}  // namespace
}  // namespace walshift::storage
