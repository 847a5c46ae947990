#pragma once

#include <rocksdb/memtablerep.h>

#include <deque>
#include <vector>

#include "storage/memtable_tree.h"

namespace walshift::storage {

// Creates the memtables of one database, which use a MemtableTree instead of RocksDB's skip list.
// They need the bytewise comparator and allow_concurrent_memtable_write = false.
class MemtableFactory final : public rocksdb::MemTableRepFactory {
 public:
  const char* Name() const override { return "walshift.tree"; }

  using MemTableRepFactory::CreateMemTableRep;
  rocksdb::MemTableRep* CreateMemTableRep(const rocksdb::MemTableRep::KeyComparator& comparator,
                                          rocksdb::Allocator* allocator,
                                          const rocksdb::SliceTransform*,
                                          rocksdb::Logger*) override;

  // Announces that the next write begins with `count` operations on ascending keys. `pool`, unless
  // it is null, inserts them while RocksDB still encodes the later ones. All are in the tree when
  // RocksDB has passed the last, and so before it publishes the write (journal/parallel-replay.md).
  void expect_sorted_entries(size_t count, ForkJoinPool* pool);

  // For the memtables.
  void add_entry(MemtableTree& tree, MemtableTree::Entry entry);

 private:
  void submit_entries(MemtableTree& tree);

  ForkJoinPool* pool_ = nullptr;
  size_t expected_count_ = 0;
  size_t submitted_count_ = 0;
  std::vector<MemtableTree::Entry> entries_;
  std::deque<std::vector<MemtableTree::Entry>> remaining_entries_;  // Of each job.
};

}  // namespace walshift::storage
