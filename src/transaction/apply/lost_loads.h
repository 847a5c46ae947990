#pragma once

#include "catalog/catalog.h"
#include "storage/store.h"

namespace walshift::transaction {

// The files of a load (record/load_record.h) are durable before the store's state that records
// them. If the WAL has lost committed records, that state never follows, so this erases the entries
// that it does not account for. `store` and `catalog` must be at `applied_lsn`.
void erase_lost_loads(storage::Store& store, const catalog::Catalog& catalog, Lsn applied_lsn);

}  // namespace walshift::transaction
