#include "storage/value_cache.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <mutex>

#include "common/checksum.h"
#include "common/error.h"
#include "storage/rocksdb_adapter.h"

namespace walshift::storage {
namespace {

constexpr size_t kMinShardSize = size_t{256} << 10;
constexpr size_t kMaxShardCount = 128;
constexpr size_t kShardSizePerBucket = 1024;
constexpr size_t kMaxErasureCount = 16;
constexpr size_t kMaxEntrySize = size_t{64} << 10;
constexpr size_t kVisitedSizePerLock = 4096;

// The number of bytes that a shard had appended before an entry.
using Position = uint64_t;

// A slot has the low bits of an entry's hash, and its position in units of the entries' alignment.
// Zero is an unused slot.
constexpr int kTagBitCount = 12;
using Bucket = std::array<uint64_t, 8>;

// Followed by the key and the value.
struct alignas(16) Entry {
  static size_t compute_size(size_t byte_count) {
    return (2 * sizeof(Entry) + byte_count - 1) / sizeof(Entry) * sizeof(Entry);
  }

  char* get_bytes() { return reinterpret_cast<char*>(this + 1); }
  std::string_view get_key() { return {get_bytes(), key_size}; }
  std::string_view get_value() { return {get_bytes() + key_size, value_size}; }

  Sequence sequence;        // The oldest state that is known to have this value.
  uint32_t allocated_size;  // The distance to the next entry.
  uint16_t key_size;
  uint16_t value_size;
};
static_assert(kMaxEntrySize - sizeof(Entry) <= UINT16_MAX);

// Returns zeroed address space, of which only the touched pages use memory.
std::shared_ptr<void> map_memory(size_t size) {
  void* address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE,
                         MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (address == MAP_FAILED) {
    throw Error(sql_state::kOutOfMemory, "cannot map {} bytes for the row cache", size);
  }
  return {address, [size](void* unused_address) { ::munmap(unused_address, size); }};
}

}  // namespace

// The methods require `mutex`, except get_bucket.
class alignas(64) ValueCache::Shard {
 public:
  explicit Shard(std::span<char> memory)
      : buckets_(reinterpret_cast<Bucket*>(memory.data()), memory.size() / kShardSizePerBucket),
        ring_(memory.data() + buckets_.size_bytes()),
        max_entry_size_(std::min(memory.size() / 16, kMaxEntrySize)),
        // An entry that starts near the ring's end continues past it.
        ring_size_(memory.size() - buckets_.size_bytes() - max_entry_size_) {}

  Bucket& get_bucket(uint64_t hash) const {
    return buckets_[((hash >> 32) * buckets_.size()) >> 32];
  }

  Entry& get_entry(uint64_t slot) const { return get_entry_at(get_position(slot)); }

  Position get_end() const { return end_; }

  // Visits the keys of a few entries from `position` on, and returns the position after them.
  Position visit_keys(Position position, Position end,
                      const std::function<void(std::string_view)>& visit_key) const {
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

  // Returns null if `key` is not cached.
  uint64_t* find_slot(uint64_t hash, std::string_view key) const {
    if (begin_ == end_) {
      return nullptr;
    }
    for (uint64_t& slot : get_bucket(hash)) {
      if (get_tag(slot) == get_tag(hash) && get_position(slot) >= begin_ &&
          get_entry(slot).get_key() == key && !is_erased(key, get_position(slot))) {
        return &slot;
      }
    }
    return nullptr;
  }

  bool is_near_eviction(uint64_t slot) const {
    return end_ - get_position(slot) > ring_size_ / 4 * 3;
  }

  // `key` must not be cached.
  void append_entry(uint64_t hash, std::string_view key, Sequence sequence,
                    std::string_view value) {
    const size_t size = Entry::compute_size(key.size() + value.size());
    if (size > max_entry_size_) {
      return;
    }
    uint64_t& oldest_slot = *std::ranges::min_element(get_bucket(hash));
    oldest_slot = ((end_ / sizeof(Entry)) << kTagBitCount) | get_tag(hash);
    end_ += size;
    while (end_ - begin_ > ring_size_) {
      begin_ += get_entry_at(begin_).allocated_size;
    }
    get_entry(oldest_slot).allocated_size = static_cast<uint32_t>(size);
    write_entry(oldest_slot, key, sequence, value);
  }

  void replace_entry(uint64_t& slot, uint64_t hash, std::string_view key, Sequence sequence,
                     std::string_view value) {
    if (Entry::compute_size(key.size() + value.size()) <=
        Entry::compute_size(key.size() + get_entry(slot).value_size)) {
      write_entry(slot, key, sequence, value);
    } else {
      slot = 0;
      append_entry(hash, key, sequence, value);
    }
  }

  void erase_range(const KeyRange& range) {
    erasures_.push_back({range, end_});
    if (erasures_.size() > kMaxErasureCount) {
      begin_ = std::max(begin_, erasures_.front().end);
    }
    std::erase_if(erasures_, [&](const Erasure& erasure) { return erasure.end <= begin_; });
  }

  std::mutex mutex;
  std::atomic<Sequence> write_sequence = 0;  // Of the last batch that has begun to write a key.

 private:
  // Hides the entries in `range` that are before `end`.
  struct Erasure {
    KeyRange range;
    Position end;
  };

  static uint64_t get_tag(uint64_t bits) { return bits % (uint64_t{1} << kTagBitCount); }
  static Position get_position(uint64_t slot) { return (slot >> kTagBitCount) * sizeof(Entry); }

  Entry& get_entry_at(Position position) const {
    return *reinterpret_cast<Entry*>(ring_ + position % ring_size_);
  }

  bool is_erased(std::string_view key, Position position) const {
    return std::ranges::any_of(erasures_, [&](const Erasure& erasure) {
      return position < erasure.end && key >= erasure.range.begin && key < erasure.range.end;
    });
  }

  void write_entry(uint64_t slot, std::string_view key, Sequence sequence,
                   std::string_view value) const {
    Entry& entry = get_entry(slot);
    entry = {sequence, entry.allocated_size, static_cast<uint16_t>(key.size()),
             static_cast<uint16_t>(value.size())};
    std::ranges::copy(value, std::ranges::copy(key, entry.get_bytes()).out);
  }

  // The entries between these entry boundaries are intact. No entry has position 0.
  Position begin_ = sizeof(Entry);
  Position end_ = begin_;
  const std::span<Bucket> buckets_;
  char* const ring_;
  const size_t max_entry_size_;
  const size_t ring_size_;
  std::vector<Erasure> erasures_;
};

ValueCache::ValueCache(size_t capacity_bytes) {
  const size_t unit_count = std::max<size_t>(capacity_bytes / kMinShardSize, 1);
  const size_t shard_count = std::min(unit_count, kMaxShardCount);
  const size_t shard_size = unit_count * kMinShardSize / shard_count;
  memory_ = map_memory(shard_count * shard_size);
  for (size_t index = 0; index < shard_count; ++index) {
    shards_.push_back(std::make_unique<Shard>(
        std::span(static_cast<char*>(memory_.get()) + index * shard_size, shard_size)));
  }
}

ValueCache::~ValueCache() = default;

ValueCache::Shard& ValueCache::get_shard(uint64_t hash) const {
  return *shards_[(static_cast<uint32_t>(hash) * shards_.size()) >> 32];
}

bool ValueCache::find_value(std::string_view key, Sequence sequence, std::string& value) {
  const uint64_t hash = compute_checksum(key);
  Shard& shard = get_shard(hash);
  __builtin_prefetch(&shard.get_bucket(hash));
  const std::lock_guard guard(shard.mutex);
  if (sequence == shard.write_sequence && sequence > finished_sequence_) {
    return false;  // The snapshot has a batch that the shard may lack.
  }
  uint64_t* slot = shard.find_slot(hash, key);
  if (slot == nullptr) {
    return false;
  }
  Entry& entry = shard.get_entry(*slot);
  if (entry.sequence > sequence) {
    return false;
  }
  value = entry.get_value();
  if (shard.is_near_eviction(*slot)) {
    *slot = 0;
    shard.append_entry(hash, key, entry.sequence, value);
  }
  return true;
}

void ValueCache::insert_value(std::string_view key, Sequence sequence, std::string_view value) {
  const uint64_t hash = compute_checksum(key);
  Shard& shard = get_shard(hash);
  const std::lock_guard guard(shard.mutex);
  if (shard.write_sequence <= sequence && shard.find_slot(hash, key) == nullptr) {
    shard.append_entry(hash, key, sequence, value);
  }
}

bool ValueCache::visit_new_keys(Cursor& cursor,
                                const std::function<void(std::string_view)>& visit_key) {
  cursor.positions.resize(shards_.size());
  Position& position = cursor.positions[cursor.shard_index];
  Shard& shard = *shards_[cursor.shard_index];
  const std::lock_guard guard(shard.mutex);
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
  for (const Mutation& mutation : batch.get_mutations()) {
    const uint64_t hash = compute_checksum(mutation.key);
    Shard& shard = get_shard(hash);
    // RocksDB's publication of `sequence` makes this visible to those who read the batch.
    shard.write_sequence.store(sequence, std::memory_order_relaxed);
    __builtin_prefetch(&shard.get_bucket(hash));
  }
  if (!batch.get_erased_ranges().empty()) {
    for (const auto& shard : shards_) {
      shard->write_sequence = sequence;
    }
  }
}

void ValueCache::finish_write(const Batch& batch, Sequence sequence, ValuePatcher& patcher) {
  batch.visit_keys([&](std::span<const Mutation> mutations) {
    const std::string_view key = mutations.front().key;
    const uint64_t hash = compute_checksum(key);
    Shard& shard = get_shard(hash);
    const std::lock_guard guard(shard.mutex);
    uint64_t* slot = shard.find_slot(hash, key);
    // A reader may already have inserted the result of this batch.
    if (slot == nullptr || shard.get_entry(*slot).sequence == sequence) {
      return;
    }
    write_buffer_ = shard.get_entry(*slot).get_value();
    for (const Mutation& mutation : mutations) {
      patcher.apply_mutation(write_buffer_, mutation);
    }
    if (!write_buffer_.empty()) {
      shard.replace_entry(*slot, hash, key, sequence, write_buffer_);
    } else {
      *slot = 0;
    }
  });
  for (const KeyRange& range : batch.get_erased_ranges()) {
    for (const auto& shard : shards_) {
      const std::lock_guard guard(shard->mutex);
      shard->erase_range(range);
    }
  }
  finished_sequence_ = sequence;
}

}  // namespace walshift::storage
