#pragma once

#include "sql/binder/expression.h"

// Recognizes expressions that have no side effect and cannot fail on any input. Thread-safe.
namespace walshift::sql {

// True for a call of =, <>, <, <=, > or >=.
bool is_comparison(const Expression& node);

// Returns the arguments of `node` whose errors it passes on, with the elements of an IN list in
// place of their array.
std::vector<const Expression*> list_evaluated_operands(const Expression& node);

// True if `node` cannot fail unless one of those operands does.
bool is_infallible_node(const Expression& node);

bool is_infallible(const Expression& expression);

// True if `expression` can create a value of any length. Even if it is infallible, it then gets
// 53200 when large values have used up the memory budget, which a client can arrange.
bool allocates_value(const Expression& expression);

}  // namespace walshift::sql
