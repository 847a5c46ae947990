#pragma once

#include "sql/binder/expression.h"

// Recognizes expressions that have no side effect and cannot fail on any input. Thread-safe.
namespace walshift::sql {

// True for a call of =, <>, <, <=, > or >=.
bool is_comparison(const Expression& node);

// True if `node` cannot fail unless one of its arguments does.
bool is_infallible_node(const Expression& node);

bool is_infallible(const Expression& expression);

}  // namespace walshift::sql
