#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>

#include "common/mutex.h"
#include "runtime/worker.h"
#include "storage/batch.h"

namespace walshift::storage {

// Proves without RocksDB that a key is absent, as each insert must (journal/key-filter.md).
//
// A table is the keys that start with the same varint. Its filter has key ranges, and a Bloom
// filter with every key that exists in them. The store's writer adds the keys that it writes. A
// background thread adds the ranges by scanning them, and spends about as much time on that as the
// failed lookups took: first on the gaps after such keys, which suffices for ascending keys in a
// table of any size, and then on the whole table. Thread-safe, with one writer.
class KeyFilter {
 public:
  // `database` must outlive the filter.
  KeyFilter(rocksdb::DB& database, size_t capacity_bytes);
  ~KeyFilter();

  // Returns true if `key` is known to be absent in the state `sequence`, which may be kNewestState.
  bool is_absent(std::string_view key, Sequence sequence) const;

  // Reports a lookup in RocksDB that did not find `key`. Never waits.
  void record_miss(std::string_view key);

  // Call after the store has reached `sequence` by writing the sorted `batch`.
  void apply_writes(const Batch& batch, Sequence sequence);

  // Frees the memory of dropped tables.
  void remove_tables(std::span<const KeyRange> erased_ranges);

  size_t get_memory_size() const { return memory_size_; }

 private:
  struct TableFilter;
  using TableFilterPtr = std::shared_ptr<TableFilter>;

  // The failed lookups in a table since its last whole scan.
  struct Misses {
    std::string last_key;
    uint64_t count = 0;
    uint64_t next_job_count = 0;   // The `count` that queues the next job.
    uint64_t next_scan_count = 0;  // The `count` that pays for a whole scan, by the last estimate.
  };

  TableFilterPtr find_filter(std::string_view prefix) const;
  // A null `filter` removes the table's.
  void replace_filter(std::string_view prefix, const TableFilterPtr& filter);
  void add_hashes(TableFilter& filter, std::span<const uint64_t> hashes);
  void enforce_capacity();

  // These run on worker_.
  void run_jobs();
  bool try_scan_table(const std::string& prefix, Misses& misses);
  bool try_scan_gap(const std::string& prefix, const std::string& key);
  bool scan_range(const TableFilterPtr& filter, KeyRange range);

  rocksdb::DB& database_;
  const size_t capacity_bytes_;
  std::atomic<Sequence> sequence_;  // The filters have the keys of all batches up to this state.
  std::atomic<size_t> memory_size_ = 0;
  std::vector<uint64_t> written_hashes_;

  alignas(64) mutable SharedMutex filter_mutex_;
  // By their prefix.
  alignas(64) absl::flat_hash_map<std::string_view, TableFilterPtr> filters_
      GUARDED_BY(filter_mutex_);

  alignas(64) Mutex job_mutex_;
  absl::flat_hash_map<std::string, Misses> misses_ GUARDED_BY(job_mutex_);  // By prefix.
  std::deque<std::string> job_prefixes_ GUARDED_BY(job_mutex_);
  std::optional<runtime::Worker> worker_;  // Started by the first job.
};

}  // namespace walshift::storage
