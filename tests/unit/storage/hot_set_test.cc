#include "storage/hot_set.h"

#include <gmock/gmock.h>
#include <rocksdb/perf_context.h>

#include <random>
#include <set>

#include "tests/unit/common/test_support.h"

namespace walshift::storage {
namespace {

constexpr int kRowCount = 4000;
constexpr int kHotRowInterval = 100;

std::string make_key(int index) { return fmt::format("k{:06}", index); }

void append_suffix(std::string_view value, std::string_view patch, std::string& output) {
  output.append(value).append(patch);
}

// Returns the number of blocks that `function` reads from table files.
uint64_t count_block_reads(const std::function<void()>& function) {
  rocksdb::SetPerfLevel(rocksdb::kEnableCount);
  rocksdb::get_perf_context()->Reset();
  function();
  return rocksdb::get_perf_context()->block_read_count;
}

void write_rows(Store& store, MutationType type, std::string_view value, int interval = 1) {
  const Lsn lsn = store.get_applied_lsn() + 1;
  Batch batch;
  for (int index = 0; index < kRowCount; index += interval) {
    batch.add_mutation({type, lsn, make_key(index), value});
  }
  store.write_batch(batch, lsn);
  store.flush();
}

class HotSetTest : public testing::Test {
 protected:
  HotSetTest() {
    write_rows(primary, MutationType::kPut, row);
    write_rows(standby, MutationType::kPut, row);
  }

  // Returns the number of entries in one pass.
  size_t transfer_pass() {
    size_t entry_count = 0;
    for (bool ends_pass = false; !ends_pass;) {
      std::string summary;
      ends_pass = primary.get_hot_set().append_summary(cursor, 64, summary);
      standby.get_hot_set().load_summary(summary, [&] { ++entry_count; });
    }
    return entry_count;
  }

  // Both return the number of block reads.
  uint64_t read_hot_rows(const Store& store) const {
    return count_block_reads([&] {
      std::string value;
      for (int index = 0; index < kRowCount; index += kHotRowInterval) {
        ASSERT_TRUE(store.read_value(nullptr, make_key(index), value));
        EXPECT_EQ(value, row);
      }
    });
  }

  static uint64_t scan_rows(const Store& store, int index, Direction direction) {
    return count_block_reads([&] {
      const auto iterator =
          store.create_iterator(nullptr, {make_key(index), make_key(index + 10)}, direction);
      int row_count = 0;
      for (; iterator->is_valid(); iterator->advance()) {
        ++row_count;
      }
      EXPECT_EQ(row_count, 10);
    });
  }

  std::string row = std::string(200, 'x');
  TemporaryDirectory directory;
  Store primary{{.directory = directory.get_path() / "primary", .apply_patch = append_suffix}};
  Store standby{{.directory = directory.get_path() / "standby", .apply_patch = append_suffix}};
  HotSet::Cursor cursor;
};

TEST_F(HotSetTest, StandbyWithoutSummaryReadsABlockPerRow) {
  // The first row shares a block with the applied LSN, which Store::flush has read.
  EXPECT_GE(read_hot_rows(standby), kRowCount / kHotRowInterval - 1);
}

TEST_F(HotSetTest, LoadedRowsStayCurrentAndCachedThroughCompactions) {
  read_hot_rows(primary);
  EXPECT_EQ(transfer_pass(), kRowCount / kHotRowInterval);
  while (standby.get_compaction_count() < 2) {
    write_rows(standby, MutationType::kPatch, "y");
    row += 'y';
  }
  EXPECT_EQ(read_hot_rows(standby), 0);
}

TEST_F(HotSetTest, PassListsOnlyNewEntries) {
  read_hot_rows(primary);
  scan_rows(primary, 0, Direction::kForward);
  scan_rows(primary, 0, Direction::kForward);
  transfer_pass();
  read_hot_rows(primary);
  EXPECT_EQ(transfer_pass(), 0);
}

TEST_F(HotSetTest, LoadsScansInBothDirections) {
  scan_rows(primary, 1000, Direction::kForward);
  scan_rows(primary, 2000, Direction::kBackward);
  transfer_pass();
  EXPECT_EQ(scan_rows(standby, 1000, Direction::kForward), 0);
  EXPECT_EQ(scan_rows(standby, 2000, Direction::kBackward), 0);
  EXPECT_GT(scan_rows(standby, 3000, Direction::kForward), 0);
}

TEST_F(HotSetTest, ListsCachedRangesWhoseMissesWereOverwritten) {
  const auto scan_hot_ranges = [](const Store& store) {
    uint64_t read_count = 0;
    for (int index = 0; index < kRowCount; index += 20) {
      read_count += scan_rows(store, index, Direction::kForward);
    }
    return read_count;
  };
  scan_hot_ranges(primary);
  scan_hot_ranges(primary);
  for (int count = 0; count < 10'000; ++count) {
    primary.get_hot_set().record_scan({make_key(0), make_key(10)}, Direction::kBackward);
  }
  EXPECT_LT(transfer_pass(), 10'000);
  EXPECT_EQ(scan_hot_ranges(standby), 0);
}

TEST_F(HotSetTest, ErasedRowsStayAbsent) {
  read_hot_rows(primary);
  scan_rows(primary, 0, Direction::kForward);
  Batch batch;
  batch.erase_range(make_prefix_range("k"));
  standby.write_batch(batch, 2);
  transfer_pass();
  std::string value;
  EXPECT_FALSE(standby.read_value(nullptr, make_key(0), value));
}

TEST_F(HotSetTest, RandomSummariesAreLoadedOrRejected) {
  std::mt19937 generator(1);
  for (int count = 0; count < 5000; ++count) {
    std::string summary(generator() % 12, '\0');
    std::ranges::generate(summary, [&] { return "\0\1\2\3\4k\xFF"[generator() % 7]; });
    try {
      standby.get_hot_set().load_summary(summary, [] {});
    } catch (const Error& error) {
      EXPECT_EQ(error.get_state(), sql_state::kProtocolViolation);
    }
  }
  read_hot_rows(standby);
}

TEST(ValueCacheTest, VisitsExactlyTheCachedKeysAfterEvictions) {
  constexpr int kKeyCount = 20'000;
  const auto budget = std::make_shared<CacheBudget>(size_t{2} << 20);
  budget->set_reserved_size(budget->get_capacity() - (size_t{512} << 10));
  ValueCache cache(budget);
  for (int index = 0; index < kKeyCount; ++index) {
    cache.insert_value(make_key(index), 0, std::string(index * 37 % 900, 'x'), 0);
  }
  std::set<std::string> visited_keys;
  ValueCache::Cursor cursor;
  while (!cache.visit_new_keys(cursor, [&](std::string_view key) { visited_keys.emplace(key); })) {
  }
  EXPECT_GT(visited_keys.size(), 500);
  budget->set_reserved_size(0);  // Otherwise a read that saves one entry can evict others.
  std::string value;
  for (int index = 0; index < kKeyCount; ++index) {
    ASSERT_EQ(visited_keys.contains(make_key(index)),
              cache.find_value(make_key(index), kNewestState, value));
  }
}

}  // namespace
}  // namespace walshift::storage
