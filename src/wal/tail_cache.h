#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "wal/batch.h"

namespace walshift::wal {

// The end of the log in memory. Written bytes never change, so readers share them without a copy
// or a lock. Not thread-safe.
class TailCache {
 public:
  TailCache(Lsn end_lsn, size_t capacity) : end_lsn_(end_lsn), capacity_(capacity) {}

  // Extends the log by `size` contiguous bytes, which the caller fills with whole records.
  char* extend(size_t size);

  // Extends the log by the `size` bytes of whole records in `bytes`, without a copy.
  void add_block(std::shared_ptr<char[]> bytes, size_t size);

  // Returns the contiguous records from `start_lsn`, which precedes the end, to at most
  // `limit_lsn`, or nullopt if they have been evicted.
  std::optional<Batch> find_batch(Lsn start_lsn, Lsn limit_lsn) const;

  // Returns the whole block that has `lsn`, or nullopt if it was evicted.
  std::optional<Batch> find_block(Lsn lsn) const;

  void truncate(Lsn end_lsn);

  // Removes and returns the oldest blocks before `flush_lsn` while the cache exceeds its capacity.
  std::vector<std::shared_ptr<char[]>> evict(Lsn flush_lsn);

  Lsn get_end_lsn() const { return end_lsn_; }

 private:
  struct Block {
    Lsn start_lsn;
    size_t size;
    size_t capacity;
    std::shared_ptr<char[]> bytes;
  };

  std::deque<Block> blocks_;
  Lsn end_lsn_;
  const size_t capacity_;
};

}  // namespace walshift::wal
