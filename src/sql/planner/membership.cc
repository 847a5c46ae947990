#include "sql/planner/membership.h"

#include "sql/executor/relational.h"
#include "sql/planner/filter_planner.h"
#include "sql/planner/from_planner.h"
#include "sql/planner/infallible.h"
#include "sql/planner/pushdown.h"
#include "sql/planner/query_planner.h"

namespace walshift::sql {
namespace {

using enum ExpressionKind;

constexpr size_t kMaxCopiedNodeCount = 256;

// Returns the ANY test, or the subquery that must have a row, or null.
const Expression* find_test(const Expression& condition) {
  const Expression& test = remove_truth_test(condition);
  if (test.kind == kNot && test.arguments[0].kind == kIsNull) {
    const Expression& operand = test.arguments[0].arguments[0];
    return operand.kind == kScalarSubquery ? &operand : nullptr;
  }
  return test.kind == kAnyElement || test.kind == kAnyRow || test.kind == kExists ? &test : nullptr;
}

// Matches a test that compares each column of a candidate for equality.
std::optional<HashedAnyPlan> match_candidate_keys(const Expression& any_test) {
  const VariableSet candidate_variables = make_variable_set(
      {any_test.index, any_test.query ? static_cast<uint32_t>(any_test.query->visible_count) : 1});
  HashedAnyPlan keys;
  // NOT IN is bound as NOT ANY (NOT (a <> x OR b <> y)).
  const Expression& test = any_test.arguments.back();
  const bool is_negated = test.kind == kNot;
  for (const Expression* condition :
       is_negated ? split_disjunction(test.arguments[0]) : split_conjunction(test)) {
    const auto comparison = is_negated ? match_negated_inequality(*condition, candidate_variables)
                                       : match_comparison(*condition, candidate_variables);
    if (!comparison || comparison->kind != ComparisonKind::kEqual) {
      return std::nullopt;
    }
    keys.probes.push_back(comparison->outer);
    keys.candidates.push_back(comparison->inner);
  }
  return keys;
}

// Plans the subquery of a kAnyRow with the test's equalities as index conditions.
Candidate plan_probe(const Expression& any_test, Planner& planner) {
  const Query& query = *any_test.query;
  const Expression& test = any_test.arguments.back();
  const FromItem item{.kind = FromKind::kSubquery,
                      .variables = {any_test.index, static_cast<uint32_t>(query.visible_count)}};
  QueryRequest request{.row_limit = 1};
  for (const Expression* equality : split_conjunction(test)) {
    if (const Expression* copy = planner.derive_condition(equality, &query, [&] {
          return translate_to_input(*equality, item, query, kMaxCopiedNodeCount);
        })) {
      request.conjuncts.emplace_back(make_conjunct(*copy)).is_optional = true;
    }
  }
  if (request.conjuncts.empty() || !planner.can_try_alternatives()) {
    return {};
  }
  Candidate probe = plan_query(query, item.variables, request, planner);
  if (!is_lookup(probe, {.estimate = planner.get_subplan_estimate(query)})) {
    return {};
  }
  add_filter(probe, {&test}, 1, planner);
  const double first_row_cost = cost::kSubqueryRun + probe.estimate.get_first_row_cost();
  probe.estimate = {1, first_row_cost, first_row_cost};
  probe.set_root(FirstNonNull{std::move(probe.root), &test});
  return probe;
}

std::optional<MembershipTest> plan_any_test(const Expression& any_test, Planner& planner) {
  Usage candidates = analyze_candidates(any_test);
  std::optional<HashedAnyPlan> keys = match_candidate_keys(any_test);
  if (!keys || candidates.is_volatile) {
    return std::nullopt;
  }
  MembershipTest test{.outer_keys = std::move(keys->probes),
                      .inner_keys = std::move(keys->candidates)};
  Estimate& estimate = test.rows.estimate;
  if (any_test.query) {
    estimate = planner.get_subplan_estimate(*any_test.query);
    if (candidates.row_locked_tables.empty()) {
      test.probe = plan_probe(any_test, planner);
    }
    if (!test.probe.root && !candidates.is_correlated()) {
      estimate = {estimate.row_count};  // Every plan runs the subquery once.
    }
    for (uint32_t i = 0; i < any_test.query->visible_count; ++i) {
      planner.get_estimator().add_alias(any_test.index + i, any_test.query->outputs[i].expression);
    }
  } else {
    test.array = any_test.arguments.data();
    estimate.row_count = planner.get_estimator().estimate_element_count(*test.array);
  }
  test.rows.add_row_cost(cost::kComputedRow);
  test.rows.set_root(CandidateScan{&any_test});
  test.read_variables = std::move(candidates.read_variables);
  return test;
}

// True if `query` has a row whenever its FROM and WHERE clauses produce one.
bool keeps_some_row(const Query& query, Estimator& estimator) {
  if (query.offset || query.late_filter || !query.row_functions.empty()) {
    return false;
  }
  const auto is_limit_positive = [&query](PlanInputs& inputs) {
    const std::optional<types::Value> limit = inputs.evaluate_value(*query.limit);
    return limit && (limit->is_null() || limit->get_integer() > 0);
  };
  return !query.limit || (is_known_before_execution(*query.limit) &&
                          estimator.test_inputs({&*query.limit}, is_limit_positive));
}

// Plans the subquery without the conditions that read outer variables. Of those, the equalities
// become the keys.
std::optional<MembershipTest> plan_existence_test(const Expression& subquery, Planner& planner) {
  const Query& query = *subquery.query;
  if (const Usage usage(query); !query.from || query.is_grouped || usage.is_volatile ||
                                !usage.row_locked_tables.empty() || !query.common_tables.empty() ||
                                Usage(*query.from).is_correlated()) {
    return std::nullopt;
  }
  const VariableSet variables = planner.collect_live_variables(*query.from);
  MembershipTest test;
  Conjuncts local_conjuncts;
  Expressions correlated_conditions;
  for (Conjunct& conjunct : planner.list_conjuncts(query.where)) {
    if (Usage(*conjunct.expression).is_correlated(variables)) {
      correlated_conditions.push_back(conjunct.expression);
    } else {
      local_conjuncts.push_back(std::move(conjunct));
    }
  }
  for (const Expression* condition : correlated_conditions) {
    // A key is computed for all rows, so another of these conditions could not guard it.
    if (const auto key = match_correlation_key(*condition, variables);
        key && (correlated_conditions.size() == 1 || is_infallible(*condition))) {
      test.outer_keys.push_back(key->outer);
      test.inner_keys.push_back(key->inner);
    } else {
      test.is_exact = false;
    }
  }
  if (test.outer_keys.empty()) {
    return std::nullopt;
  }
  test.is_exact =
      test.is_exact && subquery.kind == kExists && keeps_some_row(query, planner.get_estimator());
  test.rows = plan_from({&*query.from}, local_conjuncts, {}, planner);
  // The recheck after a row lock would overwrite the variables of the suspended rows.
  if (test.is_exact && test.inner_keys.size() == 1 && !planner.locks_rows() &&
      test.rows.estimate.row_count > kMaxCheapHashKeyCount) {
    test.ordered_rows =
        plan_from({&*query.from}, local_conjuncts, {{{test.inner_keys[0]}}}, planner);
  }
  return test;
}

}  // namespace

bool can_be_membership_test(const Expression& condition) { return find_test(condition) != nullptr; }

std::optional<MembershipTest> plan_membership_test(const Expression& condition, Planner& planner) {
  const Expression& test = *find_test(condition);
  return test.kind == kAnyElement || test.kind == kAnyRow ? plan_any_test(test, planner)
                                                          : plan_existence_test(test, planner);
}

std::optional<HashedAnyPlan> plan_hashed_test(const Expression& any_test) {
  const Usage candidates = analyze_candidates(any_test);
  if (candidates.is_correlated() || (candidates.is_volatile && !any_test.query)) {
    return std::nullopt;
  }
  return match_candidate_keys(any_test);
}

}  // namespace walshift::sql
