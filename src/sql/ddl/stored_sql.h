#pragma once

#include "sql/ddl/context.h"

namespace walshift::sql::ddl {

// Throws 55000 if the SQL text in `change` names a function or a type that a member's release
// lacks. Such a member could neither write to the table nor evaluate its row filter.
void check_stored_sql_version(const catalog::Change& change, const Context& context);

// Likewise for a view's query.
void check_sql_version(const Node& node, const Context& context);

}  // namespace walshift::sql::ddl
