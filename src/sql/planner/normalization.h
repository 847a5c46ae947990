#pragma once

#include "sql/planner/query_level.h"

namespace walshift::sql {

// Gives the WHERE and ON conditions of `level` the forms that indexes and hash tables can serve.
// Appends the types of new variables to `variable_types`.
void normalize_conditions(const QueryLevel& level, std::vector<types::Type>& variable_types);

// Does the same for the expressions that are compared with those conditions.
void normalize_indexes(BoundIndexes& indexes);

}  // namespace walshift::sql
