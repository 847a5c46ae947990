#pragma once

#include "common/identifiers.h"

namespace walshift::sql {

class FunctionRegistry;
class VirtualTableRegistry;

// The only database, with the OID of its PostgreSQL namesake.
inline constexpr Oid kDatabaseOid = 5;

// Registers the relations of pg_catalog and information_schema that describe the schema, and the
// functions that clients use with them.
void add_system_catalog(VirtualTableRegistry& tables, FunctionRegistry& functions);

}  // namespace walshift::sql
