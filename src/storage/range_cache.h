#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <cstring>
#include <deque>
#include <memory>
#include <span>
#include <string>

#include "common/mutex.h"
#include "storage/batch.h"
#include "storage/cache_budget.h"
#include "storage/gap_cache.h"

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

// Returns the offset of the first of `entries` whose key is not below `key`, or their size.
size_t find_entry_offset(std::string_view entries, std::string_view key);

// Advances `source` past the entries of one page, and returns them in its order. A scan's first
// page is short, since a scan below a LIMIT should not pay for a whole one.
std::string read_page_entries(Iterator& source, bool is_first_page);

// The newest entries of recently scanned key ranges, as disjoint pages that the store's writer
// keeps current. Reading a page costs neither RocksDB's merge of levels nor its skipping of old
// versions and deleted keys (journal/range-cache.md). Thread-safe, with one writer.
class RangeCache final : public CacheBudget::Cache {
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

  RangeCache(const std::shared_ptr<CacheBudget>& budget, Sequence sequence)
      : Cache(budget), sequence_(sequence), log_start_(sequence) {}

  // Finds pages that have the entries from `key` on in the state `sequence`, for a scan that ends
  // at `end_key`.
  Lookup find_pages(std::string_view key, std::string_view end_key, Sequence sequence,
                    size_t max_page_count);

  // Likewise finds the page that has the last entries of `range`, for a backward scan.
  Lookup find_last_page(const KeyRange& range, Sequence sequence);

  // Has no effect if `page` overlaps another or may have been written since its sequence, or if the
  // budget is full and `may_evict` is false.
  void insert_page(PagePtr page, bool may_evict);
  // Inserts and returns `page`. One long scan may fill free space, but it displaces only a part of
  // the cache.
  PagePtr add_scanned_page(Page page, CacheFillCounter& fill_counter);

  // Examines the next few pages, and visits those that find_pages has returned since the previous
  // pass of `cursor` began. Returns true at the end of a pass. `visit_range` runs under the mutex.
  bool visit_hit_ranges(Cursor& cursor, const std::function<void(const KeyRange&)>& visit_range);

  // Call after the store has reached `sequence` by writing `mutations`, which are sorted by key,
  // and by changing `changed_ranges` in any other way.
  void apply_writes(std::span<const Mutation> mutations, std::span<const KeyRange> changed_ranges,
                    Sequence sequence, ValuePatcher& patcher);

  // For the ranges that scans read from RocksDB instead.
  GapCache& get_gaps() { return gaps_; }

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

  size_t advance_eviction() override;

  const PagePtr& record_hit(Slot& slot) REQUIRES(mutex_);
  SlotMap::iterator erase_slot(SlotMap::iterator slot) REQUIRES(mutex_);
  bool is_written_since_read(const Page& page) const REQUIRES(mutex_);
  void log_keys(std::span<const Mutation> mutations, bool has_changed_ranges, Sequence sequence)
      REQUIRES(mutex_);
  std::vector<PageWrite> list_page_writes(std::span<const Mutation> mutations) REQUIRES(mutex_);
  // Replaces the adjacent empty pages before `end_key` with one. It stops at a page that is not
  // older than `sequence_limit`, so that scans in progress still find the result.
  void merge_empty_pages(const std::string& end_key, Sequence sequence_limit) REQUIRES(mutex_);

  Mutex mutex_;
  SlotMap slots_ GUARDED_BY(mutex_);
  uint64_t hit_count_ GUARDED_BY(mutex_) = 0;
  std::string clock_hand_ GUARDED_BY(mutex_);  // The end of the last page that eviction has passed.
  size_t spared_page_count_ GUARDED_BY(mutex_) = 0;  // Since the last eviction.
  Sequence sequence_ GUARDED_BY(mutex_);  // The pages reflect all writes up to this state.

  // Every key written after log_start_, which validates the pages of scans that are in progress.
  std::deque<WrittenKey> log_ GUARDED_BY(mutex_);
  Sequence log_start_ GUARDED_BY(mutex_);
  size_t keys_since_miss_ GUARDED_BY(mutex_) = 0;

  GapCache gaps_;
};

using RangeReader = std::function<std::unique_ptr<Iterator>(KeyRange)>;

// Returns a forward iterator over `range` in the state `sequence`. It reads what `cache` lacks with
// the iterators of `read_range`, and inserts that. `cache` must outlive it, like `fill_counter` if
// that is not null.
std::unique_ptr<Iterator> create_caching_iterator(RangeCache& cache, Sequence sequence,
                                                  KeyRange range, RangeReader read_range,
                                                  CacheFillCounter* fill_counter = nullptr);
// The same in descending order, which the iterators of `read_range` must have too.
std::unique_ptr<Iterator> create_backward_caching_iterator(
    RangeCache& cache, Sequence sequence, KeyRange range, RangeReader read_range,
    CacheFillCounter* fill_counter = nullptr);

}  // namespace walshift::storage
