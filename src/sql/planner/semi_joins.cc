#include "sql/planner/semi_joins.h"

#include "sql/planner/conditions.h"

namespace walshift::sql {
namespace {

// Returns whether each result row of `query` is one row of its FROM list that satisfies WHERE.
bool is_plain_selection(const Query& query) {
  return query.common_tables.empty() && !query.is_grouped && query.windows.empty() &&
         query.row_functions.empty() && query.order_by.empty() && !query.offset;
}

bool is_join_subquery(const Expression& test) {
  const Query& query = *test.query;
  const Usage usage(query);
  if (!usage.is_correlated()) {
    // An IN list in the form of VALUES is still a list.
    return test.kind == ExpressionKind::kAnyRow &&
           !(query.from && query.from->kind == FromKind::kValues && query.visible_count == 1 &&
             is_plain_selection(query) && !query.where && !query.limit);
  }
  return is_plain_selection(query) && usage.row_locked_tables.empty() &&
         (test.kind == ExpressionKind::kAnyRow || !query.from ||
          !Usage(*query.from).is_correlated());
}

// Adds the semi-joins and anti-joins of `condition` to `step`, and returns its other conjuncts.
Expressions extract_semi_joins(const std::optional<Expression>& condition, LockRows& step) {
  std::vector<SemiJoin>& joins = step.semi_joins;
  Expressions other_conjuncts;
  for (const Expression* conjunct : condition ? split_conjunction(*condition) : Expressions()) {
    Expressions bindings;
    const Expression* test = conjunct;
    for (; test->kind == ExpressionKind::kLet; test = &test->arguments[1]) {
      bindings.push_back(test);
    }
    const bool is_negated =
        test->kind == ExpressionKind::kNot && test->arguments[0].kind == ExpressionKind::kExists;
    if (is_negated) {
      test = test->arguments.data();
    }
    const bool is_any_test = test->kind == ExpressionKind::kAnyRow;
    if ((!is_any_test && test->kind != ExpressionKind::kExists) || Usage(*conjunct).is_volatile ||
        !is_join_subquery(*test)) {
      other_conjuncts.push_back(conjunct);
      continue;
    }
    if (is_negated) {
      step.anti_joins.insert(conjunct);
      continue;
    }
    const size_t index = joins.size();
    joins.push_back({std::move(bindings), test});
    Expressions conditions = Usage(*test->query).is_correlated()
                                 ? extract_semi_joins(test->query->where, step)
                                 : Expressions();
    if (is_any_test) {
      conditions.push_back(&test->arguments.back());
    }
    joins[index].conditions = std::move(conditions);
  }
  return other_conjuncts;
}

void extract_from_joins(const FromItem& item, LockRows& step) {
  if (item.kind == FromKind::kJoin && item.join_kind == JoinKind::kInner) {
    extract_semi_joins(item.condition, step);
    for (const FromItem& child : item.children) {
      extract_from_joins(child, step);
    }
  }
}

}  // namespace

void find_subquery_joins(LockRows& step) {
  for (const FromItem* item : step.items) {
    extract_from_joins(*item, step);
  }
  extract_semi_joins(*step.where, step);
}

bool is_merged_lateral_item(const FromItem& item) {
  const bool is_simple = item.kind == FromKind::kSubquery
                             ? is_plain_selection(*item.query) && !item.query->limit &&
                                   item.query->distinct_outputs.empty()
                             : item.kind == FromKind::kValues && item.rows.size() == 1;
  if (!is_simple) {
    return false;
  }
  const Usage usage(item);
  return usage.is_correlated() && !usage.is_volatile;
}

}  // namespace walshift::sql
