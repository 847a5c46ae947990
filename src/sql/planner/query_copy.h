#pragma once

#include "sql/binder/statement.h"

namespace walshift::sql {

// Returns a copy of `query` that defines new variables, which it appends to `variable_types`. Both
// share the uncorrelated subqueries of expressions that have side effects, and the WITH queries,
// none of which may be correlated.
std::shared_ptr<const Query> copy_query(const std::shared_ptr<const Query>& query,
                                        std::vector<types::Type>& variable_types);

}  // namespace walshift::sql
