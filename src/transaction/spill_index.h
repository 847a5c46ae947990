#pragma once

#include <deque>
#include <map>
#include <span>

#include "catalog/objects.h"
#include "common/memory_budget.h"
#include "common/mutex.h"
#include "storage/bloom_filter.h"
#include "transaction/spill_directory.h"

namespace walshift::transaction {

class IndexWriteBuffer;

// Returns a key prefix that no other user of the index of `directory` has.
std::string allocate_index_prefix(SpillDirectory& directory);

// One transaction's ordered map in the index of a SpillDirectory. An entry of that store is
// expensive, so keys that arrive above all earlier keys of their storage id share entries, called
// blocks. A load or a scan in key order has only such keys. Any other key has an entry of its own,
// which takes precedence over a block.
//
// One task at a time may call put_items. The other methods are thread-safe.
class SpillIndex {
 public:
  using Item = std::pair<std::string_view, std::string>;

  // Blocks the thread.
  explicit SpillIndex(SpillDirectory& directory);
  ~SpillIndex();

  // `items` has distinct keys, in order. Blocks the thread. Has no effect if it throws.
  void put_items(std::span<const Item> items);

  // Returns false if `key` is absent.
  bool read_value(std::string_view key, std::string& value) const;

  // `range` lies within one storage id. The iterator may see later items, and must not outlive the
  // index. Returns null if `range` is known to have no key.
  std::unique_ptr<storage::Iterator> create_iterator(const storage::KeyRange& range,
                                                     storage::Direction direction) const;

 private:
  // Both keys are inclusive, and empty if there is no key.
  struct Bounds {
    bool overlaps(std::string_view first, std::string_view last) const {
      return first <= last_key && last >= first_key;
    }
    void add_items(std::span<const Item> items);

    std::string first_key;
    std::string last_key;
  };

  // The keys of one storage id.
  struct Partition {
    Bounds single_bounds;
    Bounds block_bounds;
    std::deque<std::string> last_block_keys;
  };

  size_t count_packable_items(std::span<const Item> items) const;
  void filter_single_items(std::span<const Item> items) REQUIRES(mutex_);

  SpillDirectory& directory_;
  const std::string prefix_;                         // Of all entries in store_.
  const std::string single_prefix_ = prefix_ + 's';  // Precedes a key.
  const std::string block_prefix_ = prefix_ + 'b';   // Precedes the last key of a block.
  std::shared_ptr<storage::TemporaryStore> store_;
  const std::shared_ptr<IndexWriteBuffer> buffer_;
  MemoryReservation reservation_;  // For last_block_keys.

  mutable Mutex mutex_;
  std::map<catalog::StorageId, Partition> partitions_ GUARDED_BY(mutex_);
  // Has the keys with entries of their own, until it exceeds its share of memory.
  std::optional<storage::BloomFilter> single_filter_ GUARDED_BY(mutex_){size_t{16} << 10};
  MemoryReservation filter_reservation_ GUARDED_BY(mutex_);
};

}  // namespace walshift::transaction
