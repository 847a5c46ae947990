#pragma once

#include "common/identifiers.h"

namespace walshift::sql {

class FunctionRegistry;
class VirtualTableRegistry;

// The only database and the only role, with the OIDs of their PostgreSQL namesakes.
inline constexpr Oid kDatabaseOid = 5;
inline constexpr Oid kSuperuserOid = 10;

// Registers the relations of pg_catalog and information_schema that describe the schema, and the
// functions that clients use with them.
void add_system_catalog(VirtualTableRegistry& tables, FunctionRegistry& functions);

}  // namespace walshift::sql
