#include "sql/planner/semi_joins.h"

#include "sql/planner/conditions.h"

namespace walshift::sql {
namespace {

// Returns whether each result row of `query` is one row of its FROM list that satisfies WHERE.
bool is_plain_selection(const Query& query) {
  return query.common_tables.empty() && !query.is_grouped && query.windows.empty() &&
         query.row_functions.empty() && query.order_by.empty() && !query.offset;
}

// Adds the semi-joins of `condition` to `joins`, and returns its other conjuncts.
Expressions extract_semi_joins(const std::optional<Expression>& condition,
                               std::vector<SemiJoin>& joins) {
  Expressions other_conjuncts;
  for (const Expression* conjunct : condition ? split_conjunction(*condition) : Expressions()) {
    Expressions bindings;
    const Expression* test = conjunct;
    for (; test->kind == ExpressionKind::kLet; test = &test->arguments[1]) {
      bindings.push_back(test);
    }
    const bool is_any_test = test->kind == ExpressionKind::kAnyRow;
    if ((!is_any_test && test->kind != ExpressionKind::kExists) || Usage(*conjunct).is_volatile) {
      other_conjuncts.push_back(conjunct);
      continue;
    }
    const Usage usage(*test->query);
    const bool is_correlated = usage.is_correlated();
    if (is_correlated ? !is_plain_selection(*test->query) || !usage.row_locked_tables.empty()
                      : !is_any_test) {
      other_conjuncts.push_back(conjunct);
      continue;
    }
    const size_t index = joins.size();
    joins.push_back({std::move(bindings), test});
    Expressions conditions =
        is_correlated ? extract_semi_joins(test->query->where, joins) : Expressions();
    if (is_any_test) {
      conditions.push_back(&test->arguments.back());
    }
    joins[index].conditions = std::move(conditions);
  }
  return other_conjuncts;
}

void extract_from_joins(const FromItem& item, std::vector<SemiJoin>& joins) {
  if (item.kind == FromKind::kJoin && item.join_kind == JoinKind::kInner) {
    extract_semi_joins(item.condition, joins);
    for (const FromItem& child : item.children) {
      extract_from_joins(child, joins);
    }
  }
}

}  // namespace

std::vector<SemiJoin> list_semi_joins(std::span<const FromItem* const> items,
                                      const std::optional<Expression>& where) {
  std::vector<SemiJoin> joins;
  for (const FromItem* item : items) {
    extract_from_joins(*item, joins);
  }
  extract_semi_joins(where, joins);
  return joins;
}

}  // namespace walshift::sql
