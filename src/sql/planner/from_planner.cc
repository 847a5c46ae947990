#include "sql/planner/from_planner.h"

#include "sql/executor/aggregate.h"
#include "sql/executor/join.h"
#include "sql/executor/relational.h"
#include "sql/executor/sources.h"
#include "sql/planner/barrier.h"
#include "sql/planner/filter_planner.h"
#include "sql/planner/join_planner.h"
#include "sql/planner/join_step.h"
#include "sql/planner/prefilters.h"
#include "sql/planner/query_planner.h"
#include "sql/planner/scan_planner.h"
#include "sql/planner/subquery_planner.h"
#include "sql/planner/virtual_keys.h"
#include "sql/virtual_table.h"

namespace walshift::sql {
namespace {

constexpr double kVirtualTableRowCount = 100;
// A catalog of all relations can be large, and lookups in it never cost much more than a scan.
constexpr double kCatalogScanFactor = 100;

Candidate make_source(Operator step, double row_count) {
  Candidate plan{.estimate = {row_count}};
  plan.add_row_cost(cost::kComputedRow);
  plan.set_root(std::move(step));
  return plan;
}

Candidate plan_functions(const FromItem& item, Planner& planner) {
  double row_count = 1;
  for (const RowFunction& function : item.functions) {
    row_count = std::max(row_count, planner.get_estimator().estimate_result_count(function.call));
  }
  const VariableIndex last_variable = item.variables.first + item.variables.count - 1;
  Candidate plan =
      make_source(FunctionScan{item.functions,
                               item.has_ordinality ? std::optional(last_variable) : std::nullopt},
                  row_count);
  planner.add_stored_scan(plan, item);
  return plan;
}

Candidate plan_virtual_table(const FromItem& item, const Conjuncts& conjuncts, Planner& planner) {
  VirtualTableScan scan{&item,
                        choose_virtual_keys(item, conjuncts, planner.collect_live_variables(item))};
  // The filter applies the keys' selectivity to the row count.
  Candidate plan{
      .estimate = {kVirtualTableRowCount},
      .has_outer_key = std::ranges::any_of(scan.keys, &VirtualTableScan::Key::is_correlated)};
  const bool is_selective = !scan.keys.empty() && scan.keys[0].role == KeyRole::kRelation;
  const bool has_key_column = std::ranges::any_of(
      item.virtual_table->columns,
      [](const VirtualColumn& column) { return column.key_role == KeyRole::kRelation; });
  plan.add_row_cost(has_key_column && !is_selective ? kCatalogScanFactor * cost::kComputedRow
                                                    : cost::kComputedRow);
  plan.set_root(std::move(scan));
  return plan;
}

// For the items that leave all conditions to a filter.
Candidate plan_computed_rows(const FromItem& item, const Conjuncts& conjuncts, Planner& planner) {
  switch (item.kind) {
    case FromKind::kVirtualTable:
      return plan_virtual_table(item, conjuncts, planner);
    case FromKind::kFunction:
      return plan_functions(item, planner);
    case FromKind::kValues:
      return make_source(ValuesScan{&item}, static_cast<double>(item.rows.size()));
    default:
      return make_source(CommonTableScan{&item},
                         planner.get_subplan_estimate(*item.common_table->query).row_count);
  }
}

// Evaluates the parts of `split` that can fail before `plan` opens.
void add_fallible_parts(Candidate& plan, BarrierConjuncts& split, Planner& planner) {
  if (const size_t count = split.fallible_operands.size(); count > 0) {
    plan.set_root(NestedLoopJoin{Project{SingleRow{}, std::move(split.fallible_operands),
                                         list_variables(planner.allocate_variables(count))},
                                 std::move(plan.root)});
  }
  for (const Query* query : split.fallible_subqueries) {
    const VariableRange outputs = planner.allocate_variables(query->visible_count);
    // Without keys and calls, an aggregation reads all of its input and produces one row.
    plan.set_root(NestedLoopJoin{Aggregate{plan_query(*query, outputs, {}, planner).root},
                                 std::move(plan.root)});
  }
}

Candidate plan_barrier(const FromItem& barrier, const Conjuncts& conjuncts, const Goal& goal,
                       Planner& planner) {
  BarrierConjuncts split = split_at_barrier(barrier, conjuncts);
  std::ranges::move(planner.list_conjuncts(barrier.condition), std::back_inserter(split.inside));
  for (const Expression* condition : list_expressions(split.outside)) {
    add_prefilter(split.inside, *condition, barrier, planner);
  }
  Candidate plan = planner.plan_item(barrier.children[0], split.inside, goal);
  // Row-level security hides all rows. The duration of a scan would tell how many are in its range.
  if (barrier.condition && barrier.condition->kind == ExpressionKind::kConstant) {
    add_gate(plan, planner.list_conjuncts(barrier.condition));
  }
  add_fallible_parts(plan, split, planner);
  add_conditions(plan, split.outside, planner.collect_live_variables(barrier), goal, planner);
  return plan;
}

Candidate plan_source(const FromItem& item, const Conjuncts& conjuncts, const Goal& goal,
                      Planner& planner) {
  switch (item.kind) {
    case FromKind::kTable:
      return plan_table(item, conjuncts, goal, planner);
    case FromKind::kSubquery:
    case FromKind::kSetOperation:
      return plan_subquery_item(item, conjuncts, goal, planner);
    case FromKind::kJoin:
      return item.join_kind == JoinKind::kFull ? plan_full_join(item, conjuncts, planner)
                                               : plan_joins({&item}, conjuncts, goal, planner);
    case FromKind::kBarrier:
      return plan_barrier(item, conjuncts, goal, planner);
    default: {
      Candidate plan = plan_computed_rows(item, conjuncts, planner);
      add_conditions(plan, conjuncts, planner.collect_live_variables(item), goal, planner);
      return plan;
    }
  }
}

// If `plan` compares `item` with outer variables and no index serves that, hashes the item's rows
// for the later runs.
[[gnu::noinline]] void use_cached_lookup(Candidate& plan, const FromItem& item,
                                         const Conjuncts& conjuncts, const Goal& goal,
                                         Planner& planner) {
  const VariableSet variables = planner.collect_live_variables(item);
  CachedLookup lookup{.saved_variables = list_variables(variables)};
  Conjuncts local_conjuncts;
  Conjuncts other_conjuncts;
  for (const Conjunct& conjunct : conjuncts) {
    if (!conjunct.is_volatile && !Usage(*conjunct.expression).is_correlated(variables)) {
      local_conjuncts.push_back(conjunct);
      continue;
    }
    other_conjuncts.push_back(conjunct);
    if (const auto key = match_correlation_key(*conjunct.expression, variables);
        key && !conjunct.is_optional) {
      lookup.probes.push_back(key->outer);
      lookup.keys.push_back(key->inner);
    }
  }
  if (lookup.keys.empty()) {
    return;
  }
  if (const Usage usage(item); usage.is_volatile || usage.is_correlated()) {
    return;
  }
  Candidate whole = planner.plan_item(item, local_conjuncts, goal);
  if (whole.ordered_key_count < plan.ordered_key_count || is_lookup(plan, whole)) {
    return;
  }
  lookup.defers_key_errors = can_defer_key_errors(lookup.probes, lookup.keys);
  lookup.input = std::move(whole.root);
  whole.set_root(std::move(lookup));
  add_filter(whole, list_ordered_expressions(other_conjuncts),
             planner.get_estimator().estimate_selectivity(other_conjuncts, variables), planner);
  whole.is_cached = true;
  plan = std::move(whole);
}

// Removes and returns the conjuncts that do not read `item`, if they must precede its side effects
// or a lookup key that can fail. They come from the ON clause of an outer join.
[[gnu::noinline]] Conjuncts take_gate_conjuncts(Conjuncts& conjuncts, const FromItem& item,
                                                Planner& planner) {
  const VariableSet variables = planner.collect_live_variables(item);
  if (has_scan_side_effects(planner.get_usage()) && has_scan_side_effects(Usage(item))) {
    return take_independent_conjuncts(conjuncts, variables);
  }
  const auto is_guard = [&](const Conjunct& conjunct) {
    return !conjunct.reads_any(variables) && can_guard(conjunct);
  };
  Conjuncts guards;
  std::ranges::copy_if(conjuncts, std::back_inserter(guards), is_guard);
  if (guards.empty() || std::ranges::all_of(conjuncts, can_guard)) {
    return {};
  }
  std::erase_if(conjuncts, is_guard);
  return guards;
}

}  // namespace

Candidate plan_from(const FromItems& items, Conjuncts conjuncts, const Goal& goal,
                    Planner& planner) {
  if (items.empty()) {
    Candidate plan = make_source(SingleRow{}, 1);
    plan.has_at_most_one_row = true;
    add_filter(plan, list_ordered_expressions(conjuncts), 1, planner);
    return plan;
  }
  VariableSet variables;
  for (const FromItem* item : items) {
    variables.merge(planner.collect_live_variables(*item));
  }
  // A condition such as 1 = 0 is checked once, before any table is read.
  const Conjuncts constant_conjuncts = take_independent_conjuncts(conjuncts, variables);
  Candidate plan = items.size() == 1 ? planner.plan_item(*items[0], conjuncts, goal)
                                     : plan_joins(items, conjuncts, goal, planner);
  add_gate(plan, constant_conjuncts);
  return plan;
}

Candidate plan_new_item(const FromItem& item, Conjuncts conjuncts, const Goal& goal,
                        Planner& planner) {
  const Conjuncts gate_conjuncts = take_gate_conjuncts(conjuncts, item, planner);
  Candidate plan = plan_source(item, conjuncts, goal, planner);
  if (item.kind != FromKind::kJoin && !plan.has_outer_key && !plan.is_cached &&
      (goal.order.empty() || plan.ordered_key_count > 0)) {
    use_cached_lookup(plan, item, conjuncts, goal, planner);
  }
  add_gate(plan, gate_conjuncts);
  return plan;
}

}  // namespace walshift::sql
