#include "storage/value_shard.h"

#include <algorithm>

#include "common/checksum.h"
#include "storage/prefetch.h"

namespace walshift::storage {
namespace {

// A full bucket loses its oldest entry. At this load, that happens to 0.2% of the entries.
constexpr size_t kMaxEntriesPerBucket = 3;
constexpr size_t kMinBucketCount = 8;
constexpr size_t kMaxErasureCount = 16;
constexpr size_t kVisitedSizePerLock = 4096;
constexpr size_t kPrefetchedEntrySize = 256;

size_t compute_entry_size(size_t byte_count) {
  constexpr size_t kUnitSize = sizeof(ValueShard::Entry);
  return (2 * kUnitSize + byte_count - 1) / kUnitSize * kUnitSize;
}

}  // namespace

size_t ValueShard::get_bucket_index(uint64_t hash) const {
  return ((hash >> 32) * bucket_count_.load(std::memory_order_relaxed)) >> 32;
}

bool ValueShard::may_match(Slot slot, uint64_t hash) const {
  return get_tag(slot) == get_tag(hash) && get_position(slot) >= begin_;
}

bool ValueShard::is_erased(std::string_view key, Position position) const {
  return std::ranges::any_of(erasures_, [&](const Erasure& erasure) {
    return position < erasure.end && key >= erasure.range.begin && key < erasure.range.end;
  });
}

void ValueShard::prefetch_bucket(uint64_t hash) const {
  __builtin_prefetch(reinterpret_cast<const void*>(bucket_address_.load(std::memory_order_relaxed) +
                                                   get_bucket_index(hash) * sizeof(Bucket)));
}

void ValueShard::prefetch_entry(uint64_t hash) const {
  if (begin_ == end_) {
    return;
  }
  for (const Slot slot : buckets_[get_bucket_index(hash)]) {
    if (may_match(slot, hash)) {
      const size_t max_size = kBlockSize - get_position(slot) % kBlockSize;
      prefetch_bytes({reinterpret_cast<const char*>(&get_entry(slot)),
                      std::min(max_size, kPrefetchedEntrySize)});
    }
  }
}

ValueShard::Slot* ValueShard::find_slot(uint64_t hash, std::string_view key) const {
  if (begin_ == end_) {
    return nullptr;
  }
  for (Slot& slot : buckets_[get_bucket_index(hash)]) {
    if (may_match(slot, hash) && get_entry(slot).get_key() == key &&
        !is_erased(key, get_position(slot))) {
      return &slot;
    }
  }
  return nullptr;
}

void ValueShard::insert_slot(uint64_t hash, Slot slot) {
  Slot& oldest_slot = *std::ranges::min_element(buckets_[get_bucket_index(hash)]);
  oldest_slot = std::max(oldest_slot, slot);
}

void ValueShard::resize_index(Owner& owner) {
  const size_t count = std::max(2 * entry_count_ / kMaxEntriesPerBucket, kMinBucketCount);
  const auto old_buckets = std::exchange(buckets_, std::make_unique<Bucket[]>(count));
  const size_t old_count = bucket_count_.exchange(count);
  bucket_address_ = reinterpret_cast<uintptr_t>(buckets_.get());
  owner.record_index_size(old_count * sizeof(Bucket), count * sizeof(Bucket));
  for (const Bucket& bucket : std::span(old_buckets.get(), old_count)) {
    for (const Slot slot : bucket) {
      if (get_position(slot) >= begin_) {
        __builtin_prefetch(&get_entry(slot));
      }
    }
    for (const Slot slot : bucket) {
      if (get_position(slot) >= begin_) {
        insert_slot(compute_checksum(get_entry(slot).get_key()), slot);
      }
    }
  }
}

void ValueShard::append_entry(Owner& owner, uint64_t hash, std::string_view key, Sequence sequence,
                              std::string_view value) {
  const size_t size = compute_entry_size(key.size() + value.size());
  if (size > kBlockSize) {
    return;
  }
  if (entry_count_ >= bucket_count_ * kMaxEntriesPerBucket) {
    resize_index(owner);
  }
  if (const Position block_end = first_block_position_ + blocks_.size() * kBlockSize;
      end_ + size > block_end) {
    if (end_ < block_end) {  // An entry without a key fills the block.
      get_entry_at(end_) = {.allocated_size = static_cast<uint32_t>(block_end - end_)};
    }
    end_ = block_end;
    blocks_.push_back({std::make_unique_for_overwrite<Entry[]>(kBlockSize / sizeof(Entry)),
                       owner.register_block(*this)});
  }
  Entry& entry = get_entry_at(end_);
  entry = {sequence, static_cast<uint32_t>(size), static_cast<uint16_t>(key.size()),
           static_cast<uint16_t>(value.size())};
  std::ranges::copy(value, std::ranges::copy(key, entry.get_bytes()).out);
  insert_slot(hash, ((end_ / sizeof(Entry)) << kTagBitCount) | get_tag(hash));
  end_ += size;
  ++blocks_.back().entry_count;
  ++entry_count_;
}

bool ValueShard::try_overwrite_entry(Slot slot, Sequence sequence, std::string_view value) const {
  Entry& entry = get_entry(slot);
  if (compute_entry_size(entry.key_size + value.size()) > entry.allocated_size) {
    return false;
  }
  entry.sequence = sequence;
  entry.value_size = static_cast<uint16_t>(value.size());
  std::ranges::copy(value, entry.get_bytes() + entry.key_size);
  return true;
}

void ValueShard::erase_range(const KeyRange& range) {
  if (begin_ == end_) {
    return;
  }
  erasures_.push_back({range, end_});
  if (erasures_.size() > kMaxErasureCount) {
    begin_ = std::max(begin_, erasures_.front().end);
  }
  std::erase_if(erasures_,
                [&](const Erasure& erasure) REQUIRES(mutex) { return erasure.end <= begin_; });
}

void ValueShard::evict_oldest_block(Owner& owner) {
  entry_count_ -= blocks_.front().entry_count;
  blocks_.erase(blocks_.begin());
  first_block_position_ += kBlockSize;
  begin_ = std::max(begin_, first_block_position_);
  end_ = std::max(end_, first_block_position_);
  std::erase_if(erasures_,
                [&](const Erasure& erasure) REQUIRES(mutex) { return erasure.end <= begin_; });
  if (bucket_count_ > std::max(2 * entry_count_, kMinBucketCount)) {
    resize_index(owner);
  }
}

ValueShard::Position ValueShard::visit_keys(
    Position position, Position end, const std::function<void(std::string_view)>& visit_key) const {
  position = std::max(position, begin_);
  end = std::min(end, position + kVisitedSizePerLock);
  for (; position < end; position += get_entry_at(position).allocated_size) {
    const std::string_view key = get_entry_at(position).get_key();
    if (find_slot(compute_checksum(key), key) != nullptr) {
      visit_key(key);
    }
  }
  return position;
}

}  // namespace walshift::storage
