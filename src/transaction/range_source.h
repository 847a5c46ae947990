#pragma once

#include "transaction/snapshot.h"

namespace walshift::transaction {

// Returns true if `range` has only rows and index entries, which are the same on all nodes at one
// LSN. Most system keys depend on a node's own progress.
bool has_only_rows(const storage::KeyRange& range);

// Returns true if `range` has only external values. Those differ only in the retired ones.
bool has_only_values(const storage::KeyRange& range);

// Reads such a range of a snapshot for another node's repair (storage/range_repair.h), as if all
// overlays were drained. It can span any storages. Not thread-safe. `store` must outlive it.
class RangeSource {
 public:
  RangeSource(const storage::Store& store, SnapshotPtr snapshot, storage::KeyRange range)
      : store_(store), snapshot_(std::move(snapshot)), unread_range_(std::move(range)) {}

  // Returns the next rows, or none at the end. It returns the rows before a damaged block first,
  // and then throws.
  std::string read_frame();

 private:
  bool try_open_next_storage();
  bool is_retained(catalog::StorageId storage_id) const;

  const storage::Store& store_;
  const SnapshotPtr snapshot_;
  storage::KeyRange unread_range_;  // What follows the range of rows_.
  storage::CacheFillCounter fill_counter_ = 0;
  std::unique_ptr<storage::Iterator> rows_;
  std::exception_ptr failure_;
};

}  // namespace walshift::transaction
