#pragma once

#include <span>

#include "sql/executor/row_lock.h"

namespace walshift::sql {

// Sets the semi_joins and joined_tests of `step`: the tests in its WHERE and in its inner joins
// that PostgreSQL turns into joins.
void find_subquery_joins(LockRows& step);

bool is_union_all(const FromItem& item);

// Returns whether the clauses of `query` let PostgreSQL merge it into an enclosing query.
bool is_simple_query(const Query& query);

// Returns whether `item` is lateral or has one row, and PostgreSQL merges it into the enclosing
// query, so that a recheck computes its row again.
bool is_recomputed_item(const FromItem& item);

// Returns whether `item` is a UNION ALL, or a view of one, that a recheck scans again.
bool is_rescanned_item(const FromItem& item);

}  // namespace walshift::sql
