#include "storage/store.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <map>
#include <random>
#include <thread>

#include "common/corruption.h"
#include "common/crypto.h"
#include "common/memory_budget.h"
#include "runtime/event_loop.h"
#include "storage/batch.h"
#include "storage/temporary_store.h"
#include "tests/unit/common/test_support.h"
#include "tests/unit/storage/test_support.h"

namespace walshift::storage {
namespace {

using testing::ElementsAre;

void append_suffix(std::string_view value, std::string_view patch, std::string& output) {
  output.append(value).append(patch);
}

class StoreTest : public testing::Test {
 protected:
  StoreTest() { reopen_store(); }

  void reopen_store(const std::string& name = "store") {
    store.reset();
    store.emplace(
        StoreOptions{.directory = directory.get_path() / name, .apply_patch = append_suffix});
  }

  void evict_page_cache() { storage::evict_page_cache(directory.get_path() / "store"); }

  void write_key(MutationType type, std::string_view key, std::string_view value = "") {
    batch.add_mutation({type, ++lsn, key, value});
    store->write_batch(batch, lsn);
  }

  std::optional<std::string> read_key(std::string_view key, const SnapshotPtr& snapshot = nullptr) {
    std::string value;
    return store->read_value(snapshot, key, value) ? std::optional(value) : std::nullopt;
  }

  std::vector<std::string> scan_values(KeyRange range, Direction direction = Direction::kForward) {
    std::vector<std::string> values;
    for (auto iterator = store->create_iterator(nullptr, range, direction); iterator->is_valid();
         iterator->advance()) {
      values.emplace_back(iterator->get_value().bytes);
    }
    return values;
  }

  TemporaryDirectory directory;
  std::optional<Store> store;
  Batch batch;
  Lsn lsn = 0;
};

TEST(PrefixEndTest, CarriesPastMaximumBytes) {
  EXPECT_EQ(get_prefix_end("ab"), "ac");
  EXPECT_EQ(get_prefix_end("a\xFF\xFF"), "b");
}

TEST_F(StoreTest, FoldsTheMutationsOfOneKeyInOrder) {
  for (const Mutation& mutation :
       std::initializer_list<Mutation>{{MutationType::kPut, 1, "b", "1"},
                                       {MutationType::kPut, 1, "a", "x"},
                                       {MutationType::kErase, 1, "b"},
                                       {MutationType::kPut, 1, "b", "2"},
                                       {MutationType::kPatch, 2, "b", "3"},
                                       {MutationType::kErase, 3, "a"}}) {
    batch.add_mutation(mutation);
  }
  store->write_batch(batch, 3);
  std::string value;
  EXPECT_EQ(store->read_value(nullptr, "b", value), 2);
  EXPECT_EQ(value, "23");
  EXPECT_EQ(read_key("a"), std::nullopt);
}

TEST_F(StoreTest, SnapshotIsUnaffectedByPatchesAndRangeErasure) {
  write_key(MutationType::kPut, "key", "x");
  const SnapshotPtr snapshot = store->create_snapshot();
  for (size_t size = 2; size < 40; ++size) {
    write_key(MutationType::kPatch, "key", "x");
    EXPECT_EQ(read_key("key", store->create_snapshot()), std::string(size, 'x'));
    if (size > 20) {
      EXPECT_EQ(read_key("key"), std::string(size, 'x'));
    }
  }
  batch.erase_range(make_prefix_range("k"));
  write_key(MutationType::kPatch, "key", "x");
  store->flush();
  EXPECT_EQ(read_key("key"), std::nullopt);
  EXPECT_EQ(read_key("key", snapshot), "x");
}

TEST_F(StoreTest, FlushCombinesPatchesBetweenSnapshots) {
  write_key(MutationType::kPut, "key", "a");
  store->flush();
  write_key(MutationType::kPatch, "key", "b");
  write_key(MutationType::kPatch, "key", "c");
  const SnapshotPtr snapshot = store->create_snapshot();
  write_key(MutationType::kPatch, "key", "d");
  write_key(MutationType::kPatch, "key", "e");
  store->flush();
  EXPECT_EQ(read_key("key", snapshot), "abc");
  std::string value;
  EXPECT_EQ(store->read_value(nullptr, "key", value), lsn);
  EXPECT_EQ(value, "abcde");
}

TEST_F(StoreTest, ScansWithinBounds) {
  for (const char* key : {"a", "b", "c", "d"}) {
    write_key(MutationType::kPut, key, key);
  }
  EXPECT_THAT(scan_values({"b", "d"}), ElementsAre("b", "c"));
  EXPECT_THAT(scan_values({"b", "d"}, Direction::kBackward), ElementsAre("c", "b"));
  EXPECT_THAT(scan_values({"d", "b"}), ElementsAre());
}

TEST_F(StoreTest, ReadsThroughCacheMisses) {
  constexpr int kKeyCount = 20000;
  const auto make_key = [](int index) { return fmt::format("k{:06}", index); };
  std::vector<std::string> expected;
  for (int index = 0; index < kKeyCount; ++index) {
    batch.add_mutation({MutationType::kPut, 1, make_key(index),
                        expected.emplace_back(fmt::format("{:100}", index))});
  }
  store->write_batch(batch, ++lsn);
  for (const Direction direction : {Direction::kForward, Direction::kBackward}) {
    store->flush();
    reopen_store();
    for (int index = 5; index < kKeyCount; index += 97) {
      write_key(MutationType::kPatch, make_key(index), "+");
      expected[index] += "+";
    }
    evict_page_cache();
    // Caches the first block of each direction, so that the scan misses after it has begun.
    for (const int index : {0, 5 + 97 * 100, kKeyCount - 1}) {
      EXPECT_EQ(read_key(make_key(index)), expected[index]);
    }
    std::vector<std::string> values = scan_values(make_prefix_range("k"), direction);
    if (direction == Direction::kBackward) {
      std::ranges::reverse(values);
    }
    EXPECT_EQ(values, expected);
  }
}

TEST_F(StoreTest, LongScanOfACoroutineCanEndAnywhere) {
  constexpr size_t kKeyCount = 5000;
  const auto make_value = [](size_t index) { return fmt::format("{:1000}", index); };
  for (size_t index = 0; index < kKeyCount; ++index) {
    batch.add_mutation({MutationType::kPut, 1, fmt::format("k{:04}", index), make_value(index)});
  }
  store->write_batch(batch, ++lsn);
  runtime::run_concurrently(4, [&](runtime::EventLoop&, size_t scan_index) {
    const bool is_forward = scan_index % 2 == 0;
    const size_t read_count = scan_index < 2 ? 3000 : kKeyCount;
    const auto iterator = store->create_iterator(
        nullptr, make_prefix_range("k"), is_forward ? Direction::kForward : Direction::kBackward);
    for (size_t index = 0; index < read_count; ++index, iterator->advance()) {
      ASSERT_EQ(iterator->get_value().bytes,
                make_value(is_forward ? index : kKeyCount - 1 - index));
    }
    EXPECT_EQ(iterator->is_valid(), read_count < kKeyCount);
  });
}

TEST_F(StoreTest, ReadsBlocksThatLeftThePageCache) {
  for (int index = 0; index < 20000; ++index) {
    batch.add_mutation(
        {MutationType::kPut, 1, fmt::format("k{}", index), fmt::format("{}", index)});
  }
  store->write_batch(batch, ++lsn);
  store->flush();
  reopen_store();
  write_key(MutationType::kPatch, "k12345", "+");
  evict_page_cache();
  runtime::run_concurrently(1, [&](runtime::EventLoop&, size_t) {
    EXPECT_EQ(read_key("k12345"), "12345+");
    EXPECT_EQ(read_key("k5000x"), std::nullopt);
  });
}

// A backward scan of "b" fails to read the older file, and then meets the erased keys of the newer.
class ErasedRangeTest : public StoreTest {
 protected:
  ErasedRangeTest() {
    for (int index = 0; index < 400; ++index) {
      write_key(MutationType::kPut, fmt::format("{}{:04}", index < 200 ? 'b' : 'c', index),
                index == 199 ? value : generate_random_bytes(5000));
    }
    store->flush();
    write_key(MutationType::kPut, "a1");
    store->flush();
    read_key("a1");
    read_key("b0000");
    batch.erase_range(make_prefix_range("a"));
    store->write_batch(batch, ++lsn);
  }

  size_t count_rows() { return scan_values(make_prefix_range("b"), Direction::kBackward).size(); }

  void corrupt_value() {
    for (const auto& entry : std::filesystem::directory_iterator(directory.get_path() / "store")) {
      if (const size_t offset = read_file(entry).find(value); offset != std::string::npos) {
        File(entry, File::Mode::kReadWrite).write_at(offset, "corrupted");
      }
    }
  }

  const std::string value = generate_random_bytes(5000);
};

TEST_F(ErasedRangeTest, ScanSurvivesCacheMiss) {
  evict_page_cache();
  EXPECT_EQ(count_rows(), 200);
}

TEST_F(ErasedRangeTest, ScanReportsCorruptBlock) {
  corrupt_value();
  EXPECT_EQ(capture_sql_state([&] { count_rows(); }), "XX001");
}

TEST_F(StoreTest, ConcurrentReaderNeverCachesAnOutdatedValue) {
  const std::jthread reader([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      read_key("key");
      const SnapshotPtr snapshot = store->create_snapshot();
      const std::optional<std::string> value = read_key("key", snapshot);
      const auto iterator =
          store->create_iterator(snapshot, make_prefix_range("k"), Direction::kBackward);
      ASSERT_EQ(value.value_or(""), iterator->is_valid() ? iterator->get_value().bytes : "");
    }
  });
  for (int round = 0; round < 2000; ++round) {
    write_key(MutationType::kPut, "key", "a");
    ASSERT_EQ(read_key("key"), "a");
    write_key(MutationType::kPut, "key", "b");
    write_key(MutationType::kPatch, "key", "c");
    ASSERT_EQ(read_key("key"), "bc");
    write_key(MutationType::kErase, "key");
    ASSERT_EQ(read_key("key"), std::nullopt);
  }
}

// Keys share long prefixes, and differ in trailing zeros, which the memtable's prefixes hide.
TEST_F(StoreTest, MatchesModelInEverySnapshot) {
  using Model = std::map<std::string, std::string>;
  std::mt19937 random(1);
  const auto make_key = [&] {
    return fmt::format("k{:{}}", random() % 400, random() % 2 * 20 + 1) +
           std::string(random() % 3, '\0');
  };
  Model model;
  std::vector<std::pair<SnapshotPtr, Model>> snapshots;
  for (int index = 1; index <= 30000; ++index) {
    const std::string key = index % 3 == 0   ? fmt::format("ka{:05}", index)
                            : index % 7 == 0 ? fmt::format("kd{:05}", 30000 - index)
                                             : make_key();
    const std::string value = std::to_string(index);
    const bool is_present = model.contains(key);
    ASSERT_EQ(read_key(key), is_present ? std::optional(model[key]) : std::nullopt);
    if (random() % 4 == 0) {
      write_key(MutationType::kErase, key);
      model.erase(key);
    } else {
      write_key(is_present ? MutationType::kPatch : MutationType::kPut, key, value);
      model[key] += value;
    }
    if (index % 5000 == 0) {
      snapshots.emplace_back(store->create_snapshot(), model);
    } else if (index == 12000) {
      store->flush();
    }
  }
  for (const auto& [snapshot, expected] : snapshots) {
    for (const Direction direction : {Direction::kForward, Direction::kBackward}) {
      std::vector<std::pair<std::string, std::string>> entries;
      for (auto iterator = store->create_iterator(snapshot, make_prefix_range("k"), direction);
           iterator->is_valid(); iterator->advance()) {
        entries.emplace_back(iterator->get_key(), iterator->get_value().bytes);
        ASSERT_EQ(read_key(entries.back().first, snapshot), entries.back().second);
      }
      if (direction == Direction::kBackward) {
        std::ranges::reverse(entries);
      }
      EXPECT_EQ(entries, decltype(entries)(expected.begin(), expected.end()));
    }
  }
}

TEST_F(StoreTest, ReaderSeesWholeSnapshotDuringInserts) {
  std::atomic<size_t> written_count = 0;
  const std::jthread reader([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      for (const Direction direction : {Direction::kForward, Direction::kBackward}) {
        const size_t minimum_count = written_count;
        std::vector<std::string> keys = scan_values(make_prefix_range("k"), direction);
        if (direction == Direction::kBackward) {
          std::ranges::reverse(keys);
        }
        ASSERT_GE(keys.size(), minimum_count);
        ASSERT_EQ(std::ranges::adjacent_find(keys, std::greater_equal()), keys.end());
      }
    }
  });
  for (uint32_t index = 0; index < 20000; ++index) {
    const std::string key = fmt::format("k{}", index * 2654435761U);
    write_key(MutationType::kPut, key, key);
    ++written_count;
  }
}

// Random keys, ascending keys and keys with a long common prefix, most of them several times.
TEST_F(StoreTest, LargeBatchesMatchModelAndAppearAtOnce) {
  constexpr int kBatchCount = 12;
  std::mt19937 random(1);
  std::map<std::string, std::string> model;
  const std::jthread reader([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      ASSERT_EQ(scan_values(make_prefix_range("n")).size() % 1000, 0);
    }
  });
  for (int batch_index = 0; batch_index < kBatchCount; ++batch_index) {
    for (int index = 0; index < 6000; ++index) {
      const std::string value = std::to_string(++lsn);
      if (index < 1000) {
        batch.add_mutation({MutationType::kPut, lsn, fmt::format("n{}/{}", random(), lsn), value});
      }
      const std::string key = index % 5 == 0
                                  ? fmt::format("ka{:07}", lsn)
                                  : fmt::format("k{:{}}", random() % 9000, random() % 2 * 20 + 1);
      if (random() % 4 == 0) {
        batch.add_mutation({MutationType::kErase, lsn, key});
        model.erase(key);
      } else {
        const bool is_patch = model.contains(key) && random() % 4 != 0;
        batch.add_mutation({is_patch ? MutationType::kPatch : MutationType::kPut, lsn, key, value});
        model[key] = is_patch ? model[key] + value : value;
      }
    }
    store->write_batch(batch, lsn);
  }
  std::vector<std::string> expected;
  for (const auto& [key, value] : model) {
    ASSERT_EQ(read_key(key), value);
    expected.push_back(value);
  }
  store->flush();
  EXPECT_EQ(scan_values(make_prefix_range("k")), expected);
  EXPECT_EQ(scan_values(make_prefix_range("n")).size(), kBatchCount * 1000);
}

TEST_F(StoreTest, FreesErasedRangeAfterItsLastSnapshot) {
  const std::string value = generate_random_bytes(size_t{1} << 20);
  for (int index = 0; index < 20; ++index) {
    write_key(MutationType::kPut, fmt::format("k{}", index), value);
  }
  SnapshotPtr snapshot = store->create_snapshot();
  store->flush();
  batch.erase_range(make_prefix_range("k"));
  write_key(MutationType::kPut, "other", "x");
  store->flush();
  EXPECT_EQ(read_key("k7", snapshot), value);
  snapshot.reset();
  const auto is_large = [&](const Path& path) {
    std::error_code error;  // The file may have been deleted.
    return std::filesystem::file_size(path, error) > value.size();
  };
  const TimePoint deadline = make_deadline(60s);
  while (std::ranges::any_of(std::filesystem::directory_iterator(directory.get_path() / "store"),
                             is_large)) {
    ASSERT_LT(get_monotonic_time(), deadline);
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_EQ(read_key("other"), "x");
}

TEST_F(StoreTest, ReadsAreCorrectWhileTheValueCacheEvicts) {
  set_memory_budget(size_t{16} << 20);
  reopen_store();
  set_memory_budget(0);
  std::mt19937 random(1);
  std::vector<std::string> expected(6000);
  for (int round = 0; round < 40000; ++round) {
    const size_t index = random() % (round % 2 == 0 ? expected.size() : 50);
    const std::string key = fmt::format("k{}", index);
    ASSERT_EQ(read_key(key).value_or(""), expected[index]);
    if (round % 500 == 0) {
      batch.erase_range(make_prefix_range(key + '\0'));
    }
    if (expected[index].empty() || random() % 4 == 0) {
      expected[index] = fmt::format("{:{}}", round, random() % 2000 + 1);
      write_key(MutationType::kPut, key, expected[index]);
    }
  }
}

TEST_F(StoreTest, SizeEstimateCoversAllUnflushedEntriesOfABatch) {
  for (int index = 0; index < 3000; ++index) {
    const std::string key = fmt::format("{}{:04}", index < 1000 ? 'a' : 'b', index);
    batch.add_mutation({MutationType::kPut, 1, key, std::string(index < 1000 ? 1000 : 100, 'x')});
  }
  store->write_batch(batch, ++lsn);
  EXPECT_NEAR(store->estimate_size(make_prefix_range("a")), 1'000'000, 50'000);
  EXPECT_NEAR(store->estimate_size(make_prefix_range("b")), 200'000, 50'000);
  EXPECT_EQ(store->estimate_size(make_prefix_range("c")), 0);
}

TEST_F(StoreTest, AppliedLsnFollowsEveryBatch) {
  for (int count = 0; count < 3; ++count) {
    write_key(MutationType::kPut, "key", "value");
    EXPECT_EQ(store->get_applied_lsn(), lsn);
  }
}

TEST_F(StoreTest, FailedMergeIsNotDiskCorruption) {
  clear_checksum_failure();
  write_key(MutationType::kPut, "key", "value");
  store->flush();
  write_key(MutationType::kErase, "key");
  const SnapshotPtr snapshot = store->create_snapshot();  // Keeps the flush from merging.
  write_key(MutationType::kPatch, "key", "patch");
  for (int flush_count = 0; flush_count < 2; ++flush_count) {
    EXPECT_EQ(capture_sql_state([&] { read_key("key"); }), "XX001");
    EXPECT_EQ(capture_sql_state([&] { scan_values(make_prefix_range("k")); }), "XX001");
    EXPECT_FALSE(has_checksum_failure());
    store->flush();
  }
}

TEST_F(StoreTest, BatchRewritesBoundedBytesOfPatchedValues) {
  constexpr size_t kKeyCount = 40;
  constexpr size_t kKeysPerLimit = 4;
  std::string expected(Store::kMaxRewrittenSize / kKeysPerLimit, 'x');
  for (size_t index = 0; index < kKeyCount; ++index) {
    write_key(MutationType::kPut, fmt::format("k{}", index), expected);
  }
  for (char patch = 'a'; patch <= 'z'; ++patch) {
    const uint64_t read_count = store->get_write_step_count();
    for (size_t index = 0; index < kKeyCount; ++index) {
      batch.add_mutation({MutationType::kPatch, ++lsn, fmt::format("k{}", index), {&patch, 1}});
    }
    store->write_batch(batch, lsn);
    expected += patch;
    ASSERT_LE(store->get_write_step_count() - read_count, kKeysPerLimit);
  }
  EXPECT_GE(store->get_write_step_count(), kKeyCount);
  EXPECT_TRUE(scan_values(make_prefix_range("k")) == std::vector(kKeyCount, expected));
}

TEST_F(StoreTest, ExportedCheckpointHasItsAppliedLsn) {
  EXPECT_EQ(store->get_applied_lsn(), kInvalidLsn);
  write_key(MutationType::kPut, "key", "exported");
  store->export_checkpoint(directory.get_path() / "copy");
  write_key(MutationType::kPut, "key", "later");
  reopen_store("copy");
  EXPECT_EQ(store->get_applied_lsn(), 1);
  EXPECT_EQ(read_key("key"), "exported");
}

TEST_F(StoreTest, PatchOfAKeyThatTheBatchHasErasedIsAnError) {
  write_key(MutationType::kPut, "key", "value");
  batch.add_mutation({MutationType::kErase, ++lsn, "key", ""});
  EXPECT_EQ(capture_sql_state([&] { write_key(MutationType::kPatch, "key", "x"); }), "XX001");
  EXPECT_EQ(read_key("key"), "value");
}

TEST_F(StoreTest, MissingFileOfATemporaryStoreIsNoCorruptionOfTheNode) {
  clear_checksum_failure();
  const Path path = directory.get_path() / "temporary";
  TemporaryStore temporary_store(path);
  std::filesystem::rename(path, directory.get_path() / "moved");
  const std::string value(size_t{1} << 20, 'x');
  const auto fill_store = [&] {
    for (int index = 0; index < 1000; ++index) {
      const std::string key = std::to_string(index);
      temporary_store.put_items(std::array{TemporaryStore::Item{key, value}});
    }
  };
  EXPECT_THROW(fill_store(), Error);
  EXPECT_FALSE(has_checksum_failure());
}

}  // namespace
}  // namespace walshift::storage
