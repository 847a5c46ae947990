#include "storage/value_cache.h"

#include <algorithm>

#include "common/arithmetic.h"
#include "common/checksum.h"
#include "storage/prefetch.h"
#include "storage/rocksdb_adapter.h"

namespace walshift::storage {
namespace {

constexpr size_t kMinShardSize = 16 * ValueShard::kBlockSize;
// A shard resizes its index under its mutex, so a large cache has more than enough for concurrency.
constexpr size_t kMaxShardSize = size_t{16} << 20;
constexpr size_t kConcurrentShardCount = 128;

size_t compute_shard_count(size_t capacity_bytes) {
  return std::clamp<size_t>(capacity_bytes / kMinShardSize, 1,
                            std::max(kConcurrentShardCount, capacity_bytes / kMaxShardSize));
}

}  // namespace

ValueCache::ValueCache(const std::shared_ptr<CacheBudget>& budget)
    : Cache(budget), shards_(compute_shard_count(budget->get_capacity())) {}

ValueShard& ValueCache::get_shard(uint64_t hash) {
  return shards_[(static_cast<uint32_t>(hash) * shards_.size()) >> 32];
}

std::atomic<Sequence>& ValueCache::get_write_sequence(uint64_t hash) {
  return write_sequences_[hash % write_sequences_.size()];
}

uint64_t ValueCache::register_block(ValueShard& shard) {
  record_size_change(0, ValueShard::kBlockSize);
  const size_t free_count = get_budget().get_free_size() / ValueShard::kBlockSize;
  const LockGuard guard(block_mutex_);
  block_shards_.push_back(&shard);
  // The blocks that the next quarter of the cache's insertions will evict.
  eviction_horizon_ = evicted_block_count_ +
                      subtract_saturating((block_shards_.size() + free_count) / 4, free_count);
  return evicted_block_count_ + block_shards_.size() - 1;
}

size_t ValueCache::advance_eviction() {
  UniqueLock lock(block_mutex_);
  if (block_shards_.empty()) {
    return 0;
  }
  ValueShard& shard = *block_shards_.front();
  block_shards_.pop_front();
  eviction_horizon_ = ++evicted_block_count_ + block_shards_.size() / 4;
  lock.unlock();
  const LockGuard guard(shard.mutex);
  shard.evict_oldest_block(*this);
  record_size_change(ValueShard::kBlockSize, 0);
  return ValueShard::kBlockSize;
}

bool ValueCache::find_value(std::string_view key, Sequence sequence, std::string& value) {
  const uint64_t hash = compute_checksum(key);
  ValueShard& shard = get_shard(hash);
  UniqueLock lock(shard.mutex);
  if (sequence != kNewestState && sequence > finished_sequence_ &&
      sequence == get_write_sequence(hash)) {
    return false;  // The snapshot has a batch that the shard may lack.
  }
  ValueShard::Slot* slot = shard.find_slot(hash, key);
  if (slot == nullptr) {
    return false;
  }
  ValueShard::Entry& entry = shard.get_entry(*slot);
  if (entry.sequence > sequence) {
    return false;
  }
  value = entry.get_value();
  if (shard.get_block_number(*slot) < eviction_horizon_.load(std::memory_order_relaxed)) {
    *slot = 0;
    shard.append_entry(*this, hash, key, entry.sequence, value);
    lock.unlock();
    get_budget().enforce_capacity();
  }
  return true;
}

void ValueCache::insert_value(std::string_view key, Sequence sequence, std::string_view value,
                              Sequence last_sequence) {
  const uint64_t hash = compute_checksum(key);
  ValueShard& shard = get_shard(hash);
  UniqueLock lock(shard.mutex);
  if (get_write_sequence(hash) <= sequence && shard.find_slot(hash, key) == nullptr) {
    shard.append_entry(*this, hash, key, last_sequence, value);
    lock.unlock();
    get_budget().enforce_capacity();
  }
}

void ValueCache::prefetch_entries(std::span<const uint64_t> hashes) {
  for (const uint64_t hash : hashes) {
    get_shard(hash).prefetch_bucket(hash);
  }
  for (const uint64_t hash : hashes) {
    ValueShard& shard = get_shard(hash);
    const LockGuard guard(shard.mutex);
    shard.prefetch_entry(hash);
  }
}

bool ValueCache::visit_new_keys(Cursor& cursor,
                                const std::function<void(std::string_view)>& visit_key) {
  cursor.positions.resize(shards_.size());
  ValueShard::Position& position = cursor.positions[cursor.shard_index];
  ValueShard& shard = shards_[cursor.shard_index];
  const LockGuard guard(shard.mutex);
  if (cursor.end_position == 0) {
    cursor.end_position = shard.get_end();
  }
  position = shard.visit_keys(position, cursor.end_position, visit_key);
  if (position < cursor.end_position) {
    return false;
  }
  cursor.end_position = 0;
  cursor.shard_index = (cursor.shard_index + 1) % shards_.size();
  return cursor.shard_index == 0;
}

void ValueCache::begin_write(const Batch& batch, Sequence sequence) {
  written_hashes_.clear();
  batch.visit_keys([&](std::span<const Mutation> mutations) {
    const uint64_t hash = written_hashes_.emplace_back(compute_checksum(mutations.front().key));
    // RocksDB's publication of `sequence` makes this visible to those who read the batch.
    get_write_sequence(hash).store(sequence, std::memory_order_release);
  });
  if (!batch.get_erased_ranges().empty()) {
    for (std::atomic<Sequence>& write_sequence : write_sequences_) {
      write_sequence.store(sequence, std::memory_order_release);
    }
  }
}

void ValueCache::finish_write(const Batch& batch, Sequence sequence, ValuePatcher& patcher) {
  size_t index = 0;
  batch.visit_keys([&](std::span<const Mutation> mutations) {
    const std::span hashes = std::span(written_hashes_).subspan(index);
    if (index++ % kPrefetchGroupSize == 0 && hashes.size() > 1) {
      prefetch_entries(hashes.first(std::min(hashes.size(), kPrefetchGroupSize)));
    }
    update_entry(hashes.front(), mutations, sequence, patcher);
  });
  for (const KeyRange& range : batch.get_erased_ranges()) {
    for (ValueShard& shard : shards_) {
      const LockGuard guard(shard.mutex);
      shard.erase_range(range);
    }
  }
  finished_sequence_ = sequence;
  get_budget().enforce_capacity();
}

void ValueCache::update_entry(uint64_t hash, std::span<const Mutation> mutations, Sequence sequence,
                              ValuePatcher& patcher) {
  const std::string_view key = mutations.front().key;
  ValueShard& shard = get_shard(hash);
  const LockGuard guard(shard.mutex);
  ValueShard::Slot* slot = shard.find_slot(hash, key);
  // A reader may already have inserted the result of this batch.
  if (slot == nullptr || shard.get_entry(*slot).sequence == sequence) {
    return;
  }
  write_buffer_ = shard.get_entry(*slot).get_value();
  for (const Mutation& mutation : mutations) {
    patcher.apply_mutation(write_buffer_, mutation);
  }
  if (write_buffer_.empty()) {
    *slot = 0;
  } else if (!shard.try_overwrite_entry(*slot, sequence, write_buffer_)) {
    *slot = 0;
    shard.append_entry(*this, hash, key, sequence, write_buffer_);
  }
}

}  // namespace walshift::storage
