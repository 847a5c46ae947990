#pragma once

#include "sql/ddl/context.h"

namespace walshift::sql::ddl {

// VACUUM and ANALYZE. Compaction reclaims space, so only the analysis has an effect. A rollback
// does not undo it.
std::string execute_vacuum(const Node& statement, Context& context);

}  // namespace walshift::sql::ddl
