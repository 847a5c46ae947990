#include "storage/readahead.h"

#include <gtest/gtest.h>

#include <fstream>
#include <map>
#include <random>

#include "common/bytes.h"
#include "common/memory_budget.h"
#include "runtime/event_loop.h"
#include "storage/batch.h"
#include "tests/unit/common/test_support.h"

namespace walshift::storage {
namespace {

using namespace std::string_literals;

TEST(KeyDistanceTest, CarriesIntoThePrefix) {
  const KeyDistance distance = KeyDistance::measure_keys("a\x10", "a\x20", 2);
  EXPECT_EQ(distance.add_to_key("a\xF0"), "b\x10\0\0\0\0\0\0"s);
  EXPECT_EQ(distance.add_to_key("\xFF\xF0"), std::nullopt);
  EXPECT_EQ(KeyDistance::measure_keys("a", "a\0\0"s, 1).add_to_key("b"), std::nullopt);
}

// Dense, composite with gaps, random, decimal text, and keys that differ only in their length.
std::string make_key(int distribution_index, uint32_t index) {
  std::string key = "k";
  ByteWriter writer(key);
  switch (distribution_index) {
    case 0:
      writer.write_big_endian(index);
      return key;
    case 1:
      writer.write_big_endian(index / 3100);
      writer.write_big_endian(index % 3100);
      return key;
    case 2:
      writer.write_big_endian(index * 2654435761U);
      return key;
    case 3:
      return key + std::to_string(index);
    default:
      writer.write_big_endian(index / 1000);
      return key + std::string(index % 1000, '\0');
  }
}

class ReadaheadTest : public testing::TestWithParam<int> {
 protected:
  static constexpr uint32_t kKeyCount = 12'000;

  ReadaheadTest() {
    set_memory_budget(size_t{32} << 20);  // The range cache holds a third of the entries.
    store.emplace(StoreOptions{.directory = directory.get_path()});
    set_memory_budget(size_t{512} << 20);  // Enough for the maximum number of segments.
    std::mt19937 random(GetParam());
    for (uint32_t index = 0; index < kKeyCount; ++index) {
      // The density changes abruptly, and some values exceed a chunk.
      const size_t size = index % 5000 == 4999 ? 900'000 : index / 2000 % 2 == 0 ? 1500 : 300;
      const auto& [key, value] =
          *values.emplace(make_key(GetParam(), index), fmt::format("{:{}}", random(), size)).first;
      batch.add_mutation({MutationType::kPut, 1, key, value});
    }
    store->write_batch(batch, 1);
    store->flush();
  }
  ~ReadaheadTest() override { set_memory_budget(0); }

  static void check_entries(Iterator& iterator, auto expected, auto expected_end) {
    for (; expected != expected_end; ++expected, iterator.advance()) {
      ASSERT_TRUE(iterator.is_valid());
      ASSERT_EQ(iterator.get_key(), expected->first);
      ASSERT_EQ(iterator.get_value().bytes, expected->second);
      ASSERT_LT(get_reserved_work_memory(), get_work_memory_limit() / 4);
    }
    EXPECT_FALSE(iterator.is_valid());
  }

  TemporaryDirectory directory;
  std::optional<Store> store;
  Batch batch;
  std::map<std::string, std::string> values;
};

TEST_P(ReadaheadTest, ConcurrentScansReturnExactlyTheirSnapshot) {
  const SnapshotPtr snapshot = store->create_snapshot();
  for (uint32_t index = 0; index < kKeyCount; index += 3) {
    batch.add_mutation({MutationType::kErase, 2, make_key(GetParam(), index)});
  }
  store->write_batch(batch, 2);
  runtime::run_concurrently(4, [&](runtime::EventLoop&, size_t scan_index) {
    const auto begin = std::next(values.begin(), static_cast<int>(scan_index) * 111);
    const auto end = std::prev(values.end(), static_cast<int>(scan_index) * 77 + 1);
    const KeyRange range{begin->first, end->first};
    check_entries(*store->create_iterator(snapshot, range), begin, end);
    check_entries(*store->create_iterator(snapshot, range, Direction::kBackward),
                  std::reverse_iterator(end), std::reverse_iterator(begin));
  });
  EXPECT_EQ(get_reserved_work_memory(), 0);
}

TEST_P(ReadaheadTest, ScanAlternatesBetweenCachedAndUncachedRanges) {
  runtime::run_concurrently(1, [&](runtime::EventLoop&, size_t) {
    for (const int first_index : {11'900, 7000, 0, 0}) {
      const auto begin = std::next(values.begin(), first_index);
      check_entries(*store->create_iterator(nullptr, {begin->first, "l"}), begin, values.end());
    }
  });
}

TEST_P(ReadaheadTest, ScanReportsACorruptBlockOfALaterSegment) {
  for (const auto& entry : std::filesystem::directory_iterator(directory.get_path())) {
    if (entry.path().extension() == ".sst") {
      std::fstream(entry.path()).seekp(static_cast<std::streamoff>(entry.file_size() / 4))
          << std::string(20'000, 'x');
    }
  }
  runtime::run_concurrently(1, [&](runtime::EventLoop&, size_t) {
    EXPECT_THROW(check_entries(*store->create_iterator(nullptr, make_prefix_range("k")),
                               values.begin(), values.end()),
                 Error);
  });
}

INSTANTIATE_TEST_SUITE_P(KeyDistributions, ReadaheadTest, testing::Range(0, 5));

}  // namespace
}  // namespace walshift::storage
