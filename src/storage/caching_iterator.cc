#include "common/bytes.h"
#include "runtime/task.h"
#include "storage/range_cache.h"
#include "storage/rocksdb_adapter.h"

namespace walshift::storage {
namespace {

class CachingIterator final : public Iterator {
 public:
  CachingIterator(RangeCache& cache, Sequence sequence, KeyRange range,
                  std::function<std::unique_ptr<Iterator>(KeyRange)> read_range)
      : cache_(cache),
        sequence_(sequence),
        read_range_(std::move(read_range)),
        unread_range_(std::move(range)) {
    advance();
  }

  bool is_valid() const override { return is_valid_; }
  std::string_view get_key() const override { return key_; }
  VersionedValue get_value() const override { return decode_versioned_value(value_); }

  void advance() override {
    is_valid_ = !entries_.empty() || load_entries();
    if (is_valid_) {
      ByteReader reader(entries_);
      key_ = reader.read_string();
      value_ = reader.read_string();
      entries_ = reader.get_remaining();
    }
  }

 private:
  // A scan below a LIMIT should not pay for a whole page.
  static constexpr size_t kFirstPageEntryCount = 16;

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
    if (source_ == nullptr) {
      RangeCache::Lookup lookup =
          cache_.find_page(unread_range_.begin, unread_range_.end, sequence_);
      if (lookup.page) {
        return std::move(lookup.page);
      }
      source_end_ = std::move(lookup.next_key);
      source_ = read_range_({unread_range_.begin, source_end_});
    }
    PagePtr page = std::make_shared<const Page>(read_page());
    // One long scan may fill free space, but it displaces only a part of the cache.
    read_size_ += page->entries.size();
    cache_.insert_page(page, /*may_evict=*/read_size_ <= cache_.get_capacity() / 4);
    return page;
  }

  Page read_page() {
    Page page{{unread_range_.begin, source_end_}, sequence_};
    const size_t max_entry_count = page_ ? SIZE_MAX : kFirstPageEntryCount;
    page.entries.reserve(RangeCache::kPageSize - 1);
    for (size_t count = 0; source_->is_valid(); ++count, source_->advance()) {
      const std::string_view key = source_->get_key();
      const VersionedValue value = source_->get_value();
      const size_t size = Page::kMaxEntryHeaderSize + key.size() + value.bytes.size();
      if (count == max_entry_count ||
          (count > 0 && page.entries.size() + size >= RangeCache::kPageSize)) {
        page.range.end = key;
        break;
      }
      page.add_entry(key, value);
    }
    if (!source_->is_valid()) {
      source_.reset();
    }
    if (page.entries.size() < RangeCache::kPageSize * 3 / 4) {
      page.entries.shrink_to_fit();
    }
    return page;
  }

  RangeCache& cache_;
  const Sequence sequence_;
  const std::function<std::unique_ptr<Iterator>(KeyRange)> read_range_;
  KeyRange unread_range_;  // What follows page_.

  std::unique_ptr<Iterator> source_;  // Reads up to source_end_; null between misses.
  std::string source_end_;
  size_t read_size_ = 0;

  PagePtr page_;
  std::string_view entries_;  // Those of page_ that follow the current one.
  bool is_valid_ = false;
  std::string_view key_;
  std::string_view value_;
};

}  // namespace

std::unique_ptr<Iterator> create_caching_iterator(
    RangeCache& cache, Sequence sequence, KeyRange range,
    std::function<std::unique_ptr<Iterator>(KeyRange)> read_range) {
  return std::make_unique<CachingIterator>(cache, sequence, std::move(range),
                                           std::move(read_range));
}

}  // namespace walshift::storage
