#include <gmock/gmock.h>
#include <rocksdb/perf_context.h>

#include <deque>
#include <future>
#include <random>
#include <set>

#include "common/crypto.h"
#include "runtime/event_loop.h"
#include "storage/batch.h"
#include "storage/chunk_source.h"
#include "storage/range_erasure.h"
#include "storage/rocksdb_adapter.h"
#include "tests/unit/common/test_support.h"
#include "tests/unit/storage/test_support.h"

namespace walshift::storage {
namespace {

using Keys = std::vector<std::string>;

class TombstoneTest : public testing::TestWithParam<Direction> {
 protected:
  bool is_forward() const { return GetParam() == Direction::kForward; }

  // A scan meets the keys in ascending `number`.
  std::string make_key(int number) const {
    return fmt::format("k{:07}", is_forward() ? number : 9'999'999 - number);
  }

  void write_keys(MutationType type, int first_number, int count = 1) {
    for (int number = first_number; number < first_number + count; ++number) {
      batch_.add_mutation({type, 1, make_key(number)});
    }
    store.write_batch(batch_, 1);
  }

  Keys scan_keys(const KeyRange& range, const SnapshotPtr& snapshot = nullptr) {
    Keys keys;
    for (auto iterator = store.create_iterator(snapshot, range, GetParam()); iterator->is_valid();
         iterator->advance()) {
      keys.emplace_back(iterator->get_key());
    }
    return keys;
  }

  // Returns the seeks and steps of RocksDB for a scan that must return `expected_keys`.
  uint64_t measure_scan(const Keys& expected_keys) {
    rocksdb::PerfContext& context = *rocksdb::get_perf_context();
    context.Reset();
    EXPECT_EQ(scan_keys(make_prefix_range("k")), expected_keys);
    return context.seek_on_memtable_count + context.internal_delete_skipped_count;
  }

  TemporaryDirectory directory;
  Store store{{.directory = directory.get_path() / "store"}};

 private:
  Batch batch_;
};

TEST_P(TombstoneTest, PollOfAQueueSkipsTheConsumedJobs) {
  constexpr int kJobCount = 20000;
  constexpr int kPriorityDistance = 1'000'000;
  const SnapshotPtr old_snapshot = store.create_snapshot();
  uint64_t total_cost = 0;
  for (int job_index = 0; job_index < kJobCount; ++job_index) {
    // There are three priorities, and some old jobs are retried.
    const int job_id = job_index % 997 == 0 ? job_index / 2 : job_index;
    const int number = job_id % 3 * kPriorityDistance + job_id;
    write_keys(MutationType::kPut, number);
    // Polls are rare enough that the range cache drops its page.
    if (job_index % 4 == 0) {
      total_cost += measure_scan({make_key(number)});
    }
    write_keys(MutationType::kErase, number);
  }
  const uint64_t mean_cost = total_cost / (kJobCount / 4);
  RecordProperty("mean_cost", static_cast<int>(mean_cost));
  EXPECT_LT(mean_cost, 200);
}

TEST_P(TombstoneTest, ThirdScanSkipsABulkDeletion) {
  write_keys(MutationType::kPut, 0, 10000);
  write_keys(MutationType::kErase, 0, 9999);
  measure_scan({make_key(9999)});
  measure_scan({make_key(9999)});
  EXPECT_LT(measure_scan({make_key(9999)}), 10);
}

TEST_P(TombstoneTest, ScansOfAnySnapshotMatchAModel) {
  constexpr int kKeyCount = 1500;
  std::mt19937 random(1);
  const auto draw_number = [&](int end) { return static_cast<int>(random() % end); };
  std::set<std::string> live_keys;
  std::deque<std::pair<SnapshotPtr, std::set<std::string>>> states;
  for (int step = 0; step < 4000; ++step) {
    const bool is_insert = draw_number(3) > 0;
    const int first_number = draw_number(kKeyCount);
    const int count = 1 + draw_number(is_insert ? 3 : 300);
    for (int number = first_number; number < first_number + count; ++number) {
      if (is_insert ? live_keys.insert(make_key(number)).second
                    : live_keys.erase(make_key(number)) > 0) {
        write_keys(is_insert ? MutationType::kPut : MutationType::kErase, number);
      }
    }
    states.emplace_front(store.create_snapshot(), live_keys);
    states.resize(std::min<size_t>(states.size(), 20));
    for (const int age : {0, draw_number(static_cast<int>(states.size()))}) {
      const auto& [snapshot, keys] = states[age];
      const auto [begin, end] =
          std::minmax({make_key(draw_number(kKeyCount)), make_key(draw_number(kKeyCount))});
      Keys expected(keys.lower_bound(begin), keys.lower_bound(end));
      if (!is_forward()) {
        std::ranges::reverse(expected);
      }
      ASSERT_EQ(scan_keys({begin, end}, snapshot), expected) << "step " << step;
    }
  }
}

// The snapshots keep compactions from removing the tombstones.
TEST_P(TombstoneTest, ScanReturnsTheKeysBetweenLongRunsOfTombstones) {
  // With its row, a tombstone is two skipped entries, so the runs end all around the limit.
  constexpr int kLimit = ChunkSource::kMaxSkippedCount / 2;
  Keys expected_keys;
  const auto add_keys = [&](int first_number, int count) {
    for (int number = first_number; number < first_number + count; ++number) {
      expected_keys.push_back(make_key(number));
    }
  };
  std::vector<std::pair<int, int>> runs;
  int key_count = 0;
  for (const int run_length : {kLimit - 1, kLimit, kLimit + 1, kLimit + 2, 2 * kLimit}) {
    runs.emplace_back(key_count, run_length);
    // Enough live keys precede the last run for the scan to continue with a Readahead.
    const int live_count = runs.size() == 4 ? 200'000 : 1;
    add_keys(key_count + run_length, live_count);
    key_count += run_length + live_count;
  }
  write_keys(MutationType::kPut, 0, key_count);
  const SnapshotPtr old_snapshot = store.create_snapshot();
  for (const auto& [first_number, count] : runs) {
    write_keys(MutationType::kErase, first_number, count);
  }
  runtime::EventLoop loop("test");
  std::promise<void> completion;
  loop.spawn([&] {
    // The later scans use the gaps of the earlier ones, and their bounds miss the range cache.
    for (const char* end : {"l", "m", "n"}) {
      EXPECT_TRUE(scan_keys({"k", end}) == expected_keys);
    }
    completion.set_value();
  });
  completion.get_future().wait();
  loop.stop();
}

TEST_P(TombstoneTest, ScanOfTombstonesEndsAtAnInterrupt) {
  write_keys(MutationType::kErase, 0, 3 * ChunkSource::kMaxSkippedCount);
  runtime::Task::get_current().set_statement_deadline(get_monotonic_time());
  EXPECT_EQ(capture_sql_state([&] { scan_keys(make_prefix_range("k")); }), "57014");
  runtime::Task::get_current().clear_interrupts();
}

TEST(TombstoneCollectorTest, PurgedRowsLeaveTheFilesWithoutFurtherWrites) {
  constexpr int kRowCount = 100'000;
  const TemporaryDirectory directory;
  Store store({.directory = directory.get_path()});
  for (const MutationType type : {MutationType::kPut, MutationType::kErase}) {
    Batch batch;
    for (int number = 0; number < kRowCount; ++number) {
      batch.add_mutation({type, 1, fmt::format("k{:07}", number)});
    }
    store.write_batch(batch, 1);
    store.flush();
  }
  EXPECT_TRUE(wait_until([&] { return store.estimate_size(make_prefix_range("k")) < 1000; }));
}

// Each table is too small for the RangeReclaimer, and no later one overlaps it.
TEST(TombstoneCollectorTest, SmallErasedRangesDoNotAccumulate) {
  const TemporaryDirectory directory;
  Store store({.directory = directory.get_path(), .scale_divisor = 64, .scales_rates = false});
  const auto write_table = [&](char table, int number) {
    Batch batch;
    for (int row = 0; row < 1000; ++row) {
      batch.add_mutation({MutationType::kPut, 1, fmt::format("{}{:03}.{:03}", table, number, row),
                          generate_random_bytes(200)});
    }
    store.write_batch(batch, 1);
    store.flush();
  };
  constexpr int kTableCount = 200;
  for (int number = 0; number < kTableCount; ++number) {
    write_table('a', number);
  }
  const KeyRange range = make_prefix_range("a");
  const uint64_t size = store.estimate_size(range);
  Batch batch;
  for (int number = 0; number < kTableCount; ++number) {
    batch.erase_range(make_prefix_range(fmt::format("a{:03}", number)));
  }
  store.write_batch(batch, 1);
  // Only level 0 gets further writes.
  EXPECT_TRUE(wait_until([&] {
    Batch update;
    update.add_mutation({MutationType::kPut, 1, "A"});
    update.add_mutation({MutationType::kPut, 1, "b"});
    store.write_batch(update, 1);
    store.flush();
    return store.estimate_size(range) < size / 10;
  }));
}

INSTANTIATE_TEST_SUITE_P(BothDirections, TombstoneTest,
                         testing::Values(Direction::kForward, Direction::kBackward));

TEST(RangeErasureTest, OnlyALargeRangeNeedsARangeTombstone) {
  const TemporaryDirectory directory;
  rocksdb::DB* database = nullptr;
  ASSERT_TRUE(rocksdb::DB::Open(make_rocksdb_options({}), directory.get_path(), &database).ok());
  const std::unique_ptr<rocksdb::DB> owner(database);
  for (int number = 0; number < 1000; ++number) {
    ASSERT_TRUE(database->Put({}, fmt::format("{}{}", number < 2 ? 'a' : 'b', number), "").ok());
  }
  Batch batch;
  batch.erase_range(make_prefix_range("a"));
  batch.erase_range(make_prefix_range("b"));
  batch.add_mutation({MutationType::kPut, 1, "a2"});
  expand_small_erased_ranges(*database, batch);
  Keys erased_keys;
  for (const Mutation& mutation : batch.get_mutations().subspan(1)) {
    EXPECT_EQ(mutation.type, MutationType::kErase);
    erased_keys.emplace_back(mutation.key);
  }
  EXPECT_THAT(erased_keys, testing::ElementsAre("a0", "a1", "a2"));
  EXPECT_THAT(batch.get_erased_ranges(), testing::ElementsAre(testing::FieldsAre("b", "c")));
}

}  // namespace
}  // namespace walshift::storage
