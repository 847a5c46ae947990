#pragma once

#include "sql/planner/query_level.h"

namespace walshift::sql {

// Puts the conditions of `level` that cannot fail first. Then copies each condition below the
// grouping and into the subqueries of `level`, where it can remove the same rows earlier.
void push_down_conditions(const QueryLevel& level);

}  // namespace walshift::sql
