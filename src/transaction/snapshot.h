#pragma once

#include <memory>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "storage/store.h"

namespace walshift::transaction {

// A committed chunked transaction that is not yet wholly in its tables. See overlay.h.
struct Overlay {
  // Returns false if the staged mutation of `key`, should there be one, is already drained.
  bool may_contain(std::string_view key) const;

  Lsn begin_lsn = kInvalidLsn;
  Lsn commit_lsn = kInvalidLsn;
  std::vector<catalog::StorageId> storage_ids;  // Not yet drained. The last is drained first.
  std::string drain_key;                        // The lower keys of storage_ids.back() are drained.
};

// The rows and the catalog after all records that end at or before `lsn`. Immutable. Must not
// outlive the store.
struct Snapshot {
  Lsn lsn = kInvalidLsn;
  storage::SnapshotPtr rows;
  catalog::CatalogPtr catalog;
  std::vector<Overlay> overlays;  // Of `rows`, in commit order.
};

using SnapshotPtr = std::shared_ptr<const Snapshot>;

}  // namespace walshift::transaction
