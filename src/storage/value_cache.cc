#include "storage/value_cache.h"

#include "storage/rocksdb_adapter.h"

namespace walshift::storage {
namespace {

// Bounds the time for which the eviction of a generation holds a shard's mutex.
constexpr size_t kShardBytes = size_t{1} << 20;
constexpr size_t kMaxErasedRangeCount = 32;
constexpr size_t kEntryOverheadBytes = 112;

}  // namespace

ValueCache::ValueCache(size_t capacity_bytes)
    : shards_(capacity_bytes / kShardBytes + 1),
      generation_bytes_(capacity_bytes / shards_.size() / 2) {}

ValueCache::Shard& ValueCache::get_shard(std::string_view key) {
  return shards_[((compute_checksum(key) >> 32) * shards_.size()) >> 32];
}

void ValueCache::Shard::remove_erased_keys() {
  if (erased_ranges.empty()) {
    return;
  }
  const auto is_erased = [&](const auto& entry) {
    return std::ranges::any_of(erased_ranges, [&](const KeyRange& range) {
      return entry.first >= range.begin && entry.first < range.end;
    });
  };
  absl::erase_if(young, is_erased);
  absl::erase_if(old, is_erased);
  erased_ranges.clear();
}

void ValueCache::erase_ranges(std::span<const KeyRange> ranges) {
  if (ranges.empty()) {
    return;
  }
  for (Shard& shard : shards_) {
    const std::lock_guard guard(shard.mutex);
    ++shard.write_count;
    shard.erased_ranges.insert(shard.erased_ranges.end(), ranges.begin(), ranges.end());
    if (shard.erased_ranges.size() > kMaxErasedRangeCount) {
      shard.remove_erased_keys();
    }
  }
}

void ValueCache::add_young_value(Shard& shard, std::string_view key, std::string value) const {
  const size_t byte_count = kEntryOverheadBytes + key.size() + value.size();
  if (byte_count <= generation_bytes_ / 8 &&
      shard.young.try_emplace(key, std::move(value)).second) {
    shard.young_bytes += byte_count;
  }
  if (shard.young_bytes > generation_bytes_) {
    shard.old = std::exchange(shard.young, {});
    shard.young_bytes = 0;
  }
}

bool ValueCache::find_value(std::string_view key, std::string& value, uint64_t& write_count) {
  Shard& shard = get_shard(key);
  const std::lock_guard guard(shard.mutex);
  shard.remove_erased_keys();
  if (const auto found = shard.young.find(key); found != shard.young.end()) {
    value = found->second;
    return true;
  }
  if (auto entry = shard.old.extract(key)) {
    value = entry.mapped();
    add_young_value(shard, key, std::move(entry.mapped()));
    return true;
  }
  write_count = shard.write_count;
  return false;
}

void ValueCache::insert_value(std::string_view key, std::string_view value, uint64_t write_count) {
  Shard& shard = get_shard(key);
  const std::lock_guard guard(shard.mutex);
  if (shard.write_count == write_count && !shard.old.contains(key)) {
    add_young_value(shard, key, std::string(value));
  }
}

void ValueCache::apply_mutations(std::span<const Mutation> mutations, ValuePatcher& patcher) {
  const std::string_view key = mutations.front().key;
  Shard& shard = get_shard(key);
  const std::lock_guard guard(shard.mutex);
  ++shard.write_count;
  auto entry = shard.young.extract(key);
  if (entry) {
    shard.young_bytes -= kEntryOverheadBytes + key.size() + entry.mapped().size();
  } else {
    entry = shard.old.extract(key);
  }
  if (!entry) {
    return;
  }
  // A reader may already have inserted the result of these mutations.
  const Lsn cached_lsn = decode_versioned_value(entry.mapped()).lsn;
  for (const Mutation& mutation : mutations) {
    if (mutation.type != MutationType::kPatch) {
      return;
    }
    if (mutation.lsn > cached_lsn) {
      patcher.patch_value(entry.mapped(), {mutation.lsn, mutation.value});
    }
  }
  add_young_value(shard, key, std::move(entry.mapped()));
}

}  // namespace walshift::storage
