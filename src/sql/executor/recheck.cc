#include "sql/executor/recheck.h"

#include <algorithm>

#include "sql/executor/evaluator.h"

namespace walshift::sql {
namespace {

enum class Outcome : uint8_t { kPassed, kFailed, kUnknown };

// Evaluates WHERE of `exists` on the row of its subquery that the snapshot's values have matched.
bool is_old_match_valid(const Expression& exists, const Variables& variables,
                        const types::Row& snapshot_values, Execution& execution) {
  types::Row current_values;
  execution.save_variables(variables, current_values);
  execution.restore_variables(variables, snapshot_values);
  evaluate_expression(exists, execution);  // Leaves that row in the frame.
  execution.restore_variables(variables, current_values);
  return evaluate_condition(exists.query->where, execution);
}

Outcome evaluate_step(const RecheckStep& step, const Variables& variables,
                      const types::Row& snapshot_values, Execution& execution) {
  using enum RecheckStep::Kind;
  using enum Outcome;
  const auto is_unchanged = [&](size_t index) {
    return execution.get_variable(variables[index]) == snapshot_values[index];
  };
  if (step.kind != kFilter && step.kind != kOuterJoin &&
      std::ranges::all_of(step.input_indexes, is_unchanged)) {
    return kPassed;
  }
  if (step.kind == kUnchanged) {
    return kUnknown;
  }
  if (evaluate_expression(*step.condition, execution).is_true()) {
    const bool needs_other_row =
        step.kind == kIn ||
        (step.kind == kExists &&
         !is_old_match_valid(*step.condition, variables, snapshot_values, execution));
    return needs_other_row ? kUnknown : kPassed;
  }
  if (step.kind == kOuterJoin) {
    execution.clear_variables(step.nullable_variables);
    return kPassed;
  }
  return step.kind == kNotExists || step.has_alternatives ? kUnknown : kFailed;
}

}  // namespace

bool Recheck::evaluate_steps(const types::Row& snapshot_values, Execution& execution) const {
  for (const RecheckStep& step : steps) {
    const Outcome outcome = evaluate_step(step, variables, snapshot_values, execution);
    if (outcome == Outcome::kUnknown) {
      throw Error(sql_state::kSerializationFailure,
                  "could not serialize access due to concurrent update")
          .with_detail(
              "The update changed a column of a locked row that a subquery, a lateral item or a "
              "join with a UNION ALL reads.")
          .with_hint("Retry the transaction.");
    }
    if (outcome == Outcome::kFailed) {
      return false;
    }
  }
  return true;
}

}  // namespace walshift::sql
