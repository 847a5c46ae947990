#pragma once

#include <rocksdb/db.h>
#include <rocksdb/memtablerep.h>

#include <vector>

#include "storage/entry_encoder.h"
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

  // Adds `entries`, whose keys must ascend, to the next write. They bypass RocksDB's code for each
  // key, and need the sequence number of that write's first operation, which must not erase a
  // range. All are in the tree before RocksDB publishes the write. `pool`, unless it is null,
  // shares the work (journal/parallel-replay.md). Null `entries` cancel this.
  void attach_entries(const EntryEncoder* entries, ForkJoinPool* pool);

  // For the memtables. Returns the number of entries.
  size_t insert_attached_entries(rocksdb::MemTableRep& memtable, MemtableTree& tree);

 private:
  const EntryEncoder* attached_entries_ = nullptr;
  ForkJoinPool* pool_ = nullptr;
  std::vector<MemtableTree::Entry> entries_;
};

// Returns the bytes of `range` in the memtables of `database`. RocksDB's own estimate is limited by
// its count of entries, which omits the attached ones.
uint64_t measure_memtable_range(rocksdb::DB& database, const rocksdb::Range& range);

}  // namespace walshift::storage
