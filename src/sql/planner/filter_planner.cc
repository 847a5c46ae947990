#include "sql/planner/filter_planner.h"

#include "sql/executor/join.h"
#include "sql/executor/merge_join.h"
#include "sql/executor/relational.h"
#include "sql/executor/sources.h"

namespace walshift::sql {
namespace {

const Expression& remove_negation(const Expression& condition) {
  return condition.kind == ExpressionKind::kNot ? condition.arguments[0] : condition;
}

// With `buffers_input`, the join hashes the rows of `input` and streams those of the subquery.
Candidate plan_hash_semi_join(Candidate input, const VariableSet& variables,
                              const MembershipTest& test, HashJoin::Output output,
                              bool buffers_input, double row_count) {
  HashJoin join{.left = std::move(input.root),
                .right = test.rows.root,
                .kind = JoinKind::kLeft,
                .left_keys = test.outer_keys,
                .right_keys = test.inner_keys,
                .left_variables = list_variables(variables),
                .output = output};
  if (buffers_input) {
    join.swap_sides();
  }
  input.estimate = buffers_input
                       ? estimate_hash_join(test.rows.estimate, input.estimate, row_count)
                       : estimate_hash_join(input.estimate, test.rows.estimate, row_count);
  if (buffers_input) {
    input.add_blocking_cost(0);
  }
  input.set_root(std::move(join));
  return input;
}

bool is_subquery_test(const Conjunct& conjunct) {
  return remove_negation(*conjunct.expression).kind == ExpressionKind::kExists ||
         conjunct.expression->kind == ExpressionKind::kAnyRow;
}

// Charges a filter for the hash table of IN (SELECT ...) where another plan could do without it.
void add_hashing_cost(Candidate& plan, const Expression& condition, Estimator& estimator) {
  const MembershipTest* test = estimator.find_membership_test(condition);
  if (test != nullptr && test->probe.root) {
    plan.estimate = estimate_hash_join(plan.estimate, test->rows.estimate, plan.estimate.row_count);
  }
}

void add_subquery_test(Candidate& plan, const Conjunct& conjunct, const VariableSet& variables,
                       const Goal& goal, std::optional<VariableIndex> ascending_variable,
                       Planner& planner) {
  Estimator& estimator = planner.get_estimator();
  Candidate input = plan;
  add_filter(plan, {conjunct.expression}, estimator.estimate_selectivity({conjunct}, variables),
             planner);
  const double row_count = plan.estimate.row_count;
  const auto keep_cheaper = [&](Candidate other) {
    if (other.estimate.get_cost(goal.fraction) < plan.estimate.get_cost(goal.fraction)) {
      plan = std::move(other);
    }
  };
  const Expression& subquery = remove_negation(*conjunct.expression);
  const MembershipTest* test = estimator.find_membership_test(subquery);
  if (test == nullptr || !test->is_exact) {
    return;
  }
  if (test->probe.root) {
    add_hashing_cost(plan, subquery, estimator);
    input.add_row_cost(test->probe.estimate.total_cost);
    input.estimate.row_count = row_count;
    input.set_root(NestedLoopJoin{std::move(input.root), test->probe.root});
    return keep_cheaper(std::move(input));
  }
  // A repeated run would build the hash table again, whereas a subquery keeps its own.
  if (subquery.kind != ExpressionKind::kExists || !goal.order.empty() ||
      input.has_at_most_one_row || input.has_outer_key || planner.is_rescanned()) {
    return;
  }
  const auto output =
      &subquery == conjunct.expression ? HashJoin::Output::kMatched : HashJoin::Output::kUnmatched;
  for (const bool buffers_input : {false, true}) {
    keep_cheaper(plan_hash_semi_join(input, variables, *test, output, buffers_input, row_count));
  }
  if (const Candidate& right = test->ordered_rows;
      right.ordered_key_count > 0 && goal.fraction == 1 && ascending_variable &&
      is_variable_reference(*test->outer_keys[0], *ascending_variable)) {
    input.add_row_cost(cost::kComputedRow);
    input.estimate.total_cost +=
        right.estimate.total_cost + right.estimate.row_count * cost::kComputedRow;
    input.estimate.row_count = row_count;
    input.set_root(MergeSemiJoin{std::move(input.root), right.root, test->outer_keys[0],
                                 test->inner_keys[0], output == HashJoin::Output::kUnmatched});
    keep_cheaper(std::move(input));
  }
}

}  // namespace

double estimate_evaluation_cost(const Expression& expression, const Planner& planner) {
  if (expression.kind == ExpressionKind::kAnyElement) {
    return cost::kHashProbe;
  }
  double total = cost::kExpressionNode;
  for (const Expression& argument : expression.arguments) {
    total += estimate_evaluation_cost(argument, planner);
  }
  if (expression.query && planner.is_correlated_subplan(*expression.query)) {
    const Estimate& subplan = planner.get_subplan_estimate(*expression.query);
    total += cost::kSubqueryRun;
    total += expression.kind == ExpressionKind::kExists ? subplan.get_first_row_cost()
                                                        : subplan.total_cost;
  }
  return total;
}

Expressions list_ordered_expressions(Conjuncts conjuncts) {
  order_conjuncts(conjuncts);
  return list_expressions(conjuncts);
}

void add_filter(Candidate& plan, Expressions conditions, double selectivity,
                const Planner& planner) {
  if (conditions.empty()) {
    return;
  }
  for (const Expression* condition : conditions) {
    plan.add_row_cost(estimate_evaluation_cost(*condition, planner));
  }
  plan.estimate.row_count *= selectivity;
  plan.set_root(Filter{std::move(plan.root), std::move(conditions)});
}

void add_conditions(Candidate& plan, const Conjuncts& conjuncts, const VariableSet& variables,
                    const Goal& goal, Planner& planner,
                    std::optional<VariableIndex> ascending_variable) {
  constexpr size_t kMaxSemiJoinCount = 16;  // Bounds the depth of the plan.
  const bool can_reorder = std::ranges::none_of(conjuncts, &Conjunct::is_volatile);
  Conjuncts filters;
  Conjuncts subquery_tests;
  for (const Conjunct& conjunct : conjuncts) {
    const bool can_join = can_reorder && !conjunct.is_optional && is_subquery_test(conjunct) &&
                          subquery_tests.size() < kMaxSemiJoinCount;
    (can_join ? subquery_tests : filters).push_back(conjunct);
    if (!can_join && !conjunct.is_optional) {
      add_hashing_cost(plan, *conjunct.expression, planner.get_estimator());
    }
  }
  add_filter(plan, list_ordered_expressions(filters),
             planner.get_estimator().estimate_selectivity(filters, variables), planner);
  for (const Conjunct& conjunct : subquery_tests) {
    // A hash join can change the order.
    add_subquery_test(plan, conjunct, variables, goal, std::exchange(ascending_variable, {}),
                      planner);
  }
}

void add_gate(Candidate& plan, const Conjuncts& conjuncts) {
  if (Expressions conditions = list_ordered_expressions(conjuncts); !conditions.empty()) {
    plan.set_root(NestedLoopJoin{Filter{SingleRow{}, std::move(conditions)}, std::move(plan.root)});
  }
}

}  // namespace walshift::sql
