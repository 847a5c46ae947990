#pragma once

#include "sql/planner/query_level.h"

namespace walshift::sql {

// True if no expression can tell two equal values of `type` apart, as it can 1.0 and 1.00.
bool has_identical_equal_values(Oid type);

// Puts the conditions of `level` that cannot fail first. Then copies each condition below the
// grouping and into the subqueries of `level`, where it can remove the same rows earlier.
void push_down_conditions(const QueryLevel& level);

// `condition` reads the result of `item`, which `query` computes alone or as an operand. Returns a
// condition on that query's FROM clause that only rows without an effect on the filtered result
// fail. It keeps the variables of other items, and can fail on rows that `condition` never sees.
std::optional<Expression> translate_to_input(const Expression& condition, const FromItem& item,
                                             const Query& query, size_t max_node_count);

}  // namespace walshift::sql
