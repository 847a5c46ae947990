#include "transaction/lock/entry_table.h"

#include <gtest/gtest.h>

#include <string>

namespace walshift::transaction {
namespace {

struct Entry {
  std::string key;
  uint64_t hash;
  Entry* next_entry = nullptr;
  Entry** link = nullptr;
};

TEST(EntryTable, KeepsCollidingEntriesWhileItGrowsAndShrinks) {
  constexpr uint64_t kCount = 6000;
  constexpr uint64_t kRetainedInterval = 1000;
  EntryTable<Entry> table;
  const auto find_entry = [&](uint64_t number) {
    return table.find_entry(std::to_string(number), number / 3);
  };
  for (uint64_t number = 0; number < kCount; ++number) {
    table.add_entry(std::make_unique<Entry>(std::to_string(number), number / 3));
  }
  for (uint64_t step = 0; step < kCount; ++step) {
    if (const uint64_t number = step * 7 % kCount; number % kRetainedInterval != 0) {
      ASSERT_NE(find_entry(number), nullptr);
      table.remove_entry(*find_entry(number));
    }
  }
  for (uint64_t number = 0; number < kCount; ++number) {
    EXPECT_EQ(find_entry(number) != nullptr, number % kRetainedInterval == 0);
  }
  EXPECT_EQ(table.list_entries().size(), kCount / kRetainedInterval);
}

}  // namespace
}  // namespace walshift::transaction
