#include "transaction/write_set.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace walshift::transaction {
namespace {

using Entries = std::vector<std::pair<std::string, std::string>>;

// Returns the last of the first `write_count` writes to each key, in key order.
Entries list_visible_entries(const Entries& writes, size_t write_count) {
  std::map<std::string, std::string> entries;
  for (size_t index = 0; index < write_count; ++index) {
    entries[writes[index].first] = writes[index].second;
  }
  return {entries.begin(), entries.end()};
}

WriteSet::Cursor open_cursor(std::shared_ptr<const WriteSet> write_set, size_t write_count) {
  return {std::move(write_set), write_count, {"", "z"}, storage::Direction::kForward};
}

Entries read_entries(WriteSet::Cursor& cursor) {
  Entries entries;
  for (; const Write* write = cursor.get_write(); cursor.advance()) {
    entries.emplace_back(write->key, *write->value);
  }
  return entries;
}

// Rollbacks cross the growth of the hash table and the writes that earlier cursors have sorted.
TEST(WriteSetTest, LookupsAndCursorsAgreeWithAListOfWrites) {
  constexpr int kKeyCount = 200;
  for (int seed = 0; seed < 10; ++seed) {
    std::mt19937 random(seed);
    const auto write_set = std::make_shared<WriteSet>();
    Entries writes;
    for (int round = 0; round < 30; ++round) {
      const size_t earlier_count = random() % (writes.size() + 1);
      WriteSet::Cursor earlier_cursor = open_cursor(write_set, earlier_count);
      for (size_t count = random() % 60; count > 0; --count) {
        const auto& [key, value] =
            writes.emplace_back(std::to_string(random() % kKeyCount), std::to_string(random()));
        write_set->add_write({.type = EntryType::kPut,
                              .key = write_set->copy_bytes(key),
                              .value = write_set->copy_bytes(value)});
      }
      const size_t write_count = random() % (writes.size() + 1);
      const Entries expected = list_visible_entries(writes, write_count);
      WriteSet::Cursor cursor = open_cursor(write_set, write_count);
      ASSERT_EQ(read_entries(cursor), expected);
      std::map<std::string, std::string> found;
      for (int key = 0; key < kKeyCount; ++key) {
        if (const Write* write = write_set->find_write(std::to_string(key), write_count)) {
          found.emplace(write->key, *write->value);
        }
      }
      ASSERT_EQ(Entries(found.begin(), found.end()), expected);

      writes.resize(std::max<size_t>(earlier_count, random() % (writes.size() + 1)));
      write_set->truncate_writes(writes.size());
      ASSERT_EQ(read_entries(earlier_cursor), list_visible_entries(writes, earlier_count));
    }
  }
}

}  // namespace
}  // namespace walshift::transaction
