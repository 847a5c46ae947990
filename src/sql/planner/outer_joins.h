#pragma once

#include "sql/planner/query_level.h"

namespace walshift::sql {

// Turns an outer join of `level` into an inner or one-sided join if a condition above it rejects
// the rows that it pads with NULL.
void simplify_outer_joins(const QueryLevel& level);

}  // namespace walshift::sql
