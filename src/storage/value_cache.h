#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "storage/batch.h"

namespace walshift::storage {

class ValuePatcher;

// The newest stored value of recently read keys, with their patches already folded. Unlike
// RocksDB's row cache, it also saves the memtable search and survives compactions.
//
// Each shard appends values to a ring buffer, which overwrites the oldest, and finds them through a
// hash index of fixed size. So nothing is allocated, freed or rehashed under a shard's mutex.
// Thread-safe, with one writer.
class ValueCache {
 public:
  // For find_value: the newest state, with or without the batch that is being written.
  static constexpr Sequence kNewestState = UINT64_MAX;

  struct Cursor {
    std::vector<uint64_t> positions;  // By shard: of the first entry that has not been visited.
    size_t shard_index = 0;
    uint64_t end_position = 0;  // Where this pass leaves the shard. 0 until it has entered it.
  };

  explicit ValueCache(size_t capacity_bytes);
  ~ValueCache();

  // Returns false unless the cache has the value of `key` in the state `sequence`.
  bool find_value(std::string_view key, Sequence sequence, std::string& value);

  // `value` must be from the state `sequence` or a later one. Has no effect if `key` may have been
  // written after `sequence`.
  void insert_value(std::string_view key, Sequence sequence, std::string_view value);

  // Visits the next few keys that were inserted, or saved from eviction by a read, since the
  // previous pass of `cursor`. Returns true at the end of a pass. `visit_key` runs under a shard's
  // mutex.
  bool visit_new_keys(Cursor& cursor, const std::function<void(std::string_view)>& visit_key);

  // The writer calls these before and after it writes the sorted `batch`, with the state that
  // results from it.
  void begin_write(const Batch& batch, Sequence sequence);
  void finish_write(const Batch& batch, Sequence sequence, ValuePatcher& patcher);

 private:
  class Shard;

  Shard& get_shard(uint64_t hash) const;

  std::shared_ptr<void> memory_;
  std::vector<std::unique_ptr<Shard>> shards_;
  std::atomic<Sequence> finished_sequence_ = 0;
  std::string write_buffer_;
};

}  // namespace walshift::storage
