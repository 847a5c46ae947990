#pragma once

namespace walshift::sql {

class FunctionRegistry;
class VirtualTableRegistry;

// Registers the relations of pg_catalog and information_schema that describe the schema, and the
// functions that clients use with them.
void add_system_catalog(VirtualTableRegistry& tables, FunctionRegistry& functions);

}  // namespace walshift::sql
