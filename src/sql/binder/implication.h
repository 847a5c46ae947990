#pragma once

#include <span>

#include "sql/binder/expression.h"

namespace walshift::sql {

// Returns true if `predicate` is certain to be true whenever all `conditions` are. It proves equal
// terms, IS NOT NULL, and comparisons of one operand with constants, under AND and OR.
bool is_implied(const Expression& predicate, std::span<const Expression* const> conditions);

}  // namespace walshift::sql
