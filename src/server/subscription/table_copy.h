#pragma once

#include "server/subscription/published_tables.h"
#include "server/subscription/worker_session.h"

namespace walshift::server {

// Copies `tables`, by local OID, in parallel from one new snapshot of `publisher`. Each table
// commits whole, with the snapshot's LSN. The first failure cancels the unfinished ones. A table
// that the publisher rewrites before its copy throws 40001 after the others. The stream will
// continue at `applied_lsn`.
void copy_tables(const WorkerContext& context, Publisher publisher,
                 const std::map<Oid, TableName>& tables, Lsn applied_lsn);

}  // namespace walshift::server
