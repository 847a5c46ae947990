#pragma once

#include "sql/binder/binder.h"

// PostgreSQL's rules for the collation of an expression. Thread-safe.
namespace walshift::sql {

// Returns the collation with the qualified name `name`, or the default if that is absent. Throws
// 0A000 for an unknown one, and 42804 if `type` has no collations.
types::Collation resolve_collation(const Node& name, Oid type, const BindEnvironment& environment);

// Combines the collation of `source` with that of `column`, which receives its values.
void inherit_collation(Expression& column, const Expression& source);

// Gives `variable` exactly the collation of `source`, for which it stands within one expression.
void copy_collation(Expression& variable, const Expression& source);

// Returns the collation that `operands` have together. Throws 42P21 or 42P22 if they conflict.
types::Collation require_collation(std::span<const Expression> operands);

}  // namespace walshift::sql
