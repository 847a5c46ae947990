#pragma once

#include <functional>
#include <memory_resource>
#include <span>
#include <string_view>
#include <vector>

#include "storage/store.h"

namespace walshift::storage {

class ForkJoinPool;

// RocksDB's sequence number, which identifies a state of the store.
using Sequence = uint64_t;

// The newest state, with or without the batch that is being written.
inline constexpr Sequence kNewestState = UINT64_MAX;

enum class MutationType : uint8_t { kPut, kPatch, kErase };

struct Mutation {
  MutationType type;
  Lsn lsn;
  std::string_view key;
  std::string_view value;  // The value, the patch of an existing value, or empty.
};

// Returns a copy of `bytes` that lives as long as `arena`.
std::string_view copy_to_arena(std::pmr::memory_resource& arena, std::string_view bytes);

// Changes that Store::write_batch makes atomically. Not thread-safe.
class Batch {
 public:
  // Copies the key and the value.
  void add_mutation(const Mutation& mutation);

  void remove_mutations(const auto& predicate) { std::erase_if(mutations_, predicate); }

  // Takes effect after all mutations of the batch, also those added later.
  void erase_range(KeyRange range) { erased_ranges_.push_back(std::move(range)); }
  const std::vector<KeyRange>& get_erased_ranges() const { return erased_ranges_; }
  std::vector<KeyRange> take_erased_ranges() { return std::exchange(erased_ranges_, {}); }

  // Frees the disk space of the keys that have been erased in `range`, in the background.
  void compact_range(KeyRange range) { compacted_ranges_.push_back(std::move(range)); }
  const std::vector<KeyRange>& get_compacted_ranges() const { return compacted_ranges_; }

  // Makes the caches forget `range`, to which the FileIngester has added keys.
  void report_loaded_range(KeyRange range) { loaded_ranges_.push_back(std::move(range)); }
  const std::vector<KeyRange>& get_loaded_ranges() const { return loaded_ranges_; }

  // Orders the mutations by key, and those of one key by the order of addition. `pool`, unless it
  // is null, shares the work.
  void sort_mutations(ForkJoinPool* pool = nullptr);

  std::span<const Mutation> get_mutations() const { return mutations_; }

  // Returns the bytes of the keys and values.
  size_t get_size() const { return size_; }

  // After sort_mutations, calls `visit` with the mutations of each key.
  void visit_keys(const std::function<void(std::span<const Mutation>)>& visit) const;

  void clear();

 private:
  std::pmr::monotonic_buffer_resource arena_{size_t{8} << 10};
  std::vector<Mutation> mutations_;
  std::vector<Mutation> unsorted_mutations_;  // Only sort_mutations uses it.
  std::vector<KeyRange> erased_ranges_;
  std::vector<KeyRange> compacted_ranges_;
  std::vector<KeyRange> loaded_ranges_;
  size_t size_ = 0;
};

}  // namespace walshift::storage
