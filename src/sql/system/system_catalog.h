#pragma once

#include "sql/binder/display.h"
#include "sql/session_context.h"

namespace walshift::sql {

class FunctionRegistry;
class VirtualTableRegistry;

// Registers the relations of pg_catalog and information_schema that describe the schema, and the
// functions that clients use with them.
void add_system_catalog(VirtualTableRegistry& tables, FunctionRegistry& functions);

// Returns the options with which `session` sees the definitions of `catalog`. Both must outlive
// them.
DisplayOptions make_display_options(const catalog::Catalog& catalog, SessionContext& session,
                                    bool is_pretty = false);

}  // namespace walshift::sql
