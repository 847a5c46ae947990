#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "common/mutex.h"
#include "storage/cache_budget.h"
#include "storage/value_shard.h"

namespace walshift::storage {

class ValuePatcher;

// The newest stored value of recently read keys, with their patches already folded. Unlike
// RocksDB's row cache, it also saves the memtable search and survives compactions.
//
// Blocks of entries are evicted in the order of their allocation, and a read appends an entry again
// if its eviction is near. Thread-safe, with one writer.
class ValueCache final : public CacheBudget::Cache, private ValueShard::Owner {
 public:
  struct Cursor {
    std::vector<uint64_t> positions;  // By shard: of the first entry that has not been visited.
    size_t shard_index = 0;
    uint64_t end_position = 0;  // Where this pass leaves the shard. 0 until it has entered it.
  };

  explicit ValueCache(const std::shared_ptr<CacheBudget>& budget);

  // Returns false unless the cache has the value of `key` in the state `sequence`, which may be
  // kNewestState.
  bool find_value(std::string_view key, Sequence sequence, std::string& value);

  // `value` must be from a state between `sequence` and `last_sequence`, and serves those from
  // `last_sequence` on. Has no effect if a batch may have written `key` after `sequence`.
  void insert_value(std::string_view key, Sequence sequence, std::string_view value,
                    Sequence last_sequence);

  // Starts loading the entries of a few keys, given by compute_checksum, into the processor's
  // cache.
  void prefetch_entries(std::span<const uint64_t> hashes);

  // Visits the next few keys that were inserted, or saved from eviction by a read, since the
  // previous pass of `cursor`. Returns true at the end of a pass. `visit_key` runs under a shard's
  // mutex.
  bool visit_new_keys(Cursor& cursor, const std::function<void(std::string_view)>& visit_key);

  // The writer calls these before and after it writes the sorted `batch`, with the state that
  // results from it.
  void begin_write(const Batch& batch, Sequence sequence);
  void finish_write(const Batch& batch, Sequence sequence, ValuePatcher& patcher);

 private:
  uint64_t register_block(ValueShard& shard) override;
  void record_index_size(size_t old_size, size_t new_size) override {
    record_size_change(old_size, new_size);
  }
  size_t advance_eviction() override;

  ValueShard& get_shard(uint64_t hash);
  // Returns the state of the last batch that has begun to write a key with a similar hash.
  std::atomic<Sequence>& get_write_sequence(uint64_t hash);
  void update_entry(uint64_t hash, std::span<const Mutation> mutations, Sequence sequence,
                    ValuePatcher& patcher);

  alignas(64) std::vector<ValueShard> shards_;
  std::atomic<uint64_t> eviction_horizon_ = 0;  // Blocks with lower numbers are near eviction.
  alignas(64) std::array<std::atomic<Sequence>, 4096> write_sequences_{};

  Mutex block_mutex_;  // Follows a shard's mutex in the lock order.
  // The shard of each block, oldest first.
  std::deque<ValueShard*> block_shards_ GUARDED_BY(block_mutex_);
  uint64_t evicted_block_count_ GUARDED_BY(block_mutex_) = 0;

  std::atomic<Sequence> finished_sequence_ = 0;
  std::vector<uint64_t> written_hashes_;  // Of the keys of the current batch.
  std::string write_buffer_;
};

}  // namespace walshift::storage
