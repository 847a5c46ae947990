#pragma once

#include <functional>

#include "sql/binder/statement.h"

// Enumerates the root expressions of bound queries, which must not be shared between threads yet.
namespace walshift::sql {

using ExpressionVisitor = std::function<void(Expression&)>;

// Visits the expressions that are evaluated after grouping.
void visit_projected_expressions(Query& query, const ExpressionVisitor& visit);

// Visits all expressions, including those of the queries in FROM and WITH.
void visit_query_expressions(Query& query, const ExpressionVisitor& visit);

// Likewise, but omits the WITH and FROM clauses.
void visit_own_expressions(Query& query, const ExpressionVisitor& visit);

void visit_from_item(FromItem& item, const ExpressionVisitor& visit);

// Subqueries are const for the binder's users; the binder creates them mutable.
inline Query& get_mutable_query(const std::shared_ptr<const Query>& query) {
  return const_cast<Query&>(*query);
}

}  // namespace walshift::sql
