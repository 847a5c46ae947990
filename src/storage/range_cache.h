#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <memory>
#include <mutex>
#include <span>
#include <string>

#include "storage/batch.h"

namespace walshift::storage {

class ValuePatcher;

// All entries of a key range. Immutable once it is shared.
struct Page {
  // Bounds what an entry of a cached page has besides the bytes of its key and value.
  static constexpr size_t kMaxEntryHeaderSize = 16;

  void add_entry(std::string_view key, VersionedValue value);

  KeyRange range;
  Sequence sequence = 0;  // The oldest state that is known to have exactly these entries.
  std::string entries;    // Ascending; each is the key and the encoded VersionedValue, as strings.
};
using PagePtr = std::shared_ptr<const Page>;

// Returns the offset of the first of `entries` whose key is not below `key`, or their size.
size_t find_entry_offset(std::string_view entries, std::string_view key);

// The newest entries of recently scanned key ranges, as disjoint pages that the store's writer
// keeps current. Reading a page costs neither RocksDB's merge of levels nor its skipping of old
// versions and deleted keys (journal/range-cache.md). Thread-safe, with one writer.
class RangeCache {
 public:
  // A scan ends a page at this size of Page::entries.
  static constexpr size_t kPageSize = size_t{8} << 10;

  struct Lookup {
    PagePtr page;  // Null on a miss.
    // On a miss: where to look up next. The cache has nothing for the scan before that key.
    std::string next_key;
  };

  RangeCache(size_t capacity_bytes, Sequence sequence)
      : capacity_bytes_(capacity_bytes), sequence_(sequence), log_start_(sequence) {}

  size_t get_capacity() const { return capacity_bytes_; }

  // Finds the page that has the entries from `key` on in the state `sequence`, for a scan that ends
  // at `end_key`.
  Lookup find_page(std::string_view key, std::string_view end_key, Sequence sequence);

  // Has no effect if `page` overlaps another or may have been written since its sequence, or if the
  // cache is full and `may_evict` is false.
  void insert_page(PagePtr page, bool may_evict);

  // Call after the store has reached `sequence` by writing `mutations`, which are sorted by key,
  // and by changing `changed_ranges` in any other way.
  void apply_writes(std::span<const Mutation> mutations, std::span<const KeyRange> changed_ranges,
                    Sequence sequence, ValuePatcher& patcher);

 private:
  struct Slot {
    PagePtr page;
    bool is_referenced = true;
    uint8_t unread_write_count = 0;
  };
  using SlotMap = absl::btree_map<std::string, Slot, std::less<>>;  // By the end of the range.

  struct WrittenKey {
    Sequence sequence;
    std::string key;
  };

  struct PageWrite {
    PagePtr old_page;
    std::span<const Mutation> mutations;
    PagePtr new_page;
  };

  // These require mutex_.
  SlotMap::iterator erase_slot(SlotMap::iterator slot);
  bool is_written_since_read(const Page& page) const;
  void evict_pages();
  void log_keys(std::span<const Mutation> mutations, bool has_changed_ranges, Sequence sequence);
  std::vector<PageWrite> list_page_writes(std::span<const Mutation> mutations);

  const size_t capacity_bytes_;
  std::mutex mutex_;
  SlotMap slots_;
  size_t size_bytes_ = 0;
  std::string clock_hand_;  // Where the next eviction starts.
  Sequence sequence_;       // The pages reflect all writes up to this state.

  // Every key written after log_start_, which validates the pages of scans that are in progress.
  std::deque<WrittenKey> log_;
  Sequence log_start_;
  size_t keys_since_miss_ = 0;
};

// Returns a forward iterator over `range` in the state `sequence`. It reads what `cache` lacks with
// the iterators of `read_range`, and inserts that. `cache` must outlive it.
std::unique_ptr<Iterator> create_caching_iterator(
    RangeCache& cache, Sequence sequence, KeyRange range,
    std::function<std::unique_ptr<Iterator>(KeyRange)> read_range);

}  // namespace walshift::storage
