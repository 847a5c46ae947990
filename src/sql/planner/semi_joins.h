#pragma once

#include <span>

#include "sql/executor/row_lock.h"

namespace walshift::sql {

// Sets the semi_joins and anti_joins of `step`: the tests in its WHERE and in its inner joins that
// PostgreSQL turns into joins.
void find_subquery_joins(LockRows& step);

// Returns whether `item` is a lateral item that PostgreSQL merges into the enclosing query.
bool is_merged_lateral_item(const FromItem& item);

}  // namespace walshift::sql
