#include <gtest/gtest.h>

#include <map>
#include <random>

#include "common/corruption.h"
#include "storage/batch.h"
#include "storage/parity_code.h"
#include "storage/parity_file.h"
#include "storage/verification.h"
#include "tests/unit/common/test_support.h"
#include "tests/unit/storage/test_support.h"

namespace walshift::storage {
namespace {

namespace fs = std::filesystem;
using Model = std::map<std::string, std::string>;

class BlockRepairTest : public testing::TestWithParam<int> {
 protected:
  BlockRepairTest() {
    clear_checksum_failure();
    reopen_store();
  }

  // Also empties the caches.
  void reopen_store(const std::function<void()>& while_closed = [] {}) {
    store.reset();
    while_closed();
    store.emplace(
        StoreOptions{.directory = store_directory,
                     .apply_patch = [](std::string_view value, std::string_view patch,
                                       std::string& output) { output.append(value).append(patch); },
                     .min_applied_lsn = lsn,
                     .has_version_4 = [this](Lsn) { return has_version_4; },
                     .scale_divisor = 64,
                     .scales_rates = false});
  }

  void write_table_file(size_t mutation_count) {
    Batch batch;
    ++lsn;
    for (size_t index = 0; index < mutation_count; ++index) {
      const std::string key = fmt::format("k{:05}", random() % 6000);
      std::string value(1 + random() % 400, '\0');
      std::ranges::generate(value, [&] { return static_cast<char>(random()); });
      if (const size_t choice = random() % 8; choice == 0) {
        batch.add_mutation({MutationType::kErase, lsn, key});
        model.erase(key);
      } else if (choice < 4 && model.contains(key)) {
        batch.add_mutation({MutationType::kPatch, lsn, key, value});
        model[key] += value;
      } else {
        batch.add_mutation({MutationType::kPut, lsn, key, value});
        model[key] = value;
      }
    }
    store->write_batch(batch, lsn);
    store->flush();
  }

  static void flip_bit(const Path& path, uint64_t offset) {
    File file(path, File::Mode::kReadWrite);
    char byte = 0;
    ASSERT_EQ(file.read_at(offset, &byte, 1), 1);
    byte ^= 1;
    file.write_at(offset, {&byte, 1});
  }

  // A link keeps a compaction from deleting the file meanwhile.
  void damage_table_file(const Path& path) {
    const Path link_path = directory.get_path() / "link";
    std::error_code error;
    if (fs::create_hard_link(path, link_path, error); error) {
      return;
    }
    // More damage in the same file could exceed the parity.
    repair_table_file(path);
    const uint64_t size = fs::file_size(link_path);
    const uint64_t offset = std::array{random() % size, uint64_t{0}, size - 1}[random() % 3];
    const uint64_t start = offset / kSectorSize * kSectorSize;
    if (random() % 2 == 0 && offset != size - 1) {
      flip_bit(link_path, offset);
    } else {
      const uint64_t length = std::min(size - start, (1 + random() % 48) * kSectorSize);
      File(link_path, File::Mode::kReadWrite)
          .write_at(start, std::string(length, static_cast<char>(random() % 2 * 0xA5)));
    }
    fs::remove(link_path);
  }

  void check_scan(const Model& expected, Direction direction,
                  const SnapshotPtr& snapshot = nullptr) {
    Model rows;
    for (const auto iterator = store->create_iterator(snapshot, make_prefix_range("k"), direction);
         iterator->is_valid(); iterator->advance()) {
      ASSERT_TRUE(rows.emplace(iterator->get_key(), iterator->get_value().bytes).second);
    }
    ASSERT_TRUE(rows == expected) << rows.size() << " rows instead of " << expected.size();
  }

  void check_point_reads() {
    std::string value;
    for (int number = 0; number < 6000; ++number) {
      const std::string key = fmt::format("k{:05}", number);
      ASSERT_EQ(store->read_value(nullptr, key, value).has_value(), model.contains(key)) << key;
      ASSERT_TRUE(!model.contains(key) || value == model[key]) << key;
    }
  }

  size_t count_files(std::string_view extension) const {
    return std::ranges::count_if(fs::directory_iterator(store_directory), [&](const auto& entry) {
      return entry.path().extension() == extension;
    });
  }

  const TemporaryDirectory directory;
  const Path store_directory = directory.get_path() / "store";
  std::mt19937_64 random{1};
  bool has_version_4 = true;
  Lsn lsn = kInvalidLsn;
  Model model;
  std::optional<Store> store;
};

TEST_P(BlockRepairTest, ReadsMatchTheModelDespiteRandomDamage) {
  random.seed(GetParam());
  const uint64_t initial_count = get_repaired_sector_count();
  for (int round = 0; round < 12; ++round) {
    SCOPED_TRACE(round);
    write_table_file(1500);
    const std::vector<Path> paths = store->list_table_files();
    const auto damage_files = [&] {
      std::ranges::for_each(paths, [&](const Path& path) { damage_table_file(path); });
    };
    if (random() % 2 == 0) {
      reopen_store(damage_files);
    } else {
      reopen_store();
      damage_files();
    }
    if (const size_t choice = random() % 4; choice == 0) {
      check_point_reads();
    } else if (choice == 1) {
      const SnapshotPtr snapshot = store->create_snapshot();
      const Model old_model = model;
      write_table_file(300);
      check_scan(old_model, Direction::kForward, snapshot);
    } else {
      check_scan(model, choice == 2 ? Direction::kForward : Direction::kBackward);
    }
  }
  EXPECT_GT(get_repaired_sector_count(), initial_count);
  EXPECT_FALSE(has_checksum_failure());
}

INSTANTIATE_TEST_SUITE_P(Seeds, BlockRepairTest, testing::Range(1, 5));

TEST_F(BlockRepairTest, CompactionRepairsItsInputAndRemovesItsParity) {
  write_table_file(3000);
  write_table_file(3000);
  const Path path = store->list_table_files().front();
  flip_bit(path, fs::file_size(path) / 2);
  const uint64_t initial_count = get_repaired_sector_count();
  // The keys overlap those of the damaged file, and their writes read nothing.
  ASSERT_TRUE(wait_until([&] {
    Batch batch;
    batch.add_mutation({MutationType::kErase, ++lsn, "z"});
    store->write_batch(batch, lsn);
    store->flush();
    std::this_thread::sleep_for(50ms);
    return !fs::exists(path);
  }));
  EXPECT_EQ(get_repaired_sector_count(), initial_count + 1);
  check_scan(model, Direction::kForward);
  store.reset();
  EXPECT_EQ(count_files(".parity"), count_files(".sst"));
}

TEST_F(BlockRepairTest, NoDamagedByteOfTheFooterOrPropertiesCausesAnError) {
  write_table_file(100);
  write_table_file(100);
  for (uint64_t distance = 1; distance <= 1000; distance += distance < 56 ? 1 : 41) {
    SCOPED_TRACE(distance);
    const Path path = store->list_table_files().front();
    reopen_store([&] { flip_bit(path, fs::file_size(path) - distance); });
    check_scan(model, Direction::kForward);
    repair_table_file(path);  // RocksDB ignores the padding.
  }
}

TEST_F(BlockRepairTest, TruncationOfAnOpenFileIsReported) {
  write_table_file(6000);
  write_table_file(1);
  reopen_store();
  const Path path = std::ranges::max(store->list_table_files(), {},
                                     [](const Path& file) { return fs::file_size(file); });
  fs::remove(get_parity_path(path));
  // The index, which is at the end of the file, stays in the cache.
  for (int number = 0; number < 6000; number += 500) {
    std::string value;
    store->read_value(nullptr, fmt::format("k{:05}", number), value);
  }
  fs::resize_file(path, fs::file_size(path) / 2 + 1);
  EXPECT_EQ(capture_sql_state([&] { check_scan(model, Direction::kForward); }), "XX001");
  clear_checksum_failure();
}

TEST_F(BlockRepairTest, DamageBeyondTheParityIsReported) {
  write_table_file(4000);
  write_table_file(1);
  const Path path = std::ranges::max(store->list_table_files(), {},
                                     [](const Path& file) { return fs::file_size(file); });
  reopen_store();
  for (uint64_t row_index = 1; row_index <= 4; ++row_index) {
    flip_bit(path, row_index * kStripeRowSize);
  }
  EXPECT_EQ(capture_sql_state([&] { check_scan(model, Direction::kForward); }), "XX001");
  EXPECT_TRUE(has_checksum_failure());
  clear_checksum_failure();
}

TEST_F(BlockRepairTest, ExportHasParityAndItsVerificationRepairsTheStore) {
  write_table_file(3000);
  write_table_file(3000);
  store->export_checkpoint(directory.get_path() / "export");
  const Path path = directory.get_path() / "export" / store->list_table_files().front().filename();
  const std::string original = read_file(path);
  flip_bit(path, original.size() / 2);
  verify_store_file(path);
  EXPECT_TRUE(read_file(path) == original);
}

TEST_F(BlockRepairTest, ParityWaitsForVersion4AndCanBeWrittenLater) {
  has_version_4 = false;
  write_table_file(3000);
  write_table_file(3000);
  EXPECT_EQ(count_files(".parity"), 0);
  const Path path = store->list_table_files().front();
  EXPECT_FALSE(verify_parity_file(path));
  write_parity_file(path);
  EXPECT_TRUE(verify_parity_file(path));
  flip_bit(get_parity_path(path), fs::file_size(get_parity_path(path)) - 1);
  EXPECT_FALSE(verify_parity_file(path));
  reopen_store([&] {
    fs::copy(get_parity_path(path), store_directory / "999999.sst.parity");
    fs::copy(get_parity_path(path), get_parity_path(path) += "7");
  });
  EXPECT_EQ(count_files(".parity") + count_files(".parity7"), 1);
}

}  // namespace
}  // namespace walshift::storage
