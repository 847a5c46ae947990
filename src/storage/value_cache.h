#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "common/checksum.h"
#include "storage/batch.h"

namespace walshift::storage {

class ValuePatcher;

// The newest stored value of recently read keys, with their patches already folded. Unlike
// RocksDB's row cache, it also saves the memtable search and survives compactions. Thread-safe.
class ValueCache {
 public:
  explicit ValueCache(size_t capacity_bytes);

  // On a miss, returns false and sets `write_count`. The caller then reads the store.
  bool find_value(std::string_view key, std::string& value, uint64_t& write_count);

  // Has no effect if `key` may have been written since find_value set `write_count`.
  void insert_value(std::string_view key, std::string_view value, uint64_t write_count);

  // Call with the mutations of one key, after the store has them.
  void apply_mutations(std::span<const Mutation> mutations, ValuePatcher& patcher);

  // Each shard removes the keys at its next use, so the writer does not scan the whole cache.
  void erase_ranges(std::span<const KeyRange> ranges);

 private:
  struct KeyHash {
    using is_transparent = void;
    size_t operator()(std::string_view key) const { return compute_checksum(key); }
  };
  using ValueMap = absl::flat_hash_map<std::string, std::string, KeyHash, std::equal_to<>>;

  // Approximates LRU: a hit moves a value to `young`, which replaces `old` when it is full.
  struct alignas(64) Shard {
    void remove_erased_keys();

    std::mutex mutex;
    std::vector<KeyRange> erased_ranges;
    uint64_t write_count = 0;
    size_t young_bytes = 0;
    ValueMap young;
    ValueMap old;
  };

  Shard& get_shard(std::string_view key);
  void add_young_value(Shard& shard, std::string_view key, std::string value) const;

  std::vector<Shard> shards_;
  const size_t generation_bytes_;
};

}  // namespace walshift::storage
