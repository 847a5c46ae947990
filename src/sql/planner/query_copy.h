#pragma once

#include "sql/binder/statement.h"

namespace walshift::sql {

// Returns a copy of `query` that shares no subquery with it, and defines new variables, which it
// appends to `variable_types`. `query` must not have been rewritten, or refer to a WITH query.
std::shared_ptr<const Query> copy_query(const std::shared_ptr<const Query>& query,
                                        std::vector<types::Type>& variable_types);

}  // namespace walshift::sql
