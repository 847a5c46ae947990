#include "sql/binder/traversal.h"

#include <algorithm>

namespace walshift::sql {
namespace {

void visit_optional(std::optional<Expression>& expression, const ExpressionVisitor& visit) {
  if (expression) {
    visit(*expression);
  }
}

void visit_subquery(const std::shared_ptr<const Query>& query, const ExpressionVisitor& visit) {
  if (query != nullptr) {
    visit_query_expressions(get_mutable_query(query), visit);
  }
}

}  // namespace

void visit_from_item(FromItem& item, const ExpressionVisitor& visit) {
  std::ranges::for_each(item.functions, visit, &RowFunction::call);
  for (std::vector<Expression>& row : item.rows) {
    std::ranges::for_each(row, visit);
  }
  visit_subquery(item.query, visit);
  for (const auto& query : item.right_queries) {
    visit_subquery(query, visit);
  }
  for (FromItem& child : item.children) {
    visit_from_item(child, visit);
  }
  visit_optional(item.condition, visit);
  std::ranges::for_each(item.lateral_references, visit);
}

void visit_projected_expressions(Query& query, const ExpressionVisitor& visit) {
  visit_optional(query.having, visit);
  for (WindowCall& window : query.windows) {
    visit(window.call);
    visit_optional(window.filter, visit);
    std::ranges::for_each(window.partition_by, visit);
    std::ranges::for_each(window.order_by, visit, &SortKey::expression);
    visit_optional(window.frame_start.offset, visit);
    visit_optional(window.frame_end.offset, visit);
  }
  std::ranges::for_each(query.row_functions, visit, &RowFunction::call);
  std::ranges::for_each(query.outputs, visit, &OutputColumn::expression);
}

void visit_query_expressions(Query& query, const ExpressionVisitor& visit) {
  for (const auto& table : query.common_tables) {
    visit_subquery(table->query, visit);
    visit_subquery(table->recursive_query, visit);
  }
  if (query.from) {
    visit_from_item(*query.from, visit);
  }
  visit_own_expressions(query, visit);
}

void visit_own_expressions(Query& query, const ExpressionVisitor& visit) {
  visit_optional(query.where, visit);
  visit_optional(query.late_filter, visit);
  std::ranges::for_each(query.group_keys, visit, &GroupKey::expression);
  for (AggregateCall& aggregate : query.aggregates) {
    visit(aggregate.call);
    std::ranges::for_each(aggregate.order_by, visit, &SortKey::expression);
    visit_optional(aggregate.filter, visit);
  }
  visit_projected_expressions(query, visit);
  visit_optional(query.offset, visit);
  visit_optional(query.limit, visit);
}

}  // namespace walshift::sql
