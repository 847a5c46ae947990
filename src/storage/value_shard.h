#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <memory>
#include <vector>

#include "common/adaptive_mutex.h"
#include "storage/batch.h"

namespace walshift::storage {

// A part of the ValueCache: a log of entries in blocks, of which the oldest is evicted, and a hash
// index that follows the number of entries.
class alignas(64) ValueShard {
 public:
  static constexpr size_t kBlockSize = size_t{64} << 10;

  // The number of bytes that the log had before an entry. No entry has position 0.
  using Position = uint64_t;

  // The low bits of an entry's hash, and its position. Zero is an unused slot.
  using Slot = uint64_t;

  // Followed by the key and the value.
  struct alignas(16) Entry {
    char* get_bytes() { return reinterpret_cast<char*>(this + 1); }
    std::string_view get_key() { return {get_bytes(), key_size}; }
    std::string_view get_value() { return {get_bytes() + key_size, value_size}; }

    Sequence sequence;        // The oldest state that is known to have this value.
    uint32_t allocated_size;  // The distance to the next entry.
    uint16_t key_size;
    uint16_t value_size;
  };

  // Has the blocks of all shards in one order, and their memory in one budget.
  class Owner {
   public:
    // Returns the number of a new block of `shard`.
    virtual uint64_t register_block(ValueShard& shard) = 0;
    virtual void record_index_size(size_t old_size, size_t new_size) = 0;

   protected:
    ~Owner() = default;
  };

  void prefetch_bucket(uint64_t hash) const;
  void prefetch_entry(uint64_t hash) const REQUIRES(mutex);

  // Returns null if `key` is not cached. Appending and evicting invalidate the result.
  Slot* find_slot(uint64_t hash, std::string_view key) const REQUIRES(mutex);
  Entry& get_entry(Slot slot) const REQUIRES(mutex) { return get_entry_at(get_position(slot)); }
  uint64_t get_block_number(Slot slot) const REQUIRES(mutex) {
    return get_block(get_position(slot)).number;
  }

  // `key` must not be cached. Ignores an entry that is larger than a block.
  void append_entry(Owner& owner, uint64_t hash, std::string_view key, Sequence sequence,
                    std::string_view value) REQUIRES(mutex);

  // Returns false, and changes nothing, if `value` does not fit the entry.
  bool try_overwrite_entry(Slot slot, Sequence sequence, std::string_view value) const
      REQUIRES(mutex);

  void erase_range(const KeyRange& range) REQUIRES(mutex);
  void evict_oldest_block(Owner& owner) REQUIRES(mutex);

  Position get_end() const REQUIRES(mutex) { return end_; }

  // Visits the keys of a few entries from `position` on, and returns the position after them.
  Position visit_keys(Position position, Position end,
                      const std::function<void(std::string_view)>& visit_key) const REQUIRES(mutex);

  AdaptiveMutex mutex;

 private:
  static constexpr int kTagBitCount = 12;

  struct alignas(64) Bucket : std::array<Slot, 8> {};

  struct Block {
    std::unique_ptr<Entry[]> entries;
    uint64_t number;
    size_t entry_count = 0;
  };

  // Hides the entries in `range` that are before `end`.
  struct Erasure {
    KeyRange range;
    Position end;
  };

  static uint64_t get_tag(uint64_t bits) { return bits % (uint64_t{1} << kTagBitCount); }
  static Position get_position(Slot slot) { return (slot >> kTagBitCount) * sizeof(Entry); }

  const Block& get_block(Position position) const REQUIRES(mutex) {
    return blocks_[(position - first_block_position_) / kBlockSize];
  }
  Entry& get_entry_at(Position position) const REQUIRES(mutex) {
    return get_block(position).entries[position % kBlockSize / sizeof(Entry)];
  }

  size_t get_bucket_index(uint64_t hash) const;
  bool may_match(Slot slot, uint64_t hash) const REQUIRES(mutex);
  bool is_erased(std::string_view key, Position position) const REQUIRES(mutex);
  void insert_slot(uint64_t hash, Slot slot) REQUIRES(mutex);
  void resize_index(Owner& owner) REQUIRES(mutex);

  // Atomic for prefetch_bucket, to which an outdated address is harmless.
  std::atomic<uintptr_t> bucket_address_ = 0;
  std::atomic<size_t> bucket_count_ = 0;
  std::unique_ptr<Bucket[]> buckets_ GUARDED_BY(mutex);

  Position first_block_position_ GUARDED_BY(mutex) = kBlockSize;
  Position begin_ GUARDED_BY(mutex) = kBlockSize;  // Earlier entries are evicted or erased.
  std::vector<Block> blocks_ GUARDED_BY(mutex);
  std::vector<Erasure> erasures_ GUARDED_BY(mutex);
  Position end_ GUARDED_BY(mutex) = kBlockSize;
  size_t entry_count_ GUARDED_BY(mutex) = 0;  // Includes replaced entries.
};

}  // namespace walshift::storage
