#include "storage/file_unlinking.h"

#include <gtest/gtest.h>
#include <rocksdb/rate_limiter.h>

#include <array>
#include <random>

#include "common/crypto.h"
#include "storage/range_reclaimer.h"
#include "storage/rocksdb_adapter.h"
#include "storage/write_pacer.h"
#include "tests/unit/common/test_support.h"
#include "tests/unit/storage/test_support.h"

namespace walshift::storage {
namespace {

constexpr int kRowCount = 20'000;
constexpr size_t kRowSize = 100;

void append_suffix(std::string_view value, std::string_view patch, std::string& output) {
  output.append(value).append(patch);
}

std::string make_key(char table, int number) { return fmt::format("{}{:06}", table, number); }

// Places the rows, patches and tombstones of the tables "a", "b" and "c" in chosen levels.
class FileUnlinkingTest : public testing::Test {
 protected:
  static constexpr int kBottomLevel = 6;

  FileUnlinkingTest() {
    rocksdb::Options options =
        make_rocksdb_options({.apply_patch = append_suffix, .scale_divisor = 1024});
    options.disable_auto_compactions = true;
    options.write_buffer_size = size_t{32} << 20;
    options.level_compaction_dynamic_level_bytes = false;
    options.rate_limiter = WritePacer::make_rate_limiter(int64_t{1} << 30);
    rocksdb::DB* opened_database = nullptr;
    throw_on_failure(rocksdb::DB::Open(options, directory.get_path(), &opened_database), "open");
    database.reset(opened_database);
    write_tables(/*is_patch=*/false);
    compact_level(0, kBottomLevel);
  }

  void write_tables(bool is_patch) {
    rocksdb::WriteBatch batch;
    std::string value;
    for (const char table : {'a', 'b', 'c'}) {
      for (int number = 0; number < kRowCount; number += is_patch ? 7 : 1) {
        encode_versioned_value({1, generate_random_bytes(kRowSize)}, value);
        const std::string key = make_key(table, number);
        throw_on_failure(is_patch ? batch.Merge(key, value) : batch.Put(key, value), "write");
      }
    }
    throw_on_failure(database->Write({}, &batch), "write");
  }

  void compact_level(int level, int output_level, uint64_t file_size = 64 << 10) {
    throw_on_failure(database->Flush({}), "flush");
    rocksdb::ColumnFamilyMetaData metadata;
    database->GetColumnFamilyMetaData(&metadata);
    std::vector<std::string> names;
    for (const rocksdb::SstFileMetaData& file : metadata.levels[level].files) {
      names.push_back(file.name);
    }
    rocksdb::CompactionOptions options;
    options.output_file_size_limit = file_size;
    throw_on_failure(database->CompactFiles(options, names, output_level), "compact");
  }

  // Returns the state before the erasure.
  Sequence erase_table() {
    const Sequence previous_sequence = database->GetLatestSequenceNumber();
    throw_on_failure(database->DeleteRange({}, database->DefaultColumnFamily(), "b", "c"), "write");
    return previous_sequence;
  }

  // The snapshot keeps the patches, so the compaction divides the tombstone among their files.
  Sequence erase_table_under_snapshot(uint64_t file_size) {
    const rocksdb::ManagedSnapshot snapshot(database.get());
    const Sequence previous_sequence = erase_table();
    compact_level(0, kBottomLevel - 1, file_size);
    return previous_sequence;
  }

  uint64_t measure_table() {
    uint64_t size = 0;
    throw_on_failure(estimate_stored_size(*database, range, size), "measure");
    return size;
  }

  void expect_only_the_other_tables() {
    std::string value;
    for (int number = 0; number < kRowCount; ++number) {
      ASSERT_FALSE(read_stored_value(*database, nullptr, make_key('b', number), value)) << number;
      for (const char table : {'a', 'c'}) {
        ASSERT_TRUE(read_stored_value(*database, nullptr, make_key(table, number), value));
        ASSERT_EQ(decode_versioned_value(value).bytes.size(), kRowSize * (number % 7 == 0 ? 2 : 1));
      }
    }
  }

  const TemporaryDirectory directory;
  const KeyRange range = make_prefix_range("b");
  // Leaves the files at the ends of the table, as if other tables shared them.
  const KeyRange inner_range{make_key('b', 100), make_key('b', kRowCount - 100)};
  std::unique_ptr<rocksdb::DB> database;
};

TEST_F(FileUnlinkingTest, CompactionAcceptsPatchesWhoseRowsAreGone) {
  write_tables(/*is_patch=*/true);
  compact_level(0, kBottomLevel - 1);
  ASSERT_TRUE(unlink_erased_files(*database, inner_range, erase_table()).ok());
  EXPECT_LT(measure_table(), kRowCount * kRowSize / 5);
  compact_level(kBottomLevel - 1, kBottomLevel);  // Without the tombstone.
  expect_only_the_other_tables();
}

TEST_F(FileUnlinkingTest, FreesFilesBelowADividedTombstone) {
  write_tables(/*is_patch=*/true);
  const Sequence previous_sequence = erase_table_under_snapshot(/*file_size=*/64 << 10);
  const uint64_t size = measure_table();
  ASSERT_TRUE(unlink_erased_files(*database, range, previous_sequence).ok());
  EXPECT_LT(measure_table(), size / 2);
  expect_only_the_other_tables();
  compact_level(kBottomLevel - 1, kBottomLevel);
  EXPECT_LT(measure_table(), 5000);
  expect_only_the_other_tables();
}

TEST_F(FileUnlinkingTest, KeepsEachPieceOfADividedTombstone) {
  write_tables(/*is_patch=*/true);
  const Sequence previous_sequence = erase_table_under_snapshot(/*file_size=*/1);
  ASSERT_TRUE(unlink_erased_files(*database, inner_range, previous_sequence).ok());
  expect_only_the_other_tables();
}

// A cancelled compaction frees nothing, so only unlinking can shrink the table here.
TEST_F(FileUnlinkingTest, ReopenedReclaimerUnlinksOnlyErasedRanges) {
  write_tables(/*is_patch=*/true);
  const uint64_t table_size = measure_table();
  WritePacer pacer(*database, nullptr);
  rocksdb::WriteBatch batch;
  throw_on_failure(batch.DeleteRange(range.begin, range.end), "write");
  RangeReclaimer(*database, pacer, 1024)
      .save_ranges(std::array{range}, database->GetLatestSequenceNumber(),
                   std::array{make_prefix_range("a")}, batch);
  throw_on_failure(database->Write({}, &batch), "write");
  database->DisableManualCompaction();
  {
    const RangeReclaimer reclaimer(*database, pacer, 1024);
    EXPECT_TRUE(wait_until([&] { return measure_table() < table_size / 3; }));
  }
  expect_only_the_other_tables();
}

TEST(ErasedTableTest, FreesItsSpaceAndLeavesOtherTablesIntact) {
  const TemporaryDirectory directory;
  Store store({.directory = directory.get_path(),
               .apply_patch = append_suffix,
               .has_version_4 = [](Lsn) { return true; },
               .scale_divisor = 64});
  std::mt19937 random(1);
  std::vector<size_t> row_sizes(kRowCount, 1000);
  Batch batch;
  Lsn lsn = 0;
  for (int number = 0; number < kRowCount; ++number) {
    const int patched_number = static_cast<int>(random() % (number + 1));
    ++row_sizes[patched_number];
    for (const char table : {'a', 'b'}) {
      batch.add_mutation({MutationType::kPut, ++lsn, make_key(table, number),
                          generate_random_bytes(table == 'a' ? 1 : 1000)});
      batch.add_mutation({MutationType::kPatch, lsn, make_key(table, patched_number), "x"});
    }
    if (number % 100 == 99) {
      store.write_batch(batch, lsn);
    }
  }
  batch.erase_range(make_prefix_range("b"));
  store.write_batch(batch, ++lsn);
  EXPECT_TRUE(wait_until([&] { return store.estimate_size(make_prefix_range("b")) < 300'000; }));
  int row_count = 0;
  for (auto row = store.create_iterator(nullptr, make_prefix_range("a")); row->is_valid();
       row->advance()) {
    ASSERT_EQ(row->get_value().bytes.size(), row_sizes.at(row_count++) - 999);
  }
  EXPECT_EQ(row_count, kRowCount);
}

}  // namespace
}  // namespace walshift::storage
