#include "sql/planner/join_step.h"

#include "sql/planner/filter_planner.h"
#include "sql/planner/infallible.h"

namespace walshift::sql {
namespace {

// A larger hash table of a CachedLookup could be abandoned or spill.
constexpr double kMaxCachedCost = 10'000;
// CachedLookup reads its input this many times.
constexpr double kCachedScanCount = 3;

Estimate estimate_nested_loop(const Estimate& left, const Candidate& right) {
  const double run_cost = right.estimate.total_cost;
  const double right_cost = right.is_cached && run_cost <= kMaxCachedCost
                                ? kCachedScanCount * run_cost + left.row_count * cost::kHashedRow
                                : left.row_count * run_cost;
  return {0, left.startup_cost + (right.is_cached ? run_cost : right.estimate.startup_cost),
          left.total_cost + right_cost};
}

// The table need not store a column that only its key reads, unless a row lock rechecks the join.
void omit_key_columns(HashJoin& join, const Planner& planner) {
  for (const Expression* key : join.right_keys) {
    if (key->kind == ExpressionKind::kVariable && !planner.locks_rows() &&
        join.unhashed_conditions.empty() &&
        !planner.get_usage().repeatedly_read_variables.contains(key->index)) {
      std::erase(join.right_variables, key->index);
    }
  }
}

}  // namespace

bool can_defer_key_errors(Expressions keys, const Expressions& other_keys) {
  std::ranges::copy(other_keys, std::back_inserter(keys));
  return std::ranges::any_of(keys, [](const Expression* key) { return !is_infallible(*key); }) &&
         std::ranges::all_of(keys,
                             [](const Expression* key) { return Usage(*key).subqueries.empty(); });
}

HashJoin make_hash_join(JoinKind kind, const Conjuncts& conjuncts,
                        const VariableSet& left_variables, const VariableSet& right_variables) {
  HashJoin join{.kind = kind,
                .left_variables = list_variables(left_variables),
                .right_variables = list_variables(right_variables)};
  Expressions conditions = list_ordered_expressions(conjuncts);
  for (const Expression* condition : conditions) {
    const auto comparison = match_comparison(*condition, right_variables);
    if (comparison && comparison->kind == ComparisonKind::kEqual &&
        !Usage(*comparison->inner).reads_any(left_variables)) {
      join.left_keys.push_back(comparison->outer);
      join.right_keys.push_back(comparison->inner);
    } else {
      join.conditions.push_back(condition);
    }
  }
  if (conditions.size() > 1 && can_defer_key_errors(join.left_keys, join.right_keys)) {
    join.unhashed_conditions = std::move(conditions);
  }
  return join;
}

const JoinStepPlanner::Access& JoinStepPlanner::get_access(const InputSet& joined, size_t index) {
  const InputSet neighbors = joined & graph_.inputs[index].neighbors;
  const auto [entry, is_new] = accesses_[index].try_emplace(neighbors);
  if (is_new) {
    entry->second = plan_access(neighbors, index);
  }
  return entry->second;
}

JoinStepPlanner::Access JoinStepPlanner::plan_access(const InputSet& joined, size_t index) {
  const JoinInput& input = graph_.inputs[index];
  Estimator& estimator = planner_.get_estimator();
  Access access{.conjuncts = input.on_conjuncts};
  for (const JoinCondition& condition : input.conditions) {
    if (is_subset(condition.inputs, InputSet(joined).set(index))) {
      (input.is_nullable ? access.late_conjuncts : access.conjuncts).push_back(condition.conjunct);
    }
  }
  // Statistics do not count the NULLs that the outer join adds.
  access.late_selectivity = std::max(
      estimator.estimate_selectivity(access.late_conjuncts, input.variables), kDefaultSelectivity);
  if (input.is_lateral || planner_.can_try_alternatives() || input.item->kind == FromKind::kTable) {
    access.lookup = planner_.plan_item(*input.item, access.conjuncts);
    access.match_count = access.lookup->estimate.row_count;
  }
  if (input.is_lateral) {
    return access;
  }
  VariableSet joined_variables;
  for (size_t i = 0; i < graph_.inputs.size(); ++i) {
    if (joined[i]) {
      joined_variables.insert(graph_.inputs[i].variables.begin(), graph_.inputs[i].variables.end());
    }
  }
  access.pair_conjuncts = access.conjuncts;
  access.whole = planner_.plan_item(
      *input.item, take_independent_conjuncts(access.pair_conjuncts, joined_variables));
  access.has_hash_keys =
      !make_hash_join(JoinKind::kInner, access.pair_conjuncts, joined_variables, input.variables)
           .left_keys.empty();
  // The estimate of a join or a subquery is at least one row.
  if (input.item->kind != FromKind::kTable) {
    access.match_count = access.whole.estimate.row_count *
                         estimator.estimate_selectivity(access.pair_conjuncts, input.variables);
  }
  return access;
}

// At most one row precedes the input, so it runs once and determines the order.
std::optional<JoinStepPlanner::Step> JoinStepPlanner::plan_leading_step(const Candidate& left,
                                                                        const Access& access,
                                                                        const JoinInput& input) {
  const bool is_single_row = access.lookup && access.lookup->has_at_most_one_row;
  Step step{.input = is_single_row ? *access.lookup
                                   : planner_.plan_item(*input.item, access.conjuncts, goal_)};
  if (!is_single_row && !goal_.order.empty() && step.input.ordered_key_count == 0) {
    return std::nullopt;
  }
  const Estimate& estimate = step.input.estimate;
  const double left_cost = left.estimate.total_cost;
  step.result = {
      .estimate = {0, left_cost + estimate.startup_cost, left_cost + estimate.total_cost},
      .ordered_key_count = is_single_row ? goal_.order.size() : step.input.ordered_key_count,
      .has_at_most_one_row = is_single_row};
  return step;
}

std::optional<JoinStepPlanner::Step> JoinStepPlanner::plan_later_step(const Candidate& left,
                                                                      const Access& access,
                                                                      const JoinInput& input) {
  std::optional<Step> best;
  const auto consider_method = [&](Method method, const Candidate& plan, const Estimate& estimate) {
    if (!best ||
        estimate.get_cost(goal_.fraction) < best->result.estimate.get_cost(goal_.fraction)) {
      best = {method, plan, {.estimate = estimate, .ordered_key_count = left.ordered_key_count}};
    }
  };
  // A hash join that spills changes the order.
  const bool can_hash = goal_.order.empty() && !input.is_lateral;
  if (access.lookup &&
      (input.is_lateral ||
       (!input.has_side_effects && (!can_hash || is_lookup(*access.lookup, access.whole))))) {
    consider_method(Method::kNestedLoop, *access.lookup,
                    estimate_nested_loop(left.estimate, *access.lookup));
  }
  if (!can_hash) {
    return best;
  }
  const Estimate& right = access.whole.estimate;
  for (const Method method : {Method::kHashInput, Method::kHashJoined}) {
    Estimate estimate = method == Method::kHashInput ? estimate_hash_join(left.estimate, right, 0)
                                                     : estimate_hash_join(right, left.estimate, 0);
    estimate.total_cost += left.estimate.row_count * cost::kComputedRow *
                           (access.has_hash_keys ? access.match_count : right.row_count);
    // A join reads its streamed side even if the hashed one is empty.
    if (method == Method::kHashInput || !input.consumes_changes) {
      consider_method(method, access.whole, estimate);
    }
  }
  return best;
}

std::optional<JoinStepPlanner::Step> JoinStepPlanner::choose_step(const Candidate& left,
                                                                  const InputSet& joined,
                                                                  size_t index) {
  const JoinInput& input = graph_.inputs[index];
  const Access& access = get_access(joined, index);
  const bool is_leading = joined.none() || (left.has_at_most_one_row && access.lookup);
  if (left.has_at_most_one_row && !is_leading && !goal_.order.empty()) {
    return std::nullopt;
  }
  std::optional<Step> step =
      is_leading ? plan_leading_step(left, access, input) : plan_later_step(left, access, input);
  if (step) {
    const double row_count = left.estimate.row_count * access.late_selectivity *
                             std::max(access.match_count, input.is_nullable ? 1.0 : 0.0);
    step->result.estimate.row_count = std::max(row_count, 1.0);
    step->result.limit_estimate();
  }
  return step;
}

void JoinStepPlanner::build_step(Candidate& plan, const InputSet& joined,
                                 const VariableSet& variables, size_t index) {
  const JoinInput& input = graph_.inputs[index];
  const Access& access = get_access(joined, index);
  auto [method, right, result] = *choose_step(plan, joined, index);
  if (joined.none()) {
    result.root = std::move(right.root);
  } else if (method == Method::kNestedLoop) {
    result.set_root(NestedLoopJoin{std::move(plan.root), std::move(right.root), input.is_nullable,
                                   list_variables(input.variables)});
  } else {
    HashJoin join = make_hash_join(input.is_nullable ? JoinKind::kLeft : JoinKind::kInner,
                                   access.pair_conjuncts, variables, input.variables);
    join.left = std::move(plan.root);
    join.right = std::move(right.root);
    if (method == Method::kHashJoined) {
      join.swap_sides();
    }
    omit_key_columns(join, planner_);
    result.set_root(std::move(join));
  }
  add_filter(result, list_ordered_expressions(access.late_conjuncts), 1, planner_);
  plan = std::move(result);
}

}  // namespace walshift::sql
