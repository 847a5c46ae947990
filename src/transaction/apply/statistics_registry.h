#pragma once

#include <atomic>
#include <map>
#include <random>

#include "catalog/catalog.h"
#include "catalog/statistics.h"
#include "common/mutex.h"
#include "storage/batch.h"

namespace walshift::transaction {

// The planner's statistics as of the applied WAL, and how much each table has changed since. The
// const methods are thread-safe; the others are for the applier, whose `batch` stores their effect.
class StatisticsRegistry {
 public:
  explicit StatisticsRegistry(const storage::Store& store);

  // Returns null for a table that was never analyzed.
  catalog::StatisticsPtr find_statistics(catalog::StorageId storage_id) const;

  // Increases whenever a result of find_statistics has changed.
  uint64_t get_version() const { return version_.load(std::memory_order_acquire); }

  // Returns the approximate number of keys written since each storage's last statistics or the
  // node's start.
  std::map<catalog::StorageId, uint64_t> get_change_counts() const;

  void apply_record(std::string_view payload, Lsn lsn, const catalog::Catalog& catalog,
                    storage::Batch& batch);
  void drop_storage(catalog::StorageId storage_id, Lsn lsn, storage::Batch& batch);
  void add_changes(catalog::StorageId storage_id, uint64_t count);
  void count_changes(const storage::Batch& batch);

 private:
  std::atomic<uint64_t> version_ = 0;

  // Only the applier writes the maps.
  alignas(64) mutable Mutex mutex_;
  std::map<catalog::StorageId, catalog::StatisticsPtr> statistics_ GUARDED_BY(mutex_);
  std::map<catalog::StorageId, uint64_t> change_counts_ GUARDED_BY(mutex_);

  std::minstd_rand random_;
  size_t next_sample_index_ = 0;  // In the mutations of the next batch.
};

}  // namespace walshift::transaction
