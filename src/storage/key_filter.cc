#include "storage/key_filter.h"

#include <absl/container/btree_map.h>
#include <rocksdb/snapshot.h>

#include <algorithm>

#include "common/bytes.h"
#include "common/checksum.h"
#include "storage/bloom_filter.h"
#include "storage/chunk_source.h"
#include "storage/rocksdb_adapter.h"
#include "storage/table_partitioner.h"

namespace walshift::storage {
namespace {

// The scan of a gap takes about as long as this many lookups. It continues over a few entries,
// because concurrent transactions may already have committed the keys that follow.
constexpr uint64_t kMissesPerGap = 8;
constexpr size_t kGapEntryCount = 32;
constexpr uint64_t kMissesPerIdleJob = 256;

// Each gap beyond kFreeGapCount requires one saved lookup, so random keys soon cause no more scans.
constexpr size_t kFreeGapCount = 128;
constexpr size_t kMaxGapCount = 16384;

// Gaps are cheap to find again, so their filter restarts before it outgrows the processor's caches.
constexpr size_t kMinFilterSize = size_t{16} << 10;
constexpr size_t kMaxGapFilterSize = size_t{2} << 20;

// A whole scan reads this much in the time of one lookup.
constexpr uint64_t kScanSizePerMiss = 2048;
// Assumed, to size a table's filter.
constexpr uint64_t kTableSizePerFilterByte = 64;
// Deleted keys stay in a filter, and their lookups pay for the next scan.
constexpr uint64_t kMinMissesPerRescan = 4096;

// A table whose creation is rolled back is never erased.
constexpr size_t kMaxTrackedTableCount = 16384;

constexpr size_t kChunkEntryCount = 1024;
constexpr size_t kMaxChunkSize = size_t{256} << 10;
// A longer run of deleted keys fails the scan, because it cannot be interrupted.
constexpr size_t kMaxSkippedKeyCount = size_t{1} << 20;

}  // namespace

struct KeyFilter::TableFilter {
  TableFilter(std::string table_prefix, bool is_whole, size_t size_bytes)
      : prefix(std::move(table_prefix)),
        is_for_whole_table(is_whole),
        keys(std::max(size_bytes, kMinFilterSize)) {}

  bool has_range_of(std::string_view key) const {
    const auto range = ranges.upper_bound(key);
    return range != ranges.end() && range->second <= key;
  }

  void add_range(KeyRange range) {
    range_size += sizeof(range) + range.begin.size() + range.end.size();
    auto next = ranges.lower_bound(range.begin);
    for (; next != ranges.end() && next->second <= range.end; next = ranges.erase(next)) {
      range = {std::min(range.begin, next->second), std::max(range.end, next->first)};
    }
    ranges.try_emplace(next, std::move(range.end), std::move(range.begin));
  }

  size_t get_memory_size() const { return keys.get_memory_size() + range_size; }

  const std::string prefix;
  const bool is_for_whole_table;

  // Guarded by filter_mutex_.
  absl::btree_map<std::string, std::string, std::less<>> ranges;  // The beginning, by the end.
  size_t range_size = 0;
  Sequence sequence = 0;  // Of the last scan. Earlier states can have keys that it did not see.

  std::atomic<size_t> hit_count = 0;  // Approximate, and at most about kMaxGapCount.
  size_t gap_count = 0;               // Only for the worker.
  BloomFilter keys;
};

KeyFilter::KeyFilter(rocksdb::DB& database, size_t capacity_bytes)
    : database_(database),
      capacity_bytes_(capacity_bytes),
      sequence_(database.GetLatestSequenceNumber()) {}

KeyFilter::~KeyFilter() = default;

bool KeyFilter::is_absent(std::string_view key, Sequence sequence) const {
  if (sequence != kNewestState && sequence > sequence_) {
    return false;
  }
  const SharedLock lock(filter_mutex_);
  const auto found = filters_.find(get_table_prefix(key));
  if (found == filters_.end()) {
    return false;
  }
  TableFilter& filter = *found->second;
  if (sequence < filter.sequence || filter.keys.may_contain(compute_checksum(key)) ||
      !filter.has_range_of(key)) {
    return false;
  }
  if (const size_t hit_count = filter.hit_count; hit_count < kMaxGapCount) {
    filter.hit_count.store(hit_count + 1, std::memory_order_relaxed);
  }
  return true;
}

void KeyFilter::record_miss(std::string_view key) {
  const std::string prefix(get_table_prefix(key));
  if (!job_mutex_.try_lock()) {
    return;
  }
  UniqueLock lock(job_mutex_, std::adopt_lock);
  if (prefix.empty()) {
    return;
  }
  if (misses_.size() > kMaxTrackedTableCount) {
    misses_.clear();
  }
  Misses& misses =
      misses_.try_emplace(prefix, Misses{.next_job_count = 4 * kMissesPerGap}).first->second;
  misses.last_key = key;
  if (++misses.count != misses.next_job_count) {
    return;
  }
  if (!worker_) {
    try {
      worker_.emplace("key-filter", [this] { run_jobs(); });
    } catch (const Error&) {
      misses.next_job_count += kMissesPerIdleJob;  // The limit on threads is reached.
      return;
    }
  }
  job_prefixes_.push_back(prefix);
  lock.unlock();
  worker_->unpark();
}

// A filter that this call does not find yet is scanned at `sequence` or later.
void KeyFilter::apply_writes(const Batch& batch, Sequence sequence) {
  const std::span<const Mutation> mutations = batch.get_mutations();
  for (auto first = mutations.begin(); first != mutations.end();) {
    const std::string_view prefix = get_table_prefix(first->key);
    const auto last = std::find_if(first, mutations.end(), [&](const Mutation& mutation) {
      return get_table_prefix(mutation.key) != prefix;
    });
    if (const TableFilterPtr filter = find_filter(prefix)) {
      written_hashes_.clear();
      for (const Mutation& mutation : std::span(first, last)) {
        if (mutation.type == MutationType::kPut) {
          written_hashes_.push_back(compute_checksum(mutation.key));
        }
      }
      add_hashes(*filter, written_hashes_);
    }
    first = last;
  }
  sequence_ = sequence;
}

void KeyFilter::remove_tables(std::span<const KeyRange> erased_ranges) {
  for (const KeyRange& range : erased_ranges) {
    if (range.begin == get_table_prefix(range.begin)) {
      replace_filter(range.begin, nullptr);
      enforce_capacity();
      const LockGuard guard(job_mutex_);
      misses_.erase(range.begin);
    }
  }
}

KeyFilter::TableFilterPtr KeyFilter::find_filter(std::string_view prefix) const {
  const SharedLock lock(filter_mutex_);
  const auto found = filters_.find(prefix);
  return found == filters_.end() ? nullptr : found->second;
}

void KeyFilter::replace_filter(std::string_view prefix, const TableFilterPtr& filter) {
  UniqueLock lock(filter_mutex_);
  const auto previous_entry = filters_.extract(prefix);
  if (filter) {
    filters_.emplace(filter->prefix, filter);
  }
  lock.unlock();  // Freeing a large filter is slow.
}

void KeyFilter::add_hashes(TableFilter& filter, std::span<const uint64_t> hashes) {
  if (!filter.keys.add_hashes(hashes)) {
    return;
  }
  if (!filter.is_for_whole_table && filter.keys.get_memory_size() > kMaxGapFilterSize) {
    replace_filter(filter.prefix, nullptr);
  }
  enforce_capacity();
}

void KeyFilter::enforce_capacity() {
  while (true) {
    size_t total_size = 0;
    TableFilterPtr largest;
    {
      const SharedLock lock(filter_mutex_);
      for (const auto& [prefix, filter] : filters_) {
        total_size += filter->get_memory_size();
        if (!largest || filter->get_memory_size() > largest->get_memory_size()) {
          largest = filter;
        }
      }
    }
    if (total_size <= capacity_bytes_) {
      memory_size_ = total_size;
      return;
    }
    replace_filter(largest->prefix, nullptr);
  }
}

void KeyFilter::run_jobs() {
  while (true) {
    runtime::check_interrupts();
    runtime::Task::get_current().wait_until([this] {
      const LockGuard guard(job_mutex_);
      return !job_prefixes_.empty();
    });
    UniqueLock lock(job_mutex_);
    const std::string prefix = std::move(job_prefixes_.front());
    job_prefixes_.pop_front();
    if (!misses_.contains(prefix)) {
      continue;
    }
    Misses misses = misses_.at(prefix);
    lock.unlock();
    const bool has_scanned =
        try_scan_table(prefix, misses) || try_scan_gap(prefix, misses.last_key);
    misses.next_job_count = misses.count + (has_scanned ? kMissesPerGap : kMissesPerIdleJob);
    lock.lock();
    if (const auto found = misses_.find(prefix); found != misses_.end()) {
      found->second = std::move(misses);  // The misses during the job do not count.
    }
  }
}

bool KeyFilter::try_scan_table(const std::string& prefix, Misses& misses) {
  if (misses.count < misses.next_scan_count) {
    return false;
  }
  const KeyRange range = make_prefix_range(prefix);
  uint64_t table_size = 0;
  if (!estimate_stored_size(database_, range, table_size).ok()) {
    return false;
  }
  const uint64_t filter_size = table_size / kTableSizePerFilterByte;
  const uint64_t required_count = table_size / kScanSizePerMiss;
  if (misses.count < required_count / 2 || filter_size > capacity_bytes_ / 2) {
    misses.next_scan_count = std::max(required_count, 2 * misses.count);
    return false;
  }
  // The first segment leaves room for the table to double.
  const auto filter = std::make_shared<TableFilter>(prefix, /*is_whole=*/true,
                                                    std::min(2 * filter_size, capacity_bytes_ / 2));
  replace_filter(prefix, filter);
  if (!scan_range(filter, range)) {
    replace_filter(prefix, nullptr);
    misses.next_scan_count = 4 * misses.count;
    return false;
  }
  misses = {.next_scan_count = std::max(required_count, kMinMissesPerRescan)};
  return true;
}

bool KeyFilter::try_scan_gap(const std::string& prefix, const std::string& key) {
  TableFilterPtr filter = find_filter(prefix);
  if (!filter) {
    filter = std::make_shared<TableFilter>(prefix, /*is_whole=*/false, 0);
    replace_filter(prefix, filter);
  }
  // Only this thread changes the ranges, so it can read them without the mutex.
  if (filter->gap_count >= kFreeGapCount + filter->hit_count || filter->has_range_of(key)) {
    return false;
  }
  ++filter->gap_count;
  return scan_range(filter, {key, get_prefix_end(prefix)});
}

// Adds `range` to a whole table's filter, and its start to another. Returns false if the filter has
// been removed, or after an error, which the store's readers report if they need the same block.
bool KeyFilter::scan_range(const TableFilterPtr& filter, KeyRange range) {
  rocksdb::ManagedSnapshot snapshot(&database_);
  rocksdb::ReadOptions options;
  options.snapshot = snapshot.snapshot();
  options.fill_cache = !filter->is_for_whole_table;
  options.max_skippable_internal_keys = kMaxSkippedKeyCount;
  ChunkSource source(database_, options, range, Direction::kForward);
  Chunk chunk;
  std::vector<uint64_t> hashes;
  do {
    runtime::check_interrupts();
    source.read_chunk(filter->is_for_whole_table ? kChunkEntryCount : kGapEntryCount, kMaxChunkSize,
                      chunk);
    if (!source.get_status().ok() || find_filter(filter->prefix) != filter) {
      return false;
    }
    hashes.clear();
    for (ByteReader reader(chunk.entries); !reader.is_at_end(); reader.read_string()) {
      hashes.push_back(compute_checksum(reader.read_string()));
    }
    add_hashes(*filter, hashes);
  } while (filter->is_for_whole_table && !source.is_exhausted());
  if (!source.is_exhausted()) {
    range.end = std::string(chunk.get_last_key()) + '\0';
  }
  {
    const LockGuard guard(filter_mutex_);
    filter->add_range(std::move(range));
    filter->sequence = options.snapshot->GetSequenceNumber();
  }
  enforce_capacity();
  return true;
}

}  // namespace walshift::storage
