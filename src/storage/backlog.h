#pragma once

#include <cstdint>

namespace rocksdb {
class DB;
}  // namespace rocksdb

namespace walshift::storage {

// Numbers of files in level 0. A compaction is due at the first. From the second, bulk writers have
// their minimum rate, and small ones wait too. RocksDB delays and stops all writes at the others.
inline constexpr int kLevel0CompactionFileCount = 8;
inline constexpr int kLevel0FullFileCount = 28;
inline constexpr int kLevel0DelayFileCount = 42;
inline constexpr int kLevel0StopFileCount = 56;

// RocksDB delays all writes from this many immutable memtables, and stops them at one more.
inline constexpr int kDelayMemtableCount = 4;

// The work that flushes and compactions have yet to do.
struct Backlog {
  // Returns true if flushes and compactions must write faster.
  bool is_behind() const;

  // Returns true if all writes are slowed until level 0 is compacted.
  bool is_level_0_full() const { return level_0_file_count >= kLevel0FullFileCount; }

  // Returns 0 while bulk writers need no limit, and at least 1 when they need the strictest.
  double get_pressure() const;

  // The same for small writers. It reaches 1 before RocksDB delays all writes.
  double get_stall_pressure() const;

  double memtable_count = 0;  // The immutable ones, plus the used fraction of the active one.
  uint64_t level_0_file_count = 0;
  uint64_t compaction_size = 0;  // RocksDB's estimate of the bytes that are due for rewriting.
  uint64_t cycle_size = 1;       // See estimate_cycle_size.
  bool is_urgent = false;        // See WritePacer::set_urgent.
  uint64_t base_level_file_count = 0;  // Of the level that level 0 is compacted into.
};

// Takes the mutex of `database`.
Backlog read_backlog(rocksdb::DB& database, uint64_t memtable_size, uint64_t cycle_size);

// Returns the compaction_size that a full level 0 causes at the store's number of levels. Visits
// all files under the mutex of `database`.
uint64_t estimate_cycle_size(rocksdb::DB& database, uint64_t base_level_size);

}  // namespace walshift::storage
