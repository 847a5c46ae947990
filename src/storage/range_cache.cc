#include "storage/range_cache.h"

#include <algorithm>

#include "storage/prefetch.h"
#include "storage/rocksdb_adapter.h"

namespace walshift::storage {
namespace {

// The writer copies a page to change it, so it drops one that is large or that no scan reads.
constexpr size_t kMaxPageSize = 2 * RangeCache::kPageSize;
constexpr uint8_t kMaxUnreadWriteCount = 4;

// These two bound the time for which a scan holds the mutex.
constexpr size_t kMaxLogLength = 1024;
constexpr size_t kMaxSkippedPageCount = 64;

size_t get_page_size(const Page& page) {
  constexpr size_t kOverheadSize = 256;
  return kOverheadSize + page.range.begin.size() + 2 * page.range.end.size() +
         page.entries.capacity();
}

// Returns null if the result is too large to cache.
PagePtr rewrite_page(const Page& old_page, std::span<const Mutation> mutations, Sequence sequence,
                     ValuePatcher& patcher) {
  size_t size = old_page.entries.size();
  for (const Mutation& mutation : mutations) {
    size += sizeof(PageEntry::Header) + mutation.key.size() + mutation.value.size();
  }
  if (size > kMaxPageSize) {
    return nullptr;
  }
  prefetch_bytes(old_page.entries);
  Page page{old_page.range, sequence};
  page.entries.reserve(size);
  std::string_view remaining = old_page.entries;
  std::string value;  // Empty while the key is absent.
  for (auto mutation = mutations.begin(); mutation != mutations.end();) {
    const std::string_view key = mutation->key;
    const size_t offset = find_entry_offset(remaining, key);
    page.entries += remaining.substr(0, offset);
    remaining.remove_prefix(offset);
    value.clear();
    if (!remaining.empty() && PageEntry::decode(remaining).key == key) {
      const PageEntry entry = PageEntry::decode(remaining);
      encode_versioned_value(entry.value, value);
      remaining.remove_prefix(entry.get_size());
    }
    for (; mutation != mutations.end() && mutation->key == key; ++mutation) {
      patcher.apply_mutation(value, *mutation);
    }
    if (!value.empty()) {
      PageEntry{key, decode_versioned_value(value)}.append_to(page.entries);
    }
  }
  page.entries += remaining;
  return std::make_shared<const Page>(std::move(page));
}

}  // namespace

void PageEntry::append_to(std::string& entries) const {
  const Header header{static_cast<uint32_t>(key.size()), static_cast<uint32_t>(value.bytes.size()),
                      value.lsn};
  entries.append(reinterpret_cast<const char*>(&header), sizeof(header));
  entries.append(key).append(value.bytes);
}

size_t find_entry_offset(std::string_view entries, std::string_view key) {
  size_t offset = 0;
  while (offset < entries.size()) {
    const PageEntry entry = PageEntry::decode(entries.substr(offset));
    if (entry.key >= key) {
      break;
    }
    offset += entry.get_size();
  }
  return offset;
}

std::string read_page_entries(Iterator& source, bool is_first_page) {
  constexpr size_t kFirstPageEntryCount = 16;
  const size_t max_entry_count = is_first_page ? kFirstPageEntryCount : SIZE_MAX;
  std::string entries;
  entries.reserve(RangeCache::kPageSize - 1);
  for (size_t count = 0; count < max_entry_count && source.is_valid(); ++count, source.advance()) {
    const PageEntry entry{source.get_key(), source.get_value()};
    if (count > 0 && entries.size() + entry.get_size() >= RangeCache::kPageSize) {
      break;
    }
    entry.append_to(entries);
  }
  return entries;
}

const PagePtr& RangeCache::record_hit(Slot& slot) {
  slot.is_referenced = true;
  slot.unread_write_count = 0;
  slot.last_hit_number = ++hit_count_;
  return slot.page;
}

RangeCache::Lookup RangeCache::find_pages(std::string_view key, std::string_view end_key,
                                          Sequence sequence, size_t max_page_count) {
  Lookup lookup;
  const LockGuard guard(mutex_);
  size_t skipped_count = 0;
  for (auto slot = sequence <= sequence_ ? slots_.upper_bound(key) : slots_.end();
       slot != slots_.end() && slot->second.page->range.begin < end_key; ++slot) {
    const PagePtr& page = slot->second.page;
    if (page->sequence > sequence && !lookup.pages.empty()) {
      break;
    }
    if (page->sequence > sequence && ++skipped_count < kMaxSkippedPageCount) {
      continue;
    }
    if (page->range.begin > key) {
      end_key = page->range.begin;
      break;
    }
    lookup.pages.push_back(record_hit(slot->second));
    key = page->range.end;
    if (lookup.pages.size() == max_page_count) {
      break;
    }
  }
  if (lookup.pages.empty()) {
    keys_since_miss_ = 0;
    lookup.next_key = end_key;
  }
  return lookup;
}

RangeCache::Lookup RangeCache::find_last_page(const KeyRange& range, Sequence sequence) {
  const LockGuard guard(mutex_);
  auto slot = slots_.lower_bound(range.end);
  if (slot != slots_.end() && slot->second.page->range.begin < range.end) {
    ++slot;
  }
  std::string_view next_key = range.begin;
  size_t skipped_count = 0;
  while (sequence <= sequence_ && slot != slots_.begin() && std::prev(slot)->first > range.begin) {
    const Page& page = *(--slot)->second.page;
    if (page.sequence > sequence && ++skipped_count < kMaxSkippedPageCount) {
      continue;
    }
    if (page.range.end >= range.end) {
      return {.pages = {record_hit(slot->second)}};
    }
    next_key = page.range.end;
    break;
  }
  keys_since_miss_ = 0;
  return {.next_key = std::string(next_key)};
}

bool RangeCache::visit_hit_ranges(Cursor& cursor,
                                  const std::function<void(const KeyRange&)>& visit_range) {
  constexpr size_t kPagesPerLock = 64;
  const LockGuard lock(mutex_);
  if (cursor.key.empty()) {
    cursor.previous_hit_count = std::exchange(cursor.hit_count, hit_count_);
    if (cursor.previous_hit_count == hit_count_) {
      return true;
    }
  }
  auto slot = slots_.upper_bound(cursor.key);
  for (size_t count = 0; count < kPagesPerLock && slot != slots_.end(); ++count, ++slot) {
    if (slot->second.last_hit_number > cursor.previous_hit_count &&
        slot->second.page->entries.size() <= kMaxPageSize) {
      visit_range(slot->second.page->range);
    }
  }
  cursor.key = slot == slots_.end() ? std::string() : std::prev(slot)->first;
  return cursor.key.empty();
}

void RangeCache::insert_page(PagePtr page, bool may_evict) {
  const size_t size = get_page_size(*page);
  UniqueLock lock(mutex_);
  keys_since_miss_ = 0;
  if (page->entries.size() > kMaxPageSize || (!may_evict && size > get_budget().get_free_size()) ||
      page->sequence > sequence_ || is_written_since_read(*page)) {
    return;
  }
  const auto next = slots_.upper_bound(page->range.begin);
  if (next == slots_.end() || next->second.page->range.begin >= page->range.end) {
    const std::string& end_key = page->range.end;
    slots_.try_emplace(next, end_key, Slot{std::move(page)});
    record_size_change(0, size);
    lock.unlock();
    get_budget().enforce_capacity();
  }
}

PagePtr RangeCache::add_scanned_page(Page page, CacheFillCounter& fill_counter) {
  const size_t fill_size = fill_counter += page.entries.size();
  PagePtr shared_page = std::make_shared<const Page>(std::move(page));
  insert_page(shared_page, /*may_evict=*/fill_size <= get_budget().get_capacity() / 8);
  return shared_page;
}

bool RangeCache::is_written_since_read(const Page& page) const {
  if (page.sequence < log_start_) {
    return true;
  }
  for (auto entry = log_.rbegin(); entry != log_.rend() && entry->sequence > page.sequence;
       ++entry) {
    if (entry->key >= page.range.begin && entry->key < page.range.end) {
      return true;
    }
  }
  return false;
}

RangeCache::SlotMap::iterator RangeCache::erase_slot(SlotMap::iterator slot) {
  record_size_change(get_page_size(*slot->second.page), 0);
  return slots_.erase(slot);
}

// The clock algorithm, in key order.
size_t RangeCache::advance_eviction() {
  const LockGuard guard(mutex_);
  if (slots_.empty()) {
    return 0;
  }
  auto slot = slots_.upper_bound(clock_hand_);
  if (slot == slots_.end()) {
    slot = slots_.begin();
  }
  clock_hand_ = slot->first;
  const size_t size = get_page_size(*slot->second.page);
  if (!std::exchange(slot->second.is_referenced, false) ||
      ++spared_page_count_ == kMaxSkippedPageCount) {
    spared_page_count_ = 0;
    erase_slot(slot);
  }
  return size;
}

// While no scan misses, no key is copied.
void RangeCache::log_keys(std::span<const Mutation> mutations, bool has_changed_ranges,
                          Sequence sequence) {
  keys_since_miss_ += mutations.size();
  if (keys_since_miss_ > kMaxLogLength || has_changed_ranges) {
    log_.clear();
    log_start_ = sequence;
    return;
  }
  for (const Mutation& mutation : mutations) {
    log_.push_back({sequence, std::string(mutation.key)});
  }
  for (; log_.size() > kMaxLogLength; log_.pop_front()) {
    log_start_ = log_.front().sequence;
  }
}

std::vector<RangeCache::PageWrite> RangeCache::list_page_writes(
    std::span<const Mutation> mutations) {
  std::vector<PageWrite> writes;
  while (!mutations.empty()) {
    const auto slot = slots_.upper_bound(mutations.front().key);
    if (slot == slots_.end()) {
      break;
    }
    const auto find_mutation = [&](std::string_view key) {
      return std::ranges::find_if(mutations,
                                  [&](const Mutation& mutation) { return mutation.key >= key; });
    };
    mutations = {find_mutation(slot->second.page->range.begin), mutations.end()};
    const std::span page_mutations(mutations.begin(), find_mutation(slot->first));
    mutations = mutations.subspan(page_mutations.size());
    if (page_mutations.empty()) {
      continue;
    }
    if (++slot->second.unread_write_count > kMaxUnreadWriteCount) {
      erase_slot(slot);
    } else {
      writes.push_back({slot->second.page, page_mutations});
    }
  }
  return writes;
}

// Otherwise a scan of a queue's head would visit a page for every few rows that were ever consumed.
void RangeCache::merge_empty_pages(const std::string& end_key, Sequence sequence_limit) {
  Page merged{{end_key, end_key}};
  for (auto slot = slots_.find(end_key); slot != slots_.end();
       slot = slots_.find(merged.range.begin)) {
    const Page& page = *slot->second.page;
    if (!page.entries.empty() || page.sequence >= sequence_limit) {
      break;
    }
    merged.range.begin = page.range.begin;
    merged.sequence = std::max(merged.sequence, page.sequence);
    erase_slot(slot);
  }
  if (merged.range.begin < end_key) {
    PagePtr page = std::make_shared<const Page>(std::move(merged));
    record_size_change(0, get_page_size(*page));
    slots_.try_emplace(end_key, Slot{std::move(page)});
  }
}

void RangeCache::apply_writes(std::span<const Mutation> mutations,
                              std::span<const KeyRange> changed_ranges, Sequence sequence,
                              ValuePatcher& patcher) {
  std::vector<PageWrite> writes;
  UniqueLock lock(mutex_);
  log_keys(mutations, !changed_ranges.empty(), sequence);
  for (const KeyRange& range : changed_ranges) {
    for (auto slot = slots_.upper_bound(range.begin);
         slot != slots_.end() && slot->second.page->range.begin < range.end;) {
      slot = erase_slot(slot);
    }
  }
  writes = list_page_writes(mutations);
  if (!writes.empty()) {
    // Meanwhile, scans of earlier states use the old pages, and the log rejects other pages with
    // these keys.
    lock.unlock();
    for (PageWrite& write : writes) {
      write.new_page = rewrite_page(*write.old_page, write.mutations, sequence, patcher);
    }
    lock.lock();
  }
  for (PageWrite& write : writes) {
    const auto slot = slots_.find(write.old_page->range.end);
    if (slot == slots_.end() || slot->second.page != write.old_page) {
      continue;
    }
    if (write.new_page) {
      record_size_change(get_page_size(*write.old_page), get_page_size(*write.new_page));
      slot->second.page = std::move(write.new_page);
      if (slot->second.page->entries.empty()) {
        merge_empty_pages(write.old_page->range.begin, sequence);
      }
    } else {
      erase_slot(slot);
    }
  }
  sequence_ = sequence;
  lock.unlock();
  get_budget().enforce_capacity();
}

}  // namespace walshift::storage
