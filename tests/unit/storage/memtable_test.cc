#include "storage/memtable.h"

#include <gtest/gtest.h>

namespace walshift::storage {
namespace {

struct EntryComparator : rocksdb::MemTableRep::KeyComparator {
  int operator()(const char* left, const char* right) const override {
    return (*this)(left, MemtableTree::get_internal_key(right));
  }
  int operator()(const char* entry, const rocksdb::Slice& key) const override {
    return MemtableTree::get_internal_key(entry).compare(key);
  }
};

size_t count_entries(rocksdb::MemTableRep& memtable) {
  const std::unique_ptr<rocksdb::MemTableRep::Iterator> entry(memtable.GetIterator());
  size_t entry_count = 0;
  for (entry->SeekToFirst(); entry->Valid(); entry->Next()) {
    ++entry_count;
  }
  return entry_count;
}

TEST(MemtableDeathTest, AScanOfAnImmutableMemtableChecksTheEntryCount) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EntryEncoder encoder;
  encoder.begin_write(1);
  for (const std::string_view key : {"a", "b", "c"}) {
    encoder.add_delete(key);
  }
  MemtableFactory factory;
  const EntryComparator comparator;
  const std::unique_ptr<rocksdb::MemTableRep> memtable(
      factory.CreateMemTableRep(comparator, /*allocator=*/nullptr, nullptr, nullptr));
  std::string bytes(encoder.get_bytes());
  const auto insert_entry = [&](size_t index) {
    memtable->Insert(bytes.data() + encoder.get_offsets()[index]);
  };
  insert_entry(0);
  insert_entry(1);
  memtable->MarkReadOnly();
  EXPECT_EQ(count_entries(*memtable), 2);
  insert_entry(2);
  EXPECT_DEATH(count_entries(*memtable), "remaining_count_");
}

}  // namespace
}  // namespace walshift::storage
