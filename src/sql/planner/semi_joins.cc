#include "sql/planner/semi_joins.h"

#include <absl/algorithm/container.h>

#include "sql/functions/function.h"
#include "sql/planner/conditions.h"
#include "sql/planner/query_level.h"

namespace walshift::sql {
namespace {

// Returns whether each result row of `query` is one row of its FROM list that satisfies WHERE.
bool is_plain_selection(const Query& query) {
  return query.common_tables.empty() && !query.is_grouped && query.windows.empty() &&
         query.row_functions.empty() && query.order_by.empty() && !query.offset;
}

// Returns whether `item` is a UNION ALL whose operands PostgreSQL merges into the enclosing query.
bool is_flattened_union(const FromItem& item) {
  return is_union_all(item) && !item.converts_operands &&
         std::ranges::all_of(list_item_queries(item), [](const Query* operand) {
           return !operand->from || operand->from->kind != FromKind::kSetOperation ||
                  !is_simple_query(*operand) || is_flattened_union(*operand->from);
         });
}

bool needs_saved_row(const FromItem& item);

bool needs_saved_row(const Query& query) {
  return !is_simple_query(query) || (query.from && needs_saved_row(*query.from));
}

// PostgreSQL's recheck replaces most scans with the row that the snapshot's version has matched.
// Returns whether `item` is empty without such a row.
bool needs_saved_row(const FromItem& item) {
  switch (item.kind) {
    case FromKind::kValues:
      return item.rows.size() > 1;
    case FromKind::kSubquery:
      return needs_saved_row(*item.query);
    case FromKind::kCommonTable: {
      constexpr size_t kMaxChainLength = 2;  // Each further WITH query can multiply the work.
      const CommonTable& table = *item.common_table;
      return table.is_materialized || table.recursive_query ||
             Usage(table).common_tables.size() > kMaxChainLength || needs_saved_row(*table.query);
    }
    case FromKind::kFunction: {
      const Expression& call = item.functions[0].call;
      return item.variables.count > 1 || !is_foldable(call) ||
             (call.function != nullptr && call.function->is_set_returning());
    }
    case FromKind::kBarrier:
      return needs_saved_row(item.children[0]);
    case FromKind::kJoin: {
      const bool is_left_empty = needs_saved_row(item.children[0]);
      const bool is_right_empty = needs_saved_row(item.children[1]);
      return (is_left_empty && (is_right_empty || !item.is_nullable_child(0))) ||
             (is_right_empty && !item.is_nullable_child(1));
    }
    default:
      return !is_flattened_union(item);
  }
}

// Returns whether PostgreSQL runs `test` as a join whose recheck reads a saved row.
bool is_join_subquery(const Expression& test) {
  const Query& query = *test.query;
  const Usage usage(query);
  if (usage.is_correlated() && !usage.row_locked_tables.empty()) {
    return false;
  }
  if (test.kind == ExpressionKind::kAnyRow) {
    // An IN list in the form of VALUES is still a list.
    const bool is_list = !usage.is_correlated() && query.from &&
                         query.from->kind == FromKind::kValues && query.visible_count == 1 &&
                         is_simple_query(query) && !query.where;
    return !is_list && needs_saved_row(query);
  }
  return usage.is_correlated() && is_plain_selection(query) &&
         (!query.limit || is_foldable(*query.limit)) && query.from &&
         !Usage(*query.from).is_correlated() && needs_saved_row(*query.from);
}

// Returns whether the FROM list or the outputs of `query` read an outer row.
bool is_correlated_outside_where(const Query& query) {
  const Usage usage(query);
  return Usage(query.from).is_correlated() ||
         !absl::c_all_of(Usage(query.outputs).read_variables,
                         [&](VariableIndex variable) { return usage.defines_variable(variable); });
}

// Returns whether `item` computes at most one row, without a scan.
bool is_single_row(const FromItem& item) {
  if (item.kind != FromKind::kSubquery) {
    return item.rows.size() == 1;
  }
  return is_simple_query(*item.query) && (!item.query->from || is_single_row(*item.query->from));
}

// Returns the UNION ALL from which `item` only selects rows, or null.
const FromItem* find_union_all(const FromItem& item) {
  if (item.kind == FromKind::kBarrier) {
    return find_union_all(item.children[0]);
  }
  if (item.kind == FromKind::kSubquery && item.query->from && is_simple_query(*item.query)) {
    return find_union_all(*item.query->from);
  }
  return is_union_all(item) ? &item : nullptr;
}

// Returns whether a test in `parent` reads its row and an outer one. That test becomes no join.
bool reads_both_sides(const Usage& test_usage, const Query& parent) {
  const Usage from_usage(parent.from);
  VariableSet columns = test_usage.read_variables;
  absl::erase_if(columns,
                 [&](VariableIndex variable) { return !from_usage.defines_variable(variable); });
  return !columns.empty() && test_usage.is_correlated(columns);
}

// Adds the semi-joins and anti-joins of `condition` to `step`, and returns its other conjuncts.
// `parent` is the subquery of the semi-join that has `condition`, if any.
Expressions extract_semi_joins(const std::optional<Expression>& condition, LockRows& step,
                               const Query* parent = nullptr) {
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
    const Usage usage(*conjunct);
    const auto is_outer_column = [&](const Expression& node) {
      return node.kind == ExpressionKind::kVariable && !usage.defines_variable(node.index);
    };
    const bool is_candidate = is_any_test ? contains_node(*conjunct, is_outer_column)
                                          : test->kind == ExpressionKind::kExists;
    if (!is_candidate || usage.is_volatile || !is_join_subquery(*test) ||
        (parent != nullptr && reads_both_sides(usage, *parent))) {
      other_conjuncts.push_back(conjunct);
      continue;
    }
    // Any other subquery of IN keeps its result row, whatever outer values it has read.
    const bool is_merged = !is_any_test || is_simple_query(*test->query);
    if (!is_any_test || !is_merged || !is_correlated_outside_where(*test->query)) {
      step.joined_tests.insert(conjunct);
    }
    if (is_negated) {
      continue;
    }
    const size_t index = joins.size();
    joins.push_back({std::move(bindings), test});
    Expressions conditions = is_merged && Usage(*test->query).is_correlated()
                                 ? extract_semi_joins(test->query->where, step, test->query.get())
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

bool is_union_all(const FromItem& item) {
  return item.kind == FromKind::kSetOperation && item.set_operator == SetOperator::kUnion &&
         item.keeps_duplicates;
}

bool is_simple_query(const Query& query) {
  return is_plain_selection(query) && !query.limit && query.distinct_outputs.empty();
}

bool is_recomputed_item(const FromItem& item) {
  if (item.kind == FromKind::kSubquery ? !is_simple_query(*item.query) : item.rows.size() != 1) {
    return false;
  }
  const Usage usage(item);
  return (usage.is_correlated() || is_single_row(item)) && !usage.is_volatile;
}

bool is_rescanned_item(const FromItem& item) {
  const FromItem* operation = find_union_all(item);
  if (operation == nullptr || is_recomputed_item(item)) {
    return false;
  }
  const Usage usage(item);
  // A volatile item is not recomputed, so only a scan rechecks its lateral conditions.
  if (!is_flattened_union(*operation) && !usage.is_volatile) {
    return false;
  }
  // A second scan would discard the rows of a correlated WITH query while the first reads them.
  return Usage(*operation).side_effect_paths.empty() && usage.row_locked_tables.empty() &&
         usage.consuming_function == nullptr && !usage.reads_correlated_table();
}

}  // namespace walshift::sql
