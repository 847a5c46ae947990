#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <vector>

#include "common/adaptive_mutex.h"
#include "common/cache_line.h"
#include "transaction/lock/row_wait_statistics.h"

namespace walshift::transaction {

struct LockEntry;

// The entries of a LockTable that share a mutex, in a chained hash table. An entry lives for one
// transaction, so with open addressing the tombstones would cause frequent rehashing.
class alignas(kCacheLineSize) LockShard {
 public:
  LockShard() = default;
  LockShard(const LockShard&) = delete;
  LockShard& operator=(const LockShard&) = delete;
  ~LockShard();

  // The low bits of `hash` select the bucket.
  LockEntry* find_entry(std::string_view key, uint64_t hash) const REQUIRES(mutex);
  LockEntry& find_or_add_entry(std::string_view key, uint64_t hash) REQUIRES(mutex);
  // Destroys `entry`.
  void remove_entry(LockEntry& entry) REQUIRES(mutex);
  std::vector<LockEntry*> list_entries() const REQUIRES(mutex);

  AdaptiveMutex mutex;

 private:
  static constexpr size_t kMinBucketCount = 64;

  void link_entry(LockEntry& entry) REQUIRES(mutex);
  void resize_buckets(size_t bucket_count) REQUIRES(mutex);

  // In the cache line of the mutex.
  size_t entry_count_ GUARDED_BY(mutex) = 0;
  std::vector<LockEntry*> buckets_ GUARDED_BY(mutex) = std::vector<LockEntry*>(kMinBucketCount);

 public:
  absl::flat_hash_set<const LockEntry*> awaited_entries GUARDED_BY(mutex);
  absl::flat_hash_map<Oid, LockWaitTotals> wait_totals GUARDED_BY(mutex);
  RowWaitStatistics row_waits GUARDED_BY(mutex);
};

}  // namespace walshift::transaction
