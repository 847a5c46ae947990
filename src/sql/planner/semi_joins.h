#pragma once

#include <span>

#include "sql/executor/row_lock.h"

namespace walshift::sql {

// Returns the tests in `where` and in the inner joins of `items` that PostgreSQL turns into joins.
std::vector<SemiJoin> list_semi_joins(std::span<const FromItem* const> items,
                                      const std::optional<Expression>& where);

}  // namespace walshift::sql
