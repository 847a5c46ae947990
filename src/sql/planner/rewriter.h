#pragma once

#include "sql/binder/statement.h"

namespace walshift::sql {

// Returns an equivalent statement that does not compute the rows and columns of subqueries that it
// never uses, and so cannot fail on them. Unlike in PostgreSQL, an expression that can fail never
// moves to where it would see further values. See journal/subquery-rewriting.md. Thread-safe.
BoundStatement rewrite_statement(BoundStatement statement);

}  // namespace walshift::sql
