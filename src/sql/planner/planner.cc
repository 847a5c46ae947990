#include "sql/planner/planner.h"

#include <algorithm>

#include "runtime/task.h"
#include "sql/binder/equality.h"
#include "sql/executor/aggregate.h"
#include "sql/executor/join.h"
#include "sql/executor/relational.h"
#include "sql/executor/sources.h"
#include "sql/executor/window.h"
#include "sql/functions/function.h"

namespace walshift::sql {
namespace {

Planner::FromItems list_from_items(const Query& query) {
  return query.from ? Planner::FromItems{&*query.from} : Planner::FromItems();
}

// Returns a path that provides `order`, if the query reads a single table and its best path does.
std::optional<AccessChoice> find_ordered_path(const Query& query, const OrderRequest& order) {
  if (order.keys.empty() || !query.from || query.from->kind != FromKind::kTable) {
    return std::nullopt;
  }
  AccessChoice choice = choose_access_path(
      *query.from, query.where ? split_conjunction(*query.where) : Expressions(), order);
  return choice.provides_order ? std::optional(std::move(choice)) : std::nullopt;
}

OrderRequest make_order_request(const Query& query) {
  OrderRequest order{.has_limit = query.limit.has_value()};
  for (const OutputSortKey& key : query.order_by) {
    order.keys.push_back(
        {&query.outputs[key.output_index].expression, key.is_descending, key.nulls_first});
  }
  return order;
}

// As in PostgreSQL, the set-returning calls of a sorted query follow ORDER BY and DISTINCT ON,
// unless a key needs one of them.
bool postpones_row_functions(const Query& query) {
  if (query.order_by.empty() || query.row_functions.empty()) {
    return false;
  }
  VariableSet results;
  for (const RowFunction& function : query.row_functions) {
    results.merge(make_variable_set(function.variables));
  }
  for (size_t i = 0; i < query.outputs.size(); ++i) {
    if (query.is_key_output(i) && Usage(query.outputs[i]).reads_any(results)) {
      return false;
    }
  }
  return true;
}

// Calls with equal keys share one sort, so they agree on the order of peers and on volatile keys.
std::vector<std::vector<const WindowCall*>> group_window_calls(const Query& query) {
  std::vector<std::vector<const WindowCall*>> groups;
  for (const WindowCall& call : query.windows) {
    runtime::yield_if_due();
    const auto group = std::ranges::find_if(
        groups, [&](const auto& calls) { return have_equal_keys(*calls.front(), call); });
    (group != groups.end() ? *group : groups.emplace_back()).push_back(&call);
  }
  return groups;
}

Operator add_condition(Operator input, const std::optional<Expression>& condition) {
  return add_filter(std::move(input), condition ? Expressions{&*condition} : Expressions());
}

Operator add_distinct(Operator input, const Query& query, const Variables& outputs) {
  if (query.distinct_outputs.empty()) {
    return input;
  }
  Distinct distinct{std::move(input)};
  for (const size_t index : query.distinct_outputs) {
    distinct.keys.push_back({outputs[index], query.outputs[index].expression.type.oid});
  }
  return distinct;
}

// Computes the outputs whose index satisfies `is_selected`.
template <typename Predicate>
Operator add_projection(Operator input, const Query& query, const Variables& outputs,
                        const Predicate& is_selected) {
  Project project{std::move(input)};
  for (size_t i = 0; i < outputs.size(); ++i) {
    if (is_selected(i)) {
      project.expressions.push_back(&query.outputs[i].expression);
      project.outputs.push_back(outputs[i]);
    }
  }
  return project;
}

std::optional<HashedAnyPlan> plan_hashed_test(const Expression& any_test) {
  const Usage candidates = analyze_candidates(any_test);
  if (candidates.is_correlated() || (candidates.is_volatile && !any_test.query)) {
    return std::nullopt;
  }
  const VariableSet candidate_variables = make_variable_set(
      {any_test.index, any_test.query ? static_cast<uint32_t>(any_test.query->visible_count) : 1});
  HashedAnyPlan plan;
  for (const Expression* condition : split_conjunction(any_test.arguments.back())) {
    const auto comparison = match_comparison(*condition, candidate_variables);
    if (!comparison || comparison->kind != ComparisonKind::kEqual) {
      return std::nullopt;
    }
    plan.probes.push_back(comparison->outer);
    plan.candidates.push_back(comparison->inner);
  }
  return plan;
}

}  // namespace

bool has_row_locks(const FromItem& item) {
  return (item.kind == FromKind::kTable && item.locks_rows) ||
         std::ranges::any_of(item.children, has_row_locks);
}

Operator add_filter(Operator input, Expressions conditions) {
  if (conditions.empty()) {
    return input;
  }
  return Filter{std::move(input), std::move(conditions)};
}

VariableRange Planner::allocate_variables(size_t count) {
  const VariableRange range{static_cast<VariableIndex>(variable_count_),
                            static_cast<uint32_t>(count)};
  variable_count_ += count;
  return range;
}

Operator Planner::plan_query(const Query& query, VariableRange outputs) {
  Variables variables = list_variables(outputs);
  while (variables.size() < query.outputs.size()) {
    variables.push_back(allocate_variables(1).first);
  }
  std::optional<VariableIndex> row_count_variable;
  if (query.limit || query.offset) {
    row_count_variable = allocate_variables(1).first;
  }
  Operator plan = plan_outputs(query, variables, row_count_variable);
  if (row_count_variable) {
    plan = Limit{std::move(plan), &query, *row_count_variable};
  }
  if (const auto entry = stored_scans_.discarded_items.find(&query);
      entry != stored_scans_.discarded_items.end()) {
    plan = StoredScanScope{std::move(plan), entry->second};
  }
  std::vector<const CommonTable*> correlated_tables;
  for (const auto& table : query.common_tables) {
    if (table->runs_with_owner || Usage(*table).is_correlated()) {
      correlated_tables.push_back(table.get());
    }
  }
  if (correlated_tables.empty()) {
    return plan;
  }
  return CommonTableScope{std::move(plan), std::move(correlated_tables)};
}

// Plans everything up to and including ORDER BY, DISTINCT and row locks.
Operator Planner::plan_outputs(const Query& query, const Variables& outputs,
                               std::optional<VariableIndex> row_count_variable) {
  const auto select_all = [](size_t) { return true; };
  const bool locks_rows = query.from && has_row_locks(*query.from);
  const auto add_locks = [&](Operator input) {
    return locks_rows ? add_row_locks(std::move(input), list_from_items(query), query.where)
                      : std::move(input);
  };
  Variables input_variables;
  bool is_ordered = query.order_by.empty();
  Operator input = plan_input(query, input_variables, is_ordered);
  // Locks and volatile calls follow the sort, so they happen in result order and stop at the LIMIT.
  const bool postpones_functions = postpones_row_functions(query);
  const bool postpones_outputs = locks_rows || postpones_functions ||
                                 (!query.order_by.empty() && Usage(query.outputs).is_volatile);
  const auto is_early = [&](size_t i) { return !postpones_outputs || query.is_key_output(i); };
  if (is_ordered && locks_rows) {
    return add_projection(add_locks(std::move(input)), query, outputs, select_all);
  }
  Operator plan = add_projection(std::move(input), query, outputs, is_early);
  if (!is_ordered) {
    Sort sort{.input = std::move(plan)};
    for (const auto& [index, is_descending, nulls_first] : query.order_by) {
      sort.keys.push_back(
          {outputs[index], query.outputs[index].expression.type.oid, {is_descending, nulls_first}});
    }
    if (postpones_outputs) {
      sort.saved_variables = std::move(input_variables);
    } else {
      sort.pipeline = find_pipeline(sort.input);
    }
    for (size_t i = 0; i < outputs.size(); ++i) {
      if (is_early(i)) {
        sort.saved_variables.push_back(outputs[i]);
      }
    }
    if (!locks_rows && !postpones_functions && query.distinct_outputs.empty()) {
      sort.row_count_variable = row_count_variable;
    }
    plan = std::move(sort);
  }
  plan = add_distinct(add_locks(std::move(plan)), query, outputs);
  if (!postpones_outputs) {
    return plan;
  }
  if (postpones_functions) {
    plan = NestedLoopJoin{std::move(plan), FunctionScan{query.row_functions}};
  }
  // A lock can find a newer row version, so the sort keys that are not volatile are computed again.
  return add_projection(std::move(plan), query, outputs, [&](size_t i) {
    return !is_early(i) || !Usage(query.outputs[i]).is_volatile;
  });
}

// Plans everything before the select list, and lists the variables that the select list can read.
Operator Planner::plan_input(const Query& query, Variables& input_variables, bool& is_ordered) {
  Operator plan;
  if (query.is_grouped) {
    plan = plan_grouping(query);
    std::ranges::transform(query.group_keys, std::back_inserter(input_variables),
                           &GroupKey::variable);
    std::ranges::transform(query.aggregates, std::back_inserter(input_variables),
                           &AggregateCall::variable);
  } else if (auto choice = query.windows.empty()
                               ? find_ordered_path(query, make_order_request(query))
                               : std::nullopt) {
    plan = plan_table(*query.from, *std::move(choice));
    is_ordered = true;
  } else {
    plan = plan_from(list_from_items(query), query.where);
  }
  if (!query.is_grouped) {
    plan = add_condition(std::move(plan), query.late_filter);
  }
  if (query.from && !query.is_grouped) {
    const VariableSet from_variables = collect_live_variables(*query.from);
    input_variables.assign(from_variables.begin(), from_variables.end());
  }
  for (const std::vector<const WindowCall*>& calls : group_window_calls(query)) {
    // An output can read the value of a key. See share_window_keys in rewriter.cc.
    const auto save_key = [&](const Expression& key) {
      if (key.kind == ExpressionKind::kLet) {
        input_variables.push_back(key.index);
      }
    };
    std::ranges::for_each(calls[0]->partition_by, save_key);
    std::ranges::for_each(calls[0]->order_by, save_key, &SortKey::expression);
    plan = Window{std::move(plan), calls, input_variables};
    std::ranges::transform(calls, std::back_inserter(input_variables), &WindowCall::variable);
  }
  if (!query.row_functions.empty() && !postpones_row_functions(query)) {
    plan = NestedLoopJoin{std::move(plan), FunctionScan{query.row_functions}};
    for (const RowFunction& function : query.row_functions) {
      std::ranges::copy(list_variables(function.variables), std::back_inserter(input_variables));
    }
  }
  return plan;
}

Operator Planner::plan_grouping(const Query& query) {
  if (query.group_keys.empty() && query.aggregates.empty()) {
    return add_condition(SingleRow{}, query.having);
  }
  Operator plan = query.group_keys.empty() ? plan_extremum_lookups(query) : Operator();
  if (!plan) {
    plan =
        Aggregate{add_condition(plan_from(list_from_items(query), query.where), query.late_filter),
                  query.group_keys, query.aggregates};
  }
  return add_condition(std::move(plan), query.having);
}

// If the aggregates are one or two calls of min or max on indexed columns, each reads one row.
// Otherwise returns an empty operator.
Operator Planner::plan_extremum_lookups(const Query& query) {
  if (query.aggregates.size() > 2) {
    return {};
  }
  Operator plan;
  for (const AggregateCall& aggregate : query.aggregates) {
    const bool is_maximum = aggregate.call.function->name == "max";
    if ((!is_maximum && aggregate.call.function->name != "min") || aggregate.filter) {
      return {};
    }
    const Expression& argument = aggregate.call.arguments[0];
    auto choice = find_ordered_path(
        query, {.keys = {{&argument, is_maximum, is_maximum}}, .has_limit = true});
    if (!choice) {
      return {};
    }
    Operator lookup = Aggregate{
        FirstNonNull{plan_table(*query.from, *std::move(choice)), &argument}, {}, {&aggregate, 1}};
    plan = plan ? NestedLoopJoin{std::move(plan), std::move(lookup)} : std::move(lookup);
  }
  return plan;
}

Subplans Planner::plan_subplans() {
  const auto* insert = std::get_if<Insert>(&body_);
  const bool locks_target = insert != nullptr
                                ? insert->on_conflict && !insert->on_conflict->assignments.empty()
                                : !std::holds_alternative<Query>(body_);
  Subplans subplans{.locks_rows = locks_target || !usage_.row_locked_tables.empty()};
  for (const Query* query : usage_.subqueries) {
    const VariableRange outputs = allocate_variables(query->visible_count);
    subplans.subqueries[query] = {plan_query(*query, outputs), outputs,
                                  Usage(*query).is_correlated()};
  }
  for (const CommonTable* table : usage_.common_tables) {
    const VariableRange outputs = allocate_variables(table->query->visible_count);
    subplans.common_tables[table] = {
        plan_query(*table->query, outputs),
        table->recursive_query ? plan_query(*table->recursive_query, outputs) : Operator(),
        outputs};
  }
  for (const Expression* any_test : usage_.any_tests) {
    if (auto plan = plan_hashed_test(*any_test)) {
      subplans.hashed_tests[any_test] = *std::move(plan);
    }
  }
  return subplans;
}

}  // namespace walshift::sql
