#include <vector>

#include "runtime/task.h"
#include "storage/prefetch.h"
#include "storage/range_cache.h"

namespace walshift::storage {
namespace {

using EntryOffsets = absl::InlinedVector<uint32_t, 128>;

// Sets `offsets` to where each of `entries` begins. A page's entries link only to their successors.
void list_entry_offsets(std::string_view entries, EntryOffsets& offsets) {
  offsets.resize(0);  // Unlike clear, this keeps the capacity.
  for (size_t offset = 0; offset < entries.size();
       offset += PageEntry::decode(entries.substr(offset)).get_size()) {
    offsets.push_back(static_cast<uint32_t>(offset));
  }
}

class BackwardCachingIterator final : public Iterator {
 public:
  BackwardCachingIterator(RangeCache& cache, Sequence sequence, KeyRange range,
                          RangeReader read_range, CacheFillCounter* fill_counter)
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
    is_valid_ = !offsets_.empty() || load_entries();
    if (is_valid_) {
      entry_ = decode_entry(offsets_.back());
      offsets_.pop_back();
    }
  }

 private:
  PageEntry decode_entry(uint32_t offset) const {
    return PageEntry::decode(std::string_view(page_->entries).substr(offset));
  }

  // Returns false at the end of the range.
  [[gnu::noinline]] bool load_entries() {
    const auto find_offset = [&](std::string_view key) {
      return std::ranges::partition_point(
          offsets_, [&](uint32_t offset) { return decode_entry(offset).key < key; });
    };
    while (offsets_.empty() && unread_range_.begin < unread_range_.end) {
      runtime::yield_if_due(runtime::Interrupts::kNone);
      page_ = find_or_read_page();
      list_entry_offsets(page_->entries, offsets_);
      offsets_.erase(find_offset(unread_range_.end), offsets_.end());
      offsets_.erase(offsets_.begin(), find_offset(unread_range_.begin));
      unread_range_.end = page_->range.begin;
    }
    return !offsets_.empty();
  }

  PagePtr find_or_read_page() {
    if (source_ == nullptr) {
      RangeCache::Lookup lookup = cache_.find_last_page(unread_range_, sequence_);
      if (!lookup.pages.empty()) {
        prefetch_bytes(lookup.pages[0]->entries);
        return std::move(lookup.pages[0]);
      }
      source_begin_key_ = std::move(lookup.next_key);
      source_ = read_range_({source_begin_key_, unread_range_.end});
    }
    return cache_.add_scanned_page(read_page(), fill_counter_);
  }

  Page read_page() {
    std::string descending_entries = read_page_entries(*source_, page_ == nullptr);
    Page page{{source_begin_key_, unread_range_.end}, sequence_};
    page.entries.reserve(descending_entries.size());
    EntryOffsets offsets;
    for (list_entry_offsets(descending_entries, offsets); !offsets.empty(); offsets.pop_back()) {
      page.entries.append(descending_entries, offsets.back());
      descending_entries.resize(offsets.back());
    }
    if (source_->is_valid()) {
      page.range.begin = PageEntry::decode(page.entries).key;
    } else {
      source_.reset();
    }
    return page;
  }

  RangeCache& cache_;
  const Sequence sequence_;
  const RangeReader read_range_;
  KeyRange unread_range_;  // What precedes page_.

  std::unique_ptr<Iterator> source_;  // Reads down to source_begin_key_; null between misses.
  std::string source_begin_key_;
  CacheFillCounter own_fill_counter_ = 0;
  CacheFillCounter& fill_counter_;

  PagePtr page_;
  EntryOffsets offsets_;  // Of the entries of page_ in the range that precede the current one.
  bool is_valid_ = false;
  PageEntry entry_;
};

}  // namespace

std::unique_ptr<Iterator> create_backward_caching_iterator(RangeCache& cache, Sequence sequence,
                                                           KeyRange range, RangeReader read_range,
                                                           CacheFillCounter* fill_counter) {
  return std::make_unique<BackwardCachingIterator>(cache, sequence, std::move(range),
                                                   std::move(read_range), fill_counter);
}

}  // namespace walshift::storage
