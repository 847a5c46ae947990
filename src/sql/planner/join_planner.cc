<<<<<<< HEAD
#include <algorithm>
#include <ranges>
#include <tuple>
||||||| f3cb858 (Restore the tree of 0.2.0)
#include <algorithm>
#include <tuple>
=======
#include "sql/planner/join_planner.h"
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)

#include "runtime/task.h"
<<<<<<< HEAD
#include "sql/binder/expression_builder.h"
#include "sql/executor/aggregate.h"
#include "sql/executor/join.h"
#include "sql/executor/relational.h"
#include "sql/executor/sources.h"
#include "sql/planner/barrier.h"
#include "sql/planner/infallible.h"
#include "sql/planner/planner.h"
#include "sql/planner/semi_joins.h"
||||||| f3cb858 (Restore the tree of 0.2.0)
#include "sql/executor/aggregate.h"
#include "sql/executor/join.h"
#include "sql/executor/relational.h"
#include "sql/executor/sources.h"
#include "sql/planner/barrier.h"
#include "sql/planner/planner.h"
#include "sql/planner/semi_joins.h"
=======
#include "sql/planner/filter_planner.h"
#include "sql/planner/join_step.h"
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)

namespace walshift::sql {
namespace {

// The search compares about this many steps, which is all of them for up to seven inputs.
constexpr size_t kMaxStepCount = 2000;

<<<<<<< HEAD
const FromItem& get_second_side(const FromItem& join) {
  return join.children[join.join_kind == JoinKind::kRight ? 0 : 1];
}

// True if the nullable side of the outer `join` is to be ordered like an input of an inner join, so
// that the joins that remove rows can precede a volatile call.
bool is_reordered_outer_join(const FromItem& join, const Usage& statement_usage) {
  return statement_usage.is_volatile && join.join_kind != JoinKind::kFull &&
         !has_row_locks(get_second_side(join)) && !Usage(join.condition).is_volatile &&
         has_volatile_lateral_item(join);
}

struct JoinLeaf {
  const FromItem* item;
  const FromItem* outer_join = nullptr;  // The one whose nullable side `item` is.
};

void flatten_joins(const FromItem& item, const Usage& statement_usage,
                   std::vector<JoinLeaf>& leaves, Conjuncts& conjuncts) {
  if (item.kind == FromKind::kJoin && item.join_kind == JoinKind::kInner) {
    for (const FromItem& child : item.children) {
      flatten_joins(child, statement_usage, leaves, conjuncts);
    }
    append_conjuncts(conjuncts, item.condition);
  } else if (item.kind == FromKind::kJoin && is_reordered_outer_join(item, statement_usage)) {
    flatten_joins(item.children[item.join_kind == JoinKind::kRight ? 1 : 0], statement_usage,
                  leaves, conjuncts);
    leaves.push_back({&get_second_side(item), &item});
  } else {
    leaves.push_back({&item});
  }
}

// Like add_filter, but a conjunct with a result variable runs only while that is NULL.
Operator add_conjuncts(Operator input, const Conjuncts& conjuncts) {
  if (std::ranges::none_of(conjuncts,
                           [](const Conjunct& each) { return each.result_variable.has_value(); })) {
    return add_filter(std::move(input), list_expressions(conjuncts));
  }
  CachedFilter step{{std::move(input), list_expressions(conjuncts)}};
  std::ranges::transform(conjuncts, std::back_inserter(step.result_variables),
                         &Conjunct::result_variable);
  return step;
}

void erase_variables(VariableSet& variables, const VariableSet& erased) {
  absl::erase_if(variables, [&](VariableIndex variable) { return erased.contains(variable); });
}
||||||| f3cb858 (Restore the tree of 0.2.0)
void flatten_inner_joins(const FromItem& item, Planner::FromItems& inputs, Conjuncts& conjuncts) {
  if (item.kind != FromKind::kJoin || item.join_kind != JoinKind::kInner) {
    inputs.push_back(&item);
    return;
  }
  for (const FromItem& child : item.children) {
    flatten_inner_joins(child, inputs, conjuncts);
  }
  append_conjuncts(conjuncts, item.condition);
}
=======
// Dynamic programming over the sets of joined inputs, of which it keeps the cheapest of each size.
class JoinOrderSearch {
 public:
  JoinOrderSearch(const JoinGraph& graph, const Goal& goal, JoinStepPlanner& steps)
      : inputs_(graph.inputs), goal_(goal), steps_(steps) {}
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)

<<<<<<< HEAD
// Builds a balanced tree, so that a row of a long UNION passes through few operators.
Operator plan_right_operands(Planner& planner, const FromItem& item,
                             std::span<const std::shared_ptr<const Query>> queries) {
  if (queries.size() == 1) {
    return planner.plan_query(*queries[0], item.variables);
  }
  const size_t middle = queries.size() / 2;
  return SetOperation{plan_right_operands(planner, item, queries.first(middle)),
                      plan_right_operands(planner, item, queries.subspan(middle)), &item};
}

FunctionScan make_function_scan(const FromItem& item) {
  FunctionScan scan{item.functions};
  if (item.has_ordinality) {
    scan.ordinality_variable = item.variables.first + item.variables.count - 1;
  }
  return scan;
}

// Returns how narrowly an index restricts `item` under `conditions`; a higher result is narrower.
std::pair<Selectivity, size_t> rate_access(const FromItem& item, const Expressions& conditions) {
  // A subquery without FROM, such as the projection of a view, adds no scan.
  if (item.kind == FromKind::kJoin && item.join_kind == JoinKind::kInner &&
      item.children[1].kind == FromKind::kSubquery && !item.children[1].query->from) {
    return rate_access(item.children[0], conditions);
  }
  AccessChoice choice;
  if (item.kind == FromKind::kTable) {
    choice = choose_access_path(item, conditions);
  } else if (item.kind == FromKind::kBarrier) {
    choice = choose_barrier_access(item, conditions);
  }
  return {choice.selectivity, choice.path.equalities.size()};
}

// True if a key can fail, and all keys can be evaluated again afterward, which a subquery cannot.
bool can_defer_key_errors(Expressions keys, const Expressions& other_keys) {
  std::ranges::copy(other_keys, std::back_inserter(keys));
  return std::ranges::any_of(keys, [](const Expression* key) { return !is_infallible(*key); }) &&
         std::ranges::all_of(keys,
                             [](const Expression* key) { return Usage(*key).subqueries.empty(); });
}

// Turns the equalities between the two sides into hash keys, and the rest into conditions.
void assign_join_conditions(HashJoin& join, const Conjuncts& conjuncts,
                            const VariableSet& left_variables, const VariableSet& right_variables) {
  for (const Conjunct& conjunct : conjuncts) {
    const auto comparison = match_comparison(*conjunct.expression, right_variables);
    if (comparison && comparison->kind == ComparisonKind::kEqual &&
        !Usage(*comparison->inner).reads_any(left_variables)) {
      join.left_keys.push_back(comparison->outer);
      join.right_keys.push_back(comparison->inner);
    } else {
      join.conditions.push_back(conjunct.expression);
||||||| f3cb858 (Restore the tree of 0.2.0)
// Builds a balanced tree, so that a row of a long UNION passes through few operators.
Operator plan_right_operands(Planner& planner, const FromItem& item,
                             std::span<const std::shared_ptr<const Query>> queries) {
  if (queries.size() == 1) {
    return planner.plan_query(*queries[0], item.variables);
  }
  const size_t middle = queries.size() / 2;
  return SetOperation{plan_right_operands(planner, item, queries.first(middle)),
                      plan_right_operands(planner, item, queries.subspan(middle)), &item};
}

// Returns how narrowly an index restricts `item` under `conditions`; a higher result is narrower.
std::pair<Selectivity, size_t> rate_access(const FromItem& item, const Expressions& conditions) {
  // A subquery without FROM, such as the projection of a view, adds no scan.
  if (item.kind == FromKind::kJoin && item.join_kind == JoinKind::kInner &&
      item.children[1].kind == FromKind::kSubquery && !item.children[1].query->from) {
    return rate_access(item.children[0], conditions);
  }
  AccessChoice choice;
  if (item.kind == FromKind::kTable) {
    choice = choose_access_path(item, conditions);
  } else if (item.kind == FromKind::kBarrier) {
    choice = choose_barrier_access(item, conditions);
  }
  return {choice.selectivity, choice.path.equalities.size()};
}

// Turns the equalities between the two sides into hash keys, and the rest into conditions.
void assign_join_conditions(HashJoin& join, const Conjuncts& conjuncts,
                            const VariableSet& left_variables, const VariableSet& right_variables) {
  for (const Conjunct& conjunct : conjuncts) {
    const auto comparison = match_comparison(*conjunct.expression, right_variables);
    if (comparison && comparison->kind == ComparisonKind::kEqual &&
        !Usage(*comparison->inner).reads_any(left_variables)) {
      join.left_keys.push_back(comparison->outer);
      join.right_keys.push_back(comparison->inner);
    } else {
      join.conditions.push_back(conjunct.expression);
=======
  // Returns the indexes of the inputs, or none if no join order provides the goal's order.
  std::vector<size_t> find_order() {
    const size_t max_state_count = kMaxStepCount / (inputs_.size() * inputs_.size()) + 1;
    std::vector<State> states(1);
    for (size_t size = 0; size < inputs_.size(); ++size) {
      states = extend_states(states);
      // Rows that remain make the later joins more expensive.
      std::ranges::sort(states, {}, [&](const State& state) {
        return std::make_tuple(
            get_cost(state.plan) + goal_.fraction * state.plan.estimate.row_count,
            std::cref(state.order));
      });
      states.resize(std::min(states.size(), max_state_count));
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)
    }
    return states.empty() ? std::vector<size_t>() : std::move(states[0].order);
  }
<<<<<<< HEAD
  if (conjuncts.size() > 1 && can_defer_key_errors(join.left_keys, join.right_keys)) {
    join.unhashed_conditions = list_expressions(conjuncts);
  }
}

// Appends the join conditions of `from` that can remove rows of `item`. Returns whether `from`
// contains `item`.
bool collect_join_conjuncts(const FromItem& from, const FromItem& item, Conjuncts& conjuncts) {
  bool has_item = &from == &item;
  for (size_t i = 0; i < from.children.size(); ++i) {
    if (collect_join_conjuncts(from.children[i], item, conjuncts)) {
      has_item = true;
      if (!from.is_nullable_child(1 - i)) {
        append_conjuncts(conjuncts, from.condition);
      }
    }
  }
  return has_item;
}

// Visits `from` in the order of a recheck, and adds the columns of its tables to `columns`, except
// those that an outer join can set to NULL after `item`.
void collect_key_columns(const FromItem& from, const FromItem& item, bool& is_after_item,
                         VariableSet& columns) {
  is_after_item |= &from == &item;
  if (from.kind == FromKind::kTable) {
    columns.merge(make_variable_set(from.variables));
  }
  for (size_t i = 0; i < from.children.size(); ++i) {
    const size_t index = from.join_kind == JoinKind::kRight ? 1 - i : i;
    if (!is_after_item || !from.is_nullable_child(index)) {
      collect_key_columns(from.children[index], item, is_after_item, columns);
    }
  }
}

// Returns the equalities of columns of `item` with tables, by which a recheck can look up its rows.
Conjuncts list_rescan_keys(const FromItem& item, const LockRows& step,
                           const VariableSet& variables) {
  Conjuncts conjuncts;
  VariableSet columns;
  bool is_after_item = false;
  append_conjuncts(conjuncts, *step.where);
  for (const FromItem* from : step.items) {
    collect_join_conjuncts(*from, item, conjuncts);
    collect_key_columns(*from, item, is_after_item, columns);
  }
  std::erase_if(conjuncts, [&](const Conjunct& conjunct) {
    const auto comparison = match_comparison(*conjunct.expression, variables);
    if (!comparison || comparison->kind != ComparisonKind::kEqual) {
      return true;
    }
    // Any other operand could match the NULLs of an outer join.
    const Expression* operand = comparison->inner;
    while (operand->kind == ExpressionKind::kCast) {
      operand = operand->arguments.data();
    }
    return operand->kind != ExpressionKind::kVariable || !is_infallible(*conjunct.expression) ||
           Usage(*comparison->outer).is_correlated(columns);
  });
  return conjuncts;
}
||||||| f3cb858 (Restore the tree of 0.2.0)
}
=======

 private:
  struct State {
    InputSet joined;
    std::vector<size_t> order;
    Candidate plan;
  };

  double get_cost(const Candidate& plan) const { return plan.estimate.get_cost(goal_.fraction); }

  // A cross product is catastrophic if its estimates are too low, so it is the last resort.
  InputSet list_next_inputs(const State& state) const {
    InputSet available;
    InputSet connected;
    for (size_t i = 0; i < inputs_.size(); ++i) {
      const JoinInput& input = inputs_[i];
      available[i] = !state.joined[i] && is_subset(input.predecessors, state.joined) &&
                     !(input.is_nullable && state.joined.none());
      connected[i] = available[i] && (input.neighbors & state.joined).any();
    }
    return connected.none() || state.plan.has_at_most_one_row ? available : connected;
  }

  std::vector<State> extend_states(const std::vector<State>& states) {
    std::vector<State> successors;
    std::unordered_map<InputSet, size_t> successor_indexes;
    for (const State& state : states) {
      const InputSet next_inputs = list_next_inputs(state);
      for (size_t i = 0; i < inputs_.size(); ++i) {
        runtime::yield_if_due();
        const auto step =
            next_inputs[i] ? steps_.choose_step(state.plan, state.joined, i) : std::nullopt;
        if (!step) {
          continue;
        }
        const InputSet joined = InputSet(state.joined).set(i);
        const auto [entry, is_new] = successor_indexes.try_emplace(joined, successors.size());
        State& successor = is_new ? successors.emplace_back() : successors[entry->second];
        // Rounding errors must not override the written order.
        if (is_new || get_cost(step->result) < 0.999 * get_cost(successor.plan)) {
          successor = {joined, state.order, step->result};
          successor.order.push_back(i);
        }
      }
    }
    return successors;
  }

  const std::vector<JoinInput>& inputs_;
  const Goal& goal_;
  JoinStepPlanner& steps_;
};
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)

}  // namespace

Candidate plan_joins(const FromItems& items, const Conjuncts& conjuncts, const Goal& goal,
                     Planner& planner) {
  const JoinGraph graph = build_join_graph(items, conjuncts, planner);
  JoinStepPlanner steps(graph, goal, planner);
  Candidate plan;
  InputSet joined;
  VariableSet variables;
<<<<<<< HEAD
  VariableSet read_variables;  // Those of outer queries and, if it is LATERAL, of other inputs.
  bool is_volatile = false;
  // It is volatile and reads other inputs of an inner join, so it runs once for each of their rows.
  bool is_volatile_lateral = false;
  bool is_argument_source = false;       // Such an input reads it, directly or not.
  bool is_stored = false;                // Other inputs are joined between its arguments and it.
  const FromItem* outer_join = nullptr;  // See JoinLeaf.
  // The variables of the inputs that must precede it: read_variables, and those of `outer_join`.
  VariableSet required_variables;

  // Returns the variables whose volatile conjuncts run inside this input, before its volatile
  // calls.
  VariableSet get_early_variables() const {
    return is_volatile && !item->children.empty() ? variables : VariableSet();
  }

  // The input with the highest rank is joined next. The criteria, in order: its LATERAL references
  // are available; a condition connects it to the joined inputs, or else it is not nullable; it has
  // no side effects for rows that another input could remove; it is an argument source, whose rows
  // later joins then repeat only consecutively; an index restricts it now; it would not get a
  // narrower index access later; it has a filter.
  auto compute_rank(const Conjuncts& conjuncts, const VariableSet& joined_variables,
                    const VariableSet& pending_variables) const {
    runtime::yield_if_due();
    const auto is_available = [&](VariableIndex variable) {
      return variables.contains(variable) || !pending_variables.contains(variable);
    };
    Expressions conditions;
    Expressions ready_conditions;
    bool is_connected = have_common_variable(required_variables, joined_variables);
    for (const Conjunct& conjunct : conjuncts) {
      if (!conjunct.reads_any(variables)) {
        continue;
      }
      conditions.push_back(conjunct.expression);
      if (std::all_of(conjunct.read_variables.begin(), conjunct.read_variables.end(),
                      is_available)) {
        ready_conditions.push_back(conjunct.expression);
        is_connected |= conjunct.reads_any(joined_variables);
      }
    }
    const Selectivity selectivity = rate_access(*item, ready_conditions).first;
    const bool has_best_access = selectivity == rate_access(*item, conditions).first;
    const bool can_join = !have_common_variable(required_variables, pending_variables);
    return std::tuple(can_join, is_connected, is_connected || outer_join == nullptr,
                      !is_volatile_lateral, is_argument_source, selectivity, has_best_access,
                      !ready_conditions.empty());
||||||| f3cb858 (Restore the tree of 0.2.0)
  VariableSet read_variables;  // Those of outer queries and, if it is LATERAL, of other inputs.

  // The input with the highest rank is joined next. The criteria, in order: its LATERAL references
  // are available; a condition connects it to the joined inputs; an index restricts it now; it
  // would not get a narrower index access later; it has a filter.
  auto compute_rank(const Conjuncts& conjuncts, const VariableSet& joined_variables,
                    const VariableSet& pending_variables) const {
    runtime::yield_if_due();
    const auto is_available = [&](VariableIndex variable) {
      return variables.contains(variable) || !pending_variables.contains(variable);
    };
    Expressions conditions;
    Expressions ready_conditions;
    bool is_connected = have_common_variable(read_variables, joined_variables);
    for (const Conjunct& conjunct : conjuncts) {
      if (!conjunct.reads_any(variables)) {
        continue;
      }
      conditions.push_back(conjunct.expression);
      if (std::all_of(conjunct.read_variables.begin(), conjunct.read_variables.end(),
                      is_available)) {
        ready_conditions.push_back(conjunct.expression);
        is_connected |= conjunct.reads_any(joined_variables);
      }
    }
    const Selectivity selectivity = rate_access(*item, ready_conditions).first;
    const bool has_best_access = selectivity == rate_access(*item, conditions).first;
    return std::tuple(!have_common_variable(read_variables, pending_variables), is_connected,
                      selectivity, has_best_access, !ready_conditions.empty());
=======
  for (const size_t index : JoinOrderSearch(graph, goal, steps).find_order()) {
    steps.build_step(plan, joined, variables, index);
    joined.set(index);
    variables.insert(graph.inputs[index].variables.begin(), graph.inputs[index].variables.end());
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)
  }
  add_conditions(plan, graph.volatile_conjuncts, variables, goal, planner);
  add_gate(plan, graph.constant_conjuncts);
  return plan;
}

<<<<<<< HEAD
std::optional<VariableIndex> Planner::get_presence_variable(const FromItem& item) {
  if (usage_.row_locked_tables.empty()) {
    return std::nullopt;
  }
  const auto [entry, is_new] = presence_variables_.try_emplace(&item);
  if (is_new && is_recomputed_item(item)) {
    entry->second = allocate_variables(1).first;
  }
  return entry->second;
}

Operator Planner::mark_presence(Operator input, const FromItem& item) {
  static const Expression kTrue = make_boolean(true);
  if (const auto variable = get_presence_variable(item)) {
    return Project{std::move(input), {&kTrue}, {*variable}};
  }
  return input;
}

VariableSet Planner::collect_live_variables(const FromItem& item) {
  VariableSet variables = make_variable_set(item.variables);
  absl::erase_if(variables,
                 [&](VariableIndex variable) { return !usage_.read_variables.contains(variable); });
  if (const auto row_key_variable = get_row_key_variable(item)) {
    variables.insert(*row_key_variable);
  }
  if (const auto presence_variable = get_presence_variable(item)) {
    variables.insert(*presence_variable);
    if (item.query && item.query->from) {
      variables.merge(collect_live_variables(*item.query->from));
    }
  }
  for (const FromItem& child : item.children) {
    variables.merge(collect_live_variables(child));
  }
  return variables;
}

Planner::JoinInput Planner::describe_input(const FromItem& item) {
  Usage usage(item);
  JoinInput input{&item, collect_live_variables(item), std::move(usage.read_variables),
                  usage.is_volatile};
  absl::erase_if(input.read_variables,
                 [&](VariableIndex variable) { return input.variables.contains(variable); });
  return input;
}

Operator Planner::plan_from(const FromItems& items, const std::optional<Expression>& where) {
  Conjuncts conjuncts;
  append_conjuncts(conjuncts, where);
  if (items.empty()) {
    return add_filter(SingleRow{}, list_expressions(conjuncts));
  }
  VariableSet variables;
  for (const FromItem* item : items) {
    variables.merge(collect_live_variables(*item));
  }
  // A condition such as 1 = 0 is checked once, before any table is read.
  const Conjuncts constant_conjuncts = take_independent_conjuncts(conjuncts, variables);
  Operator plan = items.size() == 1 ? plan_item(*items[0], std::move(conjuncts))
                                    : plan_inner_join(items, std::move(conjuncts));
  if (constant_conjuncts.empty()) {
    return plan;
  }
  return NestedLoopJoin{Filter{SingleRow{}, list_expressions(constant_conjuncts)}, std::move(plan)};
}

// The result applies all of `conjuncts`.
Operator Planner::plan_item(const FromItem& item, Conjuncts conjuncts) {
  stack_guard_.check_depth();
  order_conjuncts(conjuncts);
  Operator lookup = item.kind == FromKind::kJoin ? Operator() : plan_cached_lookup(item, conjuncts);
  Operator plan = lookup ? std::move(lookup) : plan_source(item, std::move(conjuncts));
  if (item.children.empty() && item.condition) {
    return Prefilter{std::move(plan), split_conjunction(*item.condition)};
  }
  return plan;
}

// Returns an empty operator unless `item` is compared with outer variables and no index serves
// that.
Operator Planner::plan_cached_lookup(const FromItem& item, const Conjuncts& conjuncts) {
  const VariableSet variables = collect_live_variables(item);
  CachedLookup lookup{.saved_variables = list_variables(variables)};
  Conjuncts local_conjuncts;
  Expressions other_conditions;
  for (const Conjunct& conjunct : conjuncts) {
    if (!conjunct.is_volatile && !Usage(*conjunct.expression).is_correlated(variables)) {
      local_conjuncts.push_back(conjunct);
      continue;
    }
    other_conditions.push_back(conjunct.expression);
    const auto comparison = match_comparison(*conjunct.expression, variables);
    if (comparison && comparison->kind == ComparisonKind::kEqual &&
        !Usage(*comparison->inner).is_correlated(variables)) {
      lookup.probes.push_back(comparison->outer);
      lookup.keys.push_back(comparison->inner);
    }
  }
  if (lookup.keys.empty() || rate_access(item, list_expressions(conjuncts)) >
                                 rate_access(item, list_expressions(local_conjuncts))) {
    return {};
  }
  if (const Usage usage(item); usage.is_volatile || usage.is_correlated()) {
    return {};
  }
  lookup.defers_key_errors = can_defer_key_errors(lookup.probes, lookup.keys);
  lookup.input = plan_source(item, std::move(local_conjuncts));
  return add_filter(std::move(lookup), std::move(other_conditions));
}

// Plans the inner side of a nested loop. Lookups by equality can change to a hash table at run
// time.
Operator Planner::plan_index_join(const FromItem& item, const Conjuncts& conjuncts) {
  if (item.kind == FromKind::kBarrier) {
    return plan_barrier(item, conjuncts, /*is_index_join=*/true);
  }
  if (item.kind != FromKind::kTable) {
    return plan_item(item, conjuncts);
  }
  AccessChoice choice = choose_access_path(item, list_expressions(conjuncts));
  const AccessPath& path = choice.path;
  if (path.equalities.empty() || path.lower_bound || path.upper_bound ||
      path.index->has_expressions() ||
      !std::ranges::all_of(path.equalities, &KeyEquality::has_single_value)) {
    return plan_item(item, conjuncts);
  }
  CachedLookup lookup{.input = plan_table(item, {}),
                      .saved_variables = list_variables(collect_live_variables(item))};
  for (const KeyEquality& equality : path.equalities) {
    lookup.probes.push_back(equality.sources[0].value);
    lookup.keys.push_back(equality.sources[0].column);
  }
  Expressions conditions = std::exchange(choice.remaining_conditions, {});
  lookup.index_lookup = plan_table(item, std::move(choice));
  return add_filter(std::move(lookup), std::move(conditions));
}

Operator Planner::plan_source(const FromItem& item, Conjuncts conjuncts) {
  const auto apply_conjuncts = [&](Operator input) {
    return add_filter(std::move(input), list_expressions(conjuncts));
  };
  switch (item.kind) {
    case FromKind::kTable:
      return plan_table(item, choose_access_path(item, list_expressions(conjuncts)));
    case FromKind::kVirtualTable:
      return apply_conjuncts(VirtualTableScan{&item});
    case FromKind::kFunction:
      return apply_conjuncts(add_stored_scan(make_function_scan(item), item));
    case FromKind::kValues:
      return apply_conjuncts(mark_presence(ValuesScan{&item}, item));
    case FromKind::kSubquery:
      return apply_conjuncts(
          mark_presence(add_stored_scan(plan_query(*item.query, item.variables), item), item));
    case FromKind::kCommonTable:
    case FromKind::kWorkingTable:
      return apply_conjuncts(CommonTableScan{&item});
    case FromKind::kSetOperation:
      return apply_conjuncts(SetOperation{plan_query(*item.query, item.variables),
                                          plan_right_operands(*this, item, item.right_queries),
                                          &item});
    case FromKind::kJoin:
      return item.join_kind == JoinKind::kInner || is_reordered_outer_join(item, usage_)
                 ? plan_inner_join({&item}, std::move(conjuncts))
                 : plan_outer_join(item, std::move(conjuncts));
    case FromKind::kBarrier:
      return plan_barrier(item, std::move(conjuncts), /*is_index_join=*/false);
  }
  log_fatal("invalid FROM item kind {}", static_cast<int>(item.kind));
}

Operator Planner::add_stored_scan(Operator input, const FromItem& item) {
  if (!stored_scans_.items.contains(&item)) {
    return input;
  }
  return StoredScan{std::move(input), &item, list_variables(collect_live_variables(item))};
}

Operator Planner::plan_barrier(const FromItem& barrier, Conjuncts conjuncts, bool is_index_join) {
  stack_guard_.check_depth();
  BarrierConjuncts split = split_at_barrier(barrier, std::move(conjuncts));
  append_conjuncts(split.inside, barrier.condition);
  order_conjuncts(split.inside);
  Operator plan = is_index_join ? plan_index_join(barrier.children[0], split.inside)
                                : plan_item(barrier.children[0], std::move(split.inside));
  if (const size_t count = split.fallible_operands.size(); count > 0) {
    plan = NestedLoopJoin{Project{SingleRow{}, std::move(split.fallible_operands),
                                  list_variables(allocate_variables(count))},
                          std::move(plan)};
  }
  for (const Query* query : split.fallible_subqueries) {
    // Without keys and calls, an aggregation reads all of its input and produces one row.
    plan = NestedLoopJoin{Aggregate{plan_query(*query, allocate_variables(query->visible_count))},
                          std::move(plan)};
  }
  return add_filter(std::move(plan), list_expressions(split.outside));
}

Operator Planner::plan_table(const FromItem& item, AccessChoice choice) {
  types::ColumnMask unused_columns = 0;
  for (uint32_t i = 0; i < item.variables.count && i < types::kColumnMaskSize; ++i) {
    unused_columns |= types::ColumnMask{!usage_.read_variables.contains(item.variables.first + i)}
                      << i;
  }
  return add_filter(
      TableScan{&item, std::move(choice.path), get_row_key_variable(item), unused_columns},
      std::move(choice.remaining_conditions));
}

Operator Planner::plan_inner_join(const FromItems& items, Conjuncts conjuncts) {
  std::vector<JoinLeaf> leaves;
  Conjuncts on_conjuncts;
  for (const FromItem* item : items) {
    flatten_joins(*item, usage_, leaves, on_conjuncts);
  }
  std::vector<JoinInput> inputs;
  VariableSet variables;
  for (const auto& [item, outer_join] : leaves) {
    JoinInput& input = inputs.emplace_back(describe_input(*item));
    input.is_volatile_lateral =
        input.is_volatile && have_common_variable(input.read_variables, variables);
    input.outer_join = outer_join;
    if (outer_join != nullptr) {
      input.required_variables = Usage(outer_join->condition).read_variables;
      erase_variables(input.required_variables, input.variables);
    }
    input.required_variables.insert(input.read_variables.begin(), input.read_variables.end());
    variables.insert(input.variables.begin(), input.variables.end());
  }
  VariableSet argument_variables;
  for (JoinInput& input : inputs | std::views::reverse) {
    input.is_argument_source = have_common_variable(input.variables, argument_variables);
    if (input.is_argument_source) {
      argument_variables.insert(input.required_variables.begin(), input.required_variables.end());
    } else if (input.is_volatile_lateral) {
      argument_variables.insert(input.read_variables.begin(), input.read_variables.end());
    }
  }
  return join_inputs(std::move(inputs), std::move(variables),
                     merge_conjuncts(std::move(on_conjuncts), std::move(conjuncts)));
}

// Orders the inputs greedily, and applies each conjunct as early as possible. A volatile one
// follows the joins, which can remove its rows, unless it must limit the calls of a volatile input.
Operator Planner::join_inputs(std::vector<JoinInput> inputs, VariableSet pending_variables,
                              Conjuncts conjuncts) {
  stack_guard_.check_depth();
  VariableSet joined_variables;
  Operator plan;
  while (!inputs.empty()) {
    const auto compute_rank = [&](const JoinInput& input) {
      return input.compute_rank(conjuncts, joined_variables, pending_variables);
    };
    const auto next = std::ranges::max_element(inputs, {}, compute_rank);
    for (JoinInput& input : inputs) {
      if (input.is_volatile_lateral && !input.is_stored && &input != &*next &&
          !have_common_variable(input.read_variables, pending_variables)) {
        input.is_stored = true;
        plan = StoredScanScope{std::move(plan), {input.item}, /*is_per_row=*/true};
      }
    }
    plan = reset_results(std::move(plan), conjuncts, joined_variables, pending_variables);
    if (plan && next->is_argument_source && next->outer_join == nullptr &&
        !std::get<1>(compute_rank(*next)) &&
        join_group(plan, *next, inputs, conjuncts, joined_variables, pending_variables)) {
      continue;
    }
    if (plan && next->is_volatile_lateral) {
      Conjuncts guards = take_independent_conjuncts(conjuncts, pending_variables, joined_variables);
      order_conjuncts(guards);
      plan = add_conjuncts(std::move(plan), guards);
    }
    erase_variables(pending_variables, next->variables);
    Conjuncts ready =
        take_independent_conjuncts(conjuncts, pending_variables, next->get_early_variables());
    if (next->outer_join != nullptr) {
      Conjuncts join_conjuncts;
      append_conjuncts(join_conjuncts, next->outer_join->condition);
      order_conjuncts(ready);
      plan = add_conjuncts(add_join(std::move(plan), joined_variables, *next,
                                    std::move(join_conjuncts), JoinKind::kLeft),
                           ready);
    } else {
      plan = plan ? add_join(std::move(plan), joined_variables, *next, std::move(ready),
                             JoinKind::kInner)
                  : plan_item(*next->item, std::move(ready));
    }
    joined_variables.merge(next->variables);
    inputs.erase(next);
  }
  return add_conjuncts(std::move(plan), conjuncts);
}

// A cross join of `plan` with `source` would repeat the volatile calls for each row of `source`.
// Joins it first with the inputs that it connects to, and moves them all from `inputs` into `plan`.
// Returns false, and changes nothing, if none of them is such a call.
bool Planner::join_group(Operator& plan, const JoinInput& source, std::vector<JoinInput>& inputs,
                         Conjuncts& conjuncts, VariableSet& joined_variables,
                         VariableSet& pending_variables) {
  absl::flat_hash_set<const FromItem*> items;
  const auto is_member = [&](const JoinInput& input) { return items.contains(input.item); };
  std::vector<JoinInput> group;
  VariableSet variables;
  VariableSet other_variables = pending_variables;
  other_variables.insert(joined_variables.begin(), joined_variables.end());
  for (const JoinInput* member = &source; member != nullptr;) {
    items.insert(member->item);
    group.push_back(*member);
    variables.insert(member->variables.begin(), member->variables.end());
    erase_variables(other_variables, member->variables);
    const auto next = std::ranges::find_if(inputs, [&](const JoinInput& input) {
      const auto rank = input.compute_rank(conjuncts, variables, other_variables);
      return !is_member(input) && std::get<0>(rank) && std::get<1>(rank);
    });
    member = next != inputs.end() ? &*next : nullptr;
  }
  if (std::ranges::none_of(group, &JoinInput::is_volatile_lateral)) {
    return false;
  }
  std::erase_if(inputs, is_member);
  erase_variables(pending_variables, variables);
  HashJoin join{
      .left = std::move(plan),
      .right = join_inputs(std::move(group), variables,
                           take_independent_conjuncts(conjuncts, other_variables, variables)),
      .kind = JoinKind::kInner,
      .left_variables = list_variables(joined_variables),
      .right_variables = list_variables(variables)};
  Conjuncts ready = take_independent_conjuncts(conjuncts, pending_variables);
  order_conjuncts(ready);
  assign_join_conditions(join, ready, joined_variables, variables);
  plan = std::move(join);
  joined_variables.merge(variables);
  return true;
}

// Gives a result variable to each volatile conjunct that reads `input_variables` and none of
// `pending_variables`. It then runs at most once for each row of `input`, even after a later join.
Operator Planner::reset_results(Operator input, Conjuncts& conjuncts,
                                const VariableSet& input_variables,
                                const VariableSet& pending_variables) {
  static const Expression kNull = make_constant(types::kBool);
  Project reset{std::move(input)};
  for (Conjunct& conjunct : conjuncts) {
    if (conjunct.is_volatile && !conjunct.result_variable && conjunct.reads_any(input_variables) &&
        !conjunct.reads_any(pending_variables)) {
      reset.expressions.push_back(&kNull);
      conjunct.result_variable = reset.outputs.emplace_back(allocate_variables(1).first);
    }
  }
  return reset.outputs.empty() ? std::move(reset.input) : std::move(reset);
}

Operator Planner::plan_outer_join(const FromItem& join, Conjuncts conjuncts) {
  const bool is_swapped = join.join_kind == JoinKind::kRight;
  const JoinKind kind = is_swapped ? JoinKind::kLeft : join.join_kind;
  const FromItem& left = join.children[is_swapped ? 1 : 0];
  const JoinInput right = describe_input(join.children[is_swapped ? 0 : 1]);
  if (has_row_locks(kind == JoinKind::kFull ? join : *right.item)) {
    throw Error(sql_state::kFeatureNotSupported,
                "FOR UPDATE cannot be applied to the nullable side of an outer join");
  }
  const VariableSet left_variables = collect_live_variables(left);
  // A volatile conjunct follows those that can remove its rows, as in plan_inner_join.
  const bool postpones_volatile =
      std::ranges::any_of(conjuncts,
                          [&](const Conjunct& conjunct) {
                            return !conjunct.is_volatile && conjunct.reads_any(right.variables);
                          }) &&
      !Usage(join.children).is_volatile;
  Operator left_plan = plan_item(
      left, kind == JoinKind::kLeft
                ? take_independent_conjuncts(conjuncts, right.variables,
                                             postpones_volatile ? VariableSet() : left_variables)
                : Conjuncts());
  Conjuncts join_conjuncts;
  append_conjuncts(join_conjuncts, join.condition);
  if (kind == JoinKind::kLeft) {
    left_plan = reset_results(std::move(left_plan), conjuncts, left_variables, right.variables);
  }
  return add_conjuncts(
      add_join(std::move(left_plan), left_variables, right, std::move(join_conjuncts), kind),
      conjuncts);
}

// Uses a nested loop if `right` is LATERAL or the left row narrows its index access.
Operator Planner::add_join(Operator left, const VariableSet& left_variables, const JoinInput& right,
                           Conjuncts conjuncts, JoinKind kind) {
  order_conjuncts(conjuncts);
  if (right.is_stored) {
    Operator rows = StoredScan{
        plan_item(*right.item,
                  take_independent_conjuncts(conjuncts, left_variables, right.variables)),
        right.item, list_variables(right.variables)};
    return NestedLoopJoin{std::move(left), add_filter(std::move(rows), list_expressions(conjuncts)),
                          kind == JoinKind::kLeft, list_variables(right.variables)};
  }
  Conjuncts pair_conjuncts = conjuncts;
  Conjuncts right_conjuncts;
  if (kind != JoinKind::kFull) {
    right_conjuncts =
        take_independent_conjuncts(pair_conjuncts, left_variables, right.get_early_variables());
  }
  HashJoin join{.kind = kind,
                .left_variables = list_variables(left_variables),
                .right_variables = list_variables(right.variables)};
  assign_join_conditions(join, pair_conjuncts, left_variables, right.variables);

  const auto access = rate_access(*right.item, list_expressions(conjuncts));
  const bool prefers_lookup =
      access > rate_access(*right.item, list_expressions(right_conjuncts)) &&
      (access.first > Selectivity::kRange || join.left_keys.empty());
  if (kind != JoinKind::kFull &&
      (prefers_lookup || have_common_variable(right.read_variables, left_variables))) {
    return NestedLoopJoin{std::move(left), plan_index_join(*right.item, conjuncts),
                          kind == JoinKind::kLeft, std::move(join.right_variables)};
  }
  // The table need not store a column that only its key reads, unless a row lock rechecks the join.
  for (const Expression* key : join.right_keys) {
    if (key->kind == ExpressionKind::kVariable && row_key_variables_.empty() &&
        join.unhashed_conditions.empty() &&
        !usage_.repeatedly_read_variables.contains(key->index)) {
      std::erase(join.right_variables, key->index);
    }
  }
  join.left = std::move(left);
  join.right = plan_item(*right.item, std::move(right_conjuncts));
  return join;
}

Operator Planner::plan_locking_scan(const FromItems& items,
                                    const std::optional<Expression>& where) {
  Operator snapshot_plan = add_row_locks(plan_from(items, where), items, where);
  // A subquery reads the snapshot, so the row must not come from a later commit's insert.
  if (items.size() > 1 || items[0]->kind != FromKind::kTable || !where ||
      !usage_.subqueries.empty()) {
    return snapshot_plan;
  }
  AccessChoice choice = choose_access_path(*items[0], split_conjunction(*where));
  if (!choice.path.has_whole_primary_key ||
      !std::ranges::all_of(choice.path.equalities, &KeyEquality::has_single_value)) {
    return snapshot_plan;
  }
  return LockByKey{items[0], std::move(choice.path), std::move(choice.remaining_conditions),
                   std::move(snapshot_plan)};
}

Operator Planner::add_row_locks(Operator input, const FromItems& items,
                                const std::optional<Expression>& where) {
  LockRows step{.input = std::move(input), .items = items, .where = &where};
  find_subquery_joins(step);
  for (const FromItem* item : items) {
    collect_lock_targets(*item, step.targets);
    plan_rescans(*item, step);
    const VariableSet variables = collect_live_variables(*item);
    step.input_variables.insert(step.input_variables.end(), variables.begin(), variables.end());
    for (const auto& [lateral_item, variable] : presence_variables_) {
      if (variable && variables.contains(*variable)) {
        step.presence_variables.emplace(lateral_item, *variable);
      }
    }
  }
  return step;
}

void Planner::plan_rescans(const FromItem& item, LockRows& step) {
  if (is_rescanned_item(item)) {
    const Usage usage(item);
    const VariableSet variables = collect_live_variables(item);
    step.rescans.emplace(&item,
                         usage.is_correlated()
                             ? Rescan{plan_source(item, {})}
                             : Rescan{plan_item(item, list_rescan_keys(item, step, variables)),
                                      list_variables(variables)});
    // The suspended first scan continues with its own values of the variables inside `item`.
    step.input_variables.insert(step.input_variables.end(), usage.read_variables.begin(),
                                usage.read_variables.end());
  } else if (get_presence_variable(item) && item.query && item.query->from) {
    plan_rescans(*item.query->from, step);
  } else if (item.kind == FromKind::kJoin) {
    for (const FromItem& child : item.children) {
      plan_rescans(child, step);
    }
  }
}

void Planner::collect_lock_targets(const FromItem& item, std::vector<LockTarget>& targets) {
  if (const auto row_key_variable = get_row_key_variable(item)) {
    targets.push_back({&item, *row_key_variable});
  }
  for (const FromItem& child : item.children) {
    collect_lock_targets(child, targets);
  }
||||||| f3cb858 (Restore the tree of 0.2.0)
VariableSet Planner::collect_live_variables(const FromItem& item) {
  VariableSet variables = make_variable_set(item.variables);
  absl::erase_if(variables,
                 [&](VariableIndex variable) { return !usage_.read_variables.contains(variable); });
  if (const auto row_key_variable = get_row_key_variable(item)) {
    variables.insert(*row_key_variable);
  }
  for (const FromItem& child : item.children) {
    variables.merge(collect_live_variables(child));
  }
  return variables;
}

Planner::JoinInput Planner::describe_input(const FromItem& item) {
  JoinInput input{&item, collect_live_variables(item), Usage(item).read_variables};
  absl::erase_if(input.read_variables,
                 [&](VariableIndex variable) { return input.variables.contains(variable); });
  return input;
}

Operator Planner::plan_from(const FromItems& items, const std::optional<Expression>& where) {
  Conjuncts conjuncts;
  append_conjuncts(conjuncts, where);
  if (items.empty()) {
    return add_filter(SingleRow{}, list_expressions(conjuncts));
  }
  VariableSet variables;
  for (const FromItem* item : items) {
    variables.merge(collect_live_variables(*item));
  }
  // A condition such as 1 = 0 is checked once, before any table is read.
  const Conjuncts constant_conjuncts = take_independent_conjuncts(conjuncts, variables);
  Operator plan = items.size() == 1 ? plan_item(*items[0], std::move(conjuncts))
                                    : plan_inner_join(items, std::move(conjuncts));
  if (constant_conjuncts.empty()) {
    return plan;
  }
  return NestedLoopJoin{Filter{SingleRow{}, list_expressions(constant_conjuncts)}, std::move(plan)};
}

// The result applies all of `conjuncts`.
Operator Planner::plan_item(const FromItem& item, Conjuncts conjuncts) {
  stack_guard_.check_depth();
  Operator lookup = item.kind == FromKind::kJoin ? Operator() : plan_cached_lookup(item, conjuncts);
  return lookup ? std::move(lookup) : plan_source(item, std::move(conjuncts));
}

// Returns an empty operator unless `item` is compared with outer variables and no index serves
// that.
Operator Planner::plan_cached_lookup(const FromItem& item, const Conjuncts& conjuncts) {
  const VariableSet variables = collect_live_variables(item);
  CachedLookup lookup{.saved_variables = list_variables(variables)};
  Conjuncts local_conjuncts;
  Expressions other_conditions;
  for (const Conjunct& conjunct : conjuncts) {
    if (!conjunct.is_volatile && !Usage(*conjunct.expression).is_correlated(variables)) {
      local_conjuncts.push_back(conjunct);
      continue;
    }
    other_conditions.push_back(conjunct.expression);
    const auto comparison = match_comparison(*conjunct.expression, variables);
    if (comparison && comparison->kind == ComparisonKind::kEqual &&
        !Usage(*comparison->inner).is_correlated(variables)) {
      lookup.probes.push_back(comparison->outer);
      lookup.keys.push_back(comparison->inner);
    }
  }
  if (lookup.keys.empty() || rate_access(item, list_expressions(conjuncts)) >
                                 rate_access(item, list_expressions(local_conjuncts))) {
    return {};
  }
  if (const Usage usage(item); usage.is_volatile || usage.is_correlated()) {
    return {};
  }
  lookup.input = plan_source(item, std::move(local_conjuncts));
  return add_filter(std::move(lookup), std::move(other_conditions));
}

// Plans the inner side of a nested loop. Lookups by equality can change to a hash table at run
// time.
Operator Planner::plan_index_join(const FromItem& item, const Conjuncts& conjuncts) {
  if (item.kind == FromKind::kBarrier) {
    return plan_barrier(item, conjuncts, /*is_index_join=*/true);
  }
  if (item.kind != FromKind::kTable) {
    return plan_item(item, conjuncts);
  }
  AccessChoice choice = choose_access_path(item, list_expressions(conjuncts));
  const AccessPath& path = choice.path;
  if (path.equalities.empty() || path.lower_bound || path.upper_bound ||
      path.index->has_expressions() ||
      !std::ranges::all_of(path.equalities, &KeyEquality::has_single_value)) {
    return plan_item(item, conjuncts);
  }
  CachedLookup lookup{.input = plan_table(item, {}),
                      .saved_variables = list_variables(collect_live_variables(item))};
  for (const KeyEquality& equality : path.equalities) {
    lookup.probes.push_back(equality.sources[0].value);
    lookup.keys.push_back(equality.sources[0].column);
  }
  Expressions conditions = std::exchange(choice.remaining_conditions, {});
  lookup.index_lookup = plan_table(item, std::move(choice));
  return add_filter(std::move(lookup), std::move(conditions));
}

Operator Planner::plan_source(const FromItem& item, Conjuncts conjuncts) {
  const auto apply_conjuncts = [&](Operator input) {
    return add_filter(std::move(input), list_expressions(conjuncts));
  };
  switch (item.kind) {
    case FromKind::kTable:
      return plan_table(item, choose_access_path(item, list_expressions(conjuncts)));
    case FromKind::kVirtualTable:
      return apply_conjuncts(VirtualTableScan{&item});
    case FromKind::kFunction:
      return apply_conjuncts(FunctionScan{
          item.functions, item.has_ordinality
                              ? std::optional(item.variables.first + item.variables.count - 1)
                              : std::nullopt});
    case FromKind::kValues:
      return apply_conjuncts(ValuesScan{&item});
    case FromKind::kSubquery:
      return apply_conjuncts(plan_query(*item.query, item.variables));
    case FromKind::kCommonTable:
    case FromKind::kWorkingTable:
      return apply_conjuncts(CommonTableScan{&item});
    case FromKind::kSetOperation:
      return apply_conjuncts(SetOperation{plan_query(*item.query, item.variables),
                                          plan_right_operands(*this, item, item.right_queries),
                                          &item});
    case FromKind::kJoin:
      return item.join_kind == JoinKind::kInner ? plan_inner_join({&item}, std::move(conjuncts))
                                                : plan_outer_join(item, std::move(conjuncts));
    case FromKind::kBarrier:
      return plan_barrier(item, std::move(conjuncts), /*is_index_join=*/false);
  }
  log_fatal("invalid FROM item kind {}", static_cast<int>(item.kind));
}

Operator Planner::plan_barrier(const FromItem& barrier, Conjuncts conjuncts, bool is_index_join) {
  stack_guard_.check_depth();
  BarrierConjuncts split = split_at_barrier(barrier, std::move(conjuncts));
  append_conjuncts(split.inside, barrier.condition);
  Operator plan = is_index_join ? plan_index_join(barrier.children[0], split.inside)
                                : plan_item(barrier.children[0], std::move(split.inside));
  if (const size_t count = split.fallible_operands.size(); count > 0) {
    plan = NestedLoopJoin{Project{SingleRow{}, std::move(split.fallible_operands),
                                  list_variables(allocate_variables(count))},
                          std::move(plan)};
  }
  for (const Query* query : split.fallible_subqueries) {
    // Without keys and calls, an aggregation reads all of its input and produces one row.
    plan = NestedLoopJoin{Aggregate{plan_query(*query, allocate_variables(query->visible_count))},
                          std::move(plan)};
  }
  return add_filter(std::move(plan), list_expressions(split.outside));
}

Operator Planner::plan_table(const FromItem& item, AccessChoice choice) {
  types::ColumnMask unused_columns = 0;
  for (uint32_t i = 0; i < item.variables.count && i < types::kColumnMaskSize; ++i) {
    unused_columns |= types::ColumnMask{!usage_.read_variables.contains(item.variables.first + i)}
                      << i;
  }
  return add_filter(
      TableScan{&item, std::move(choice.path), get_row_key_variable(item), unused_columns},
      std::move(choice.remaining_conditions));
}

// Orders the inputs greedily, and applies each conjunct as early as possible.
Operator Planner::plan_inner_join(const FromItems& items, Conjuncts conjuncts) {
  FromItems leaves;
  for (const FromItem* item : items) {
    flatten_inner_joins(*item, leaves, conjuncts);
  }
  std::vector<JoinInput> inputs;
  VariableSet pending_variables;
  for (const FromItem* leaf : leaves) {
    inputs.push_back(describe_input(*leaf));
    pending_variables.insert(inputs.back().variables.begin(), inputs.back().variables.end());
  }
  VariableSet joined_variables;
  Operator plan;
  while (!inputs.empty()) {
    const auto next = std::ranges::max_element(inputs, {}, [&](const JoinInput& input) {
      return input.compute_rank(conjuncts, joined_variables, pending_variables);
    });
    absl::erase_if(pending_variables,
                   [&](VariableIndex variable) { return next->variables.contains(variable); });
    Conjuncts ready = take_independent_conjuncts(conjuncts, pending_variables);
    plan = plan ? add_join(std::move(plan), joined_variables, *next, std::move(ready),
                           JoinKind::kInner)
                : plan_item(*next->item, std::move(ready));
    joined_variables.merge(next->variables);
    inputs.erase(next);
  }
  return add_filter(std::move(plan), list_expressions(conjuncts));
}

Operator Planner::plan_outer_join(const FromItem& join, Conjuncts conjuncts) {
  const bool is_swapped = join.join_kind == JoinKind::kRight;
  const JoinKind kind = is_swapped ? JoinKind::kLeft : join.join_kind;
  const FromItem& left = join.children[is_swapped ? 1 : 0];
  const JoinInput right = describe_input(join.children[is_swapped ? 0 : 1]);
  if (has_row_locks(kind == JoinKind::kFull ? join : *right.item)) {
    throw Error(sql_state::kFeatureNotSupported,
                "FOR UPDATE cannot be applied to the nullable side of an outer join");
  }
  Operator left_plan = plan_item(left, kind == JoinKind::kLeft
                                           ? take_independent_conjuncts(conjuncts, right.variables)
                                           : Conjuncts());
  Conjuncts join_conjuncts;
  append_conjuncts(join_conjuncts, join.condition);
  return add_filter(add_join(std::move(left_plan), collect_live_variables(left), right,
                             std::move(join_conjuncts), kind),
                    list_expressions(conjuncts));
}

// Uses a nested loop if `right` is LATERAL or the left row narrows its index access.
Operator Planner::add_join(Operator left, const VariableSet& left_variables, const JoinInput& right,
                           Conjuncts conjuncts, JoinKind kind) {
  Conjuncts pair_conjuncts = conjuncts;
  Conjuncts right_conjuncts;
  if (kind != JoinKind::kFull) {
    right_conjuncts = take_independent_conjuncts(pair_conjuncts, left_variables);
  }
  HashJoin join{.kind = kind,
                .left_variables = list_variables(left_variables),
                .right_variables = list_variables(right.variables)};
  assign_join_conditions(join, pair_conjuncts, left_variables, right.variables);

  const auto access = rate_access(*right.item, list_expressions(conjuncts));
  const bool prefers_lookup =
      access > rate_access(*right.item, list_expressions(right_conjuncts)) &&
      (access.first > Selectivity::kRange || join.left_keys.empty());
  if (kind != JoinKind::kFull &&
      (prefers_lookup || have_common_variable(right.read_variables, left_variables))) {
    return NestedLoopJoin{std::move(left), plan_index_join(*right.item, conjuncts),
                          kind == JoinKind::kLeft, std::move(join.right_variables)};
  }
  // The table need not store a column that only its key reads, unless a row lock rechecks the join.
  for (const Expression* key : join.right_keys) {
    if (key->kind == ExpressionKind::kVariable && row_key_variables_.empty() &&
        !usage_.repeatedly_read_variables.contains(key->index)) {
      std::erase(join.right_variables, key->index);
    }
  }
  join.left = std::move(left);
  join.right = plan_item(*right.item, std::move(right_conjuncts));
  return join;
}

Operator Planner::plan_locking_scan(const FromItems& items,
                                    const std::optional<Expression>& where) {
  Operator snapshot_plan = add_row_locks(plan_from(items, where), items, where);
  // A subquery reads the snapshot, so the row must not come from a later commit's insert.
  if (items.size() > 1 || items[0]->kind != FromKind::kTable || !where ||
      !usage_.subqueries.empty()) {
    return snapshot_plan;
  }
  AccessChoice choice = choose_access_path(*items[0], split_conjunction(*where));
  if (!choice.path.has_whole_primary_key ||
      !std::ranges::all_of(choice.path.equalities, &KeyEquality::has_single_value)) {
    return snapshot_plan;
  }
  return LockByKey{items[0], std::move(choice.path), std::move(choice.remaining_conditions),
                   std::move(snapshot_plan)};
}

Operator Planner::add_row_locks(Operator input, const FromItems& items,
                                const std::optional<Expression>& where) {
  LockRows step{.input = std::move(input),
                .items = items,
                .where = &where,
                .semi_joins = list_semi_joins(items, where)};
  for (const FromItem* item : items) {
    collect_lock_targets(*item, step.targets);
    const VariableSet variables = collect_live_variables(*item);
    step.input_variables.insert(step.input_variables.end(), variables.begin(), variables.end());
  }
  return step;
}

void Planner::collect_lock_targets(const FromItem& item, std::vector<LockTarget>& targets) {
  if (const auto row_key_variable = get_row_key_variable(item)) {
    targets.push_back({&item, *row_key_variable});
  }
  for (const FromItem& child : item.children) {
    collect_lock_targets(child, targets);
  }
=======
Candidate plan_full_join(const FromItem& join, const Conjuncts& conjuncts, Planner& planner) {
  Candidate left = planner.plan_item(join.children[0], {});
  Candidate right = planner.plan_item(join.children[1], {});
  HashJoin step = make_hash_join(JoinKind::kFull, planner.list_conjuncts(join.condition),
                                 planner.collect_live_variables(join.children[0]),
                                 planner.collect_live_variables(join.children[1]));
  step.left = std::move(left.root);
  step.right = std::move(right.root);
  Candidate plan{
      .estimate = estimate_hash_join(left.estimate, right.estimate,
                                     std::max(left.estimate.row_count, right.estimate.row_count))};
  plan.set_root(std::move(step));
  add_conditions(plan, conjuncts, planner.collect_live_variables(join), {}, planner);
  return plan;
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)
}

}  // namespace walshift::sql
