#include "runtime/task.h"
#include "storage/prefetch.h"
#include "storage/range_cache.h"

namespace walshift::storage {
namespace {

class CachingIterator final : public Iterator {
 public:
  CachingIterator(RangeCache& cache, Sequence sequence, KeyRange range, RangeReader read_range,
                  CacheFillCounter* fill_counter)
      : cache_(cache),
        sequence_(sequence),
        read_range_(std::move(read_range)),
        unread_range_(std::move(range)),
        fill_counter_(fill_counter != nullptr ? *fill_counter : own_fill_counter_) {
    advance();
  }

  bool is_valid() const override { return is_valid_; }
  std::string_view get_key() const override { return entry_.key; }
  VersionedValue get_value() const override { return entry_.value; }

  void advance() override {
    is_valid_ = !entries_.empty() || load_entries();
    if (is_valid_) {
      entry_ = PageEntry::decode(entries_);
      entries_.remove_prefix(entry_.get_size());
      // Each entry's address depends on the previous entry, so the processor does not load ahead.
      const std::string_view bytes = unfetched_bytes_.substr(0, entry_.get_size());
      prefetch_bytes(bytes);
      unfetched_bytes_.remove_prefix(bytes.size());
    }
  }

 private:
  static constexpr size_t kFirstLookupPageCount = 4;
  static constexpr size_t kLookupPageCount = 16;

  // Returns false at the end of the range.
  [[gnu::noinline]] bool load_entries() {
    while (entries_.empty() && unread_range_.begin < unread_range_.end) {
      runtime::yield_if_due(runtime::Interrupts::kNone);
      page_ = find_or_read_page();
      entries_ = page_->entries;
      if (page_->range.begin < unread_range_.begin) {
        entries_.remove_prefix(find_entry_offset(entries_, unread_range_.begin));
      }
      if (page_->range.end > unread_range_.end) {
        entries_ = entries_.substr(0, find_entry_offset(entries_, unread_range_.end));
      }
      unread_range_.begin = page_->range.end;
    }
    return !entries_.empty();
  }

  PagePtr find_or_read_page() {
    if (source_ == nullptr && page_index_ == lookup_.pages.size()) {
      lookup_ = cache_.find_pages(unread_range_.begin, unread_range_.end, sequence_,
                                  page_ ? kLookupPageCount : kFirstLookupPageCount);
      page_index_ = 0;
      if (lookup_.pages.empty()) {
        source_ = read_range_({unread_range_.begin, lookup_.next_key});
      } else {
        prefetch_bytes(lookup_.pages[0]->entries);
      }
    }
    if (source_ == nullptr) {
      const bool is_last = ++page_index_ == lookup_.pages.size();
      unfetched_bytes_ = is_last ? std::string_view() : lookup_.pages[page_index_]->entries;
      return std::move(lookup_.pages[page_index_ - 1]);
    }
    return cache_.add_scanned_page(read_page(), fill_counter_);
  }

  Page read_page() {
    Page page{{unread_range_.begin, lookup_.next_key},
              sequence_,
              read_page_entries(*source_, page_ == nullptr)};
    if (source_->is_valid()) {
      page.range.end = source_->get_key();
    } else {
      source_.reset();
    }
    if (page.entries.size() < RangeCache::kPageSize * 3 / 4) {
      page.entries.shrink_to_fit();
    }
    return page;
  }

  RangeCache& cache_;
  const Sequence sequence_;
  const RangeReader read_range_;
  KeyRange unread_range_;  // What follows page_.

  RangeCache::Lookup lookup_;
  size_t page_index_ = 0;             // Of the next page of lookup_.
  std::string_view unfetched_bytes_;  // Of that page, which is prefetched while page_ is read.
  std::unique_ptr<Iterator> source_;  // Reads up to lookup_.next_key; null between misses.
  CacheFillCounter own_fill_counter_ = 0;
  CacheFillCounter& fill_counter_;

  PagePtr page_;
  std::string_view entries_;  // Those of page_ that follow the current one.
  bool is_valid_ = false;
  PageEntry entry_;
};

}  // namespace

std::unique_ptr<Iterator> create_caching_iterator(RangeCache& cache, Sequence sequence,
                                                  KeyRange range, RangeReader read_range,
                                                  CacheFillCounter* fill_counter) {
  return std::make_unique<CachingIterator>(cache, sequence, std::move(range), std::move(read_range),
                                           fill_counter);
}

}  // namespace walshift::storage
