#pragma once

#include <cstdint>

namespace rocksdb {
class DB;
}  // namespace rocksdb

namespace walshift::storage {

// Numbers of files in level 0. A compaction is due at the first, and RocksDB delays and stops all
// writes at the others.
inline constexpr int kLevel0CompactionFileCount = 8;
inline constexpr int kLevel0DelayFileCount = 32;
inline constexpr int kLevel0StopFileCount = 48;

// The work that flushes and compactions have yet to do.
struct Backlog {
  // Returns true if flushes and compactions must write faster.
  bool is_behind() const;

  // Returns true if RocksDB soon delays flushes and writes until level 0 is compacted.
  bool is_level_0_full() const { return level_0_file_count >= kLevel0DelayFileCount - 4; }

  // Returns 0 while bulk writers need no limit. RocksDB delays all writes somewhat above 1.
  double get_pressure() const;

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
