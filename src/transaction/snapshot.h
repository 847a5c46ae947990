#pragma once

#include <memory>

#include "catalog/catalog.h"
#include "storage/store.h"

namespace walshift::transaction {

// The rows and the catalog after all records that end at or before `lsn`. Immutable. Must not
// outlive the store.
struct Snapshot {
  Lsn lsn = kInvalidLsn;
  storage::SnapshotPtr rows;
  catalog::CatalogPtr catalog;
};

using SnapshotPtr = std::shared_ptr<const Snapshot>;

}  // namespace walshift::transaction
