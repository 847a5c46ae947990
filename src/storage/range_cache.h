#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <cstring>
#include <deque>
#include <memory>
#include <mutex>
#include <span>
#include <string>

#include "storage/batch.h"

namespace walshift::storage {

class ValuePatcher;

// An entry of a page: a Header, the key and the value.
struct PageEntry {
  struct Header {
    uint32_t key_size;
    uint32_t value_size;
    Lsn lsn;
  };

  // Returns the first of `entries`.
  static PageEntry decode(std::string_view entries) {
    Header header;
    std::memcpy(&header, entries.data(), sizeof(header));
    const char* key = entries.data() + sizeof(header);
    return {{key, header.key_size}, {header.lsn, {key + header.key_size, header.value_size}}};
  }
  void append_to(std::string& entries) const;
  size_t get_size() const { return sizeof(Header) + key.size() + value.bytes.size(); }

  std::string_view key;
  VersionedValue value;
};

// All entries of a key range. Immutable once it is shared.
struct Page {
  KeyRange range;
  Sequence sequence = 0;  // The oldest state that is known to have exactly these entries.
  std::string entries;    // In key order.
};
using PagePtr = std::shared_ptr<const Page>;

// Each entry's address depends on the entry before it, so the processor does not load them ahead.
inline void prefetch_bytes(std::string_view bytes) {
  constexpr size_t kCacheLineSize = 64;
  for (size_t offset = 0; offset < bytes.size(); offset += kCacheLineSize) {
    __builtin_prefetch(bytes.data() + offset);
  }
}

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
    absl::InlinedVector<PagePtr, 4> pages;  // Adjacent, in key order. Empty on a miss.
    // On a miss: where to look up next. The cache has nothing for the scan before that key.
    std::string next_key;
  };

  struct Cursor {
    std::string key;                  // The end of the last page that this pass has examined.
    uint64_t previous_hit_count = 0;  // hit_count_ at the start of the previous pass.
    uint64_t hit_count = 0;           // At the start of this pass.
  };

  RangeCache(size_t capacity_bytes, Sequence sequence)
      : capacity_bytes_(capacity_bytes), sequence_(sequence), log_start_(sequence) {}

  size_t get_capacity() const { return capacity_bytes_; }

  // Finds pages that have the entries from `key` on in the state `sequence`, for a scan that ends
  // at `end_key`.
  Lookup find_pages(std::string_view key, std::string_view end_key, Sequence sequence,
                    size_t max_page_count);

  // Has no effect if `page` overlaps another or may have been written since its sequence, or if the
  // cache is full and `may_evict` is false.
  void insert_page(PagePtr page, bool may_evict);

  // Examines the next few pages, and visits those that find_pages has returned since the previous
  // pass of `cursor` began. Returns true at the end of a pass. `visit_range` runs under the mutex.
  bool visit_hit_ranges(Cursor& cursor, const std::function<void(const KeyRange&)>& visit_range);

  // Call after the store has reached `sequence` by writing `mutations`, which are sorted by key,
  // and by changing `changed_ranges` in any other way.
  void apply_writes(std::span<const Mutation> mutations, std::span<const KeyRange> changed_ranges,
                    Sequence sequence, ValuePatcher& patcher);

 private:
  struct Slot {
    PagePtr page;
    bool is_referenced = true;
    uint8_t unread_write_count = 0;
    uint64_t last_hit_number : 48 = 0;  // A value of hit_count_.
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
  uint64_t hit_count_ = 0;
  std::string clock_hand_;  // Where the next eviction starts.
  Sequence sequence_;       // The pages reflect all writes up to this state.

  // Every key written after log_start_, which validates the pages of scans that are in progress.
  std::deque<WrittenKey> log_;
  Sequence log_start_;
  size_t keys_since_miss_ = 0;
};

// Returns a forward iterator over `range` in the state `sequence`. It reads what `cache` lacks with
// the iterators of `read_range`, and inserts that. `cache` must outlive it, like `fill_counter` if
// that is not null.
std::unique_ptr<Iterator> create_caching_iterator(
    RangeCache& cache, Sequence sequence, KeyRange range,
    std::function<std::unique_ptr<Iterator>(KeyRange)> read_range,
    CacheFillCounter* fill_counter = nullptr);

}  // namespace walshift::storage
