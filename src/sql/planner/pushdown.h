#pragma once

#include "sql/planner/query_level.h"

namespace walshift::sql {

// True if no expression can tell two equal values of `type` apart, as it can 1.0 and 1.00.
bool has_identical_equal_values(Oid type);

// Puts the conditions of `level` that cannot fail first. Then copies each condition below the
// grouping and into the subqueries of `level`, where it can remove the same rows earlier.
void push_down_conditions(const QueryLevel& level);

// Copies the conditions of `level` that must follow a view or subquery to the volatile items and
// lateral functions in it, so that they prevent calls whose rows they would discard. See
// FromItem::condition.
void add_prefilters(const QueryLevel& level);

}  // namespace walshift::sql
