#pragma once

#include "sql/binder/traversal.h"

// Traversals for the passes of the rewriter, which modify a statement before it is shared.
namespace walshift::sql {

// What a SELECT has in common with the statements that write.
struct QueryLevel {
  FromItem* from = nullptr;
  Expression* where = nullptr;
  Query* query = nullptr;  // Null for a statement that writes.
  // Visits every expression that can read the variables of `from`, except through a subquery.
  std::function<void(const ExpressionVisitor&)> visit_roots;
};

enum class LevelOrder { kOuterFirst, kInnerFirst };

// Calls `visit` once for the statement and for each query in it.
void visit_levels(BoundStatement& statement, LevelOrder order,
                  const std::function<void(const QueryLevel&)>& visit);

// Visits the expressions of a `body` that writes, without those of its queries and FROM clause.
void visit_write_expressions(StatementBody& body, const ExpressionVisitor& visit);

// Calls `visit` with each node of `expression` and of its subqueries, after the node's operands.
void visit_all_nodes(Expression& expression, const ExpressionVisitor& visit);

// Calls `visit` with each kVariable node of `level` and of its subqueries.
void visit_variables(const QueryLevel& level, const ExpressionVisitor& visit);

// Calls `visit` with each item below `item` that has no children, and with whether an outer join
// can replace its row with NULL.
void visit_leaf_items(FromItem* item, const std::function<void(FromItem&, bool)>& visit,
                      bool is_nullable = false);

// Returns the query of a kSubquery, the operands of a kSetOperation, or nothing.
std::vector<Query*> list_item_queries(const FromItem& item);

}  // namespace walshift::sql
