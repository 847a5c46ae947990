#pragma once

#include "server/session/session.h"

namespace walshift::server {

// Returns when the catalog has Unicode rules for good. Whenever this node is the primary and the
// cluster version allows it, runs the migration (sql/ddl/unicode_migration.h), and reports what
// prevents that as a problem of the node. Throws only fatal interrupts.
void run_migration_task(const ServerContext& server);

}  // namespace walshift::server
