#pragma once

#include <map>

#include "catalog/catalog.h"
#include "storage/batch.h"
#include "transaction/record/load_record.h"

namespace walshift::transaction {

class StatisticsRegistry;

// The applier's state of loads (record/load_record.h). A load is stored from its first record until
// writers may use its storage, or until that is erased. For one thread.
//
// The store's applied LSN can pass entries that are not yet in table files, but a checkpoint
// cannot. So redo adds the entries of an incomplete load again.
class LoadTracker {
 public:
  // The arguments must outlive the tracker.
  LoadTracker(const storage::Store& store, storage::Batch& batch, StatisticsRegistry& statistics);

  // `catalog` is the newest committed one, as in the methods below.
  void apply_record(std::string_view payload, const catalog::Catalog& catalog, Lsn lsn);
  // For a record that precedes the store's applied LSN.
  void redo_record(std::string_view payload, Lsn lsn);

  // Call after each change of the catalog, with the storages that it has dropped.
  void end_used_loads(const catalog::Catalog& catalog,
                      std::span<const catalog::StorageId> dropped_ids, Lsn lsn);
  // Erases the loads of transactions that have not committed, at the start of a term.
  void discard_open_loads(const catalog::Catalog& catalog, Lsn lsn);

 private:
  void discard_load(catalog::StorageId storage_id, const catalog::Catalog& catalog, Lsn lsn);
  void remove_load(catalog::StorageId storage_id, Lsn lsn);

  const storage::Store& store_;
  storage::Batch& batch_;
  StatisticsRegistry& statistics_;
  std::map<catalog::StorageId, LoadState> loads_;
};

// Returns the stored loads, by default of the newest state.
std::map<catalog::StorageId, LoadState> read_load_states(const storage::Store& store,
                                                         storage::SnapshotPtr snapshot = nullptr);

// Throws 57P03 if `range` overlaps an incomplete load, whose keys in `snapshot` are no state of the
// log.
void check_no_incomplete_load(const storage::Store& store, storage::SnapshotPtr snapshot,
                              const storage::KeyRange& range);

}  // namespace walshift::transaction
