#pragma once

#include "sql/binder/statement.h"

// Structural comparison of the parts of bound queries, like are_expressions_equal. Thread-safe.
namespace walshift::sql {

// These ignore the variable that receives the result.
bool are_calls_equal(const AggregateCall& left, const AggregateCall& right);
bool are_calls_equal(const WindowCall& left, const WindowCall& right);

// Compares only PARTITION BY and ORDER BY.
bool have_equal_keys(const WindowCall& left, const WindowCall& right);

}  // namespace walshift::sql
