#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <string>

#include "sql/executor/execution.h"
#include "sql/functions/function.h"

// Evaluates bound expressions on the frame of an execution.
namespace walshift::sql {

types::Value evaluate_node(const Expression& expression, Execution& execution);

// Most operands are variables or constants, which then cost no call.
inline types::Value evaluate_expression(const Expression& expression, Execution& execution) {
  if (expression.kind == ExpressionKind::kVariable) {
    return execution.get_variable(expression.index);
  }
  if (expression.kind == ExpressionKind::kConstant) {
    return expression.value;
  }
  return evaluate_node(expression, execution);
}

// NULL counts as false, and an absent condition as true.
inline bool evaluate_condition(const std::optional<Expression>& condition, Execution& execution) {
  return !condition || evaluate_expression(*condition, execution).is_true();
}
// Returns whether all `conditions` are true. A data exception (class 22) in one of them is thrown
// only if no later one rejects the row, so that their order does not matter. That excludes those
// with a subquery or a volatile call.
bool evaluate_conditions(const Expressions& conditions, Execution& execution);

// Replaces `key` with the encoded values of `expressions`. Returns false if one of them is NULL.
bool evaluate_key(const Expressions& expressions, Execution& execution, std::string& key);

// The evaluated arguments of a kCall expression.
class CallArguments {
 public:
  CallArguments(const Expression& call, Execution& execution);
  CallArguments(const Expression& call, Execution& execution, std::span<const types::Value> values);

  // True if the function is strict and an argument is NULL.
  bool skips_call() const;

  // The results are valid while this object lives.
  std::span<const types::Value> get_values() const { return values_; }
  FunctionCall get_call() const { return {session_, values_, types_, call_.type}; }

 private:
  const Expression& call_;
  SessionContext& session_;
  absl::InlinedVector<types::Value, 3> values_;
  absl::InlinedVector<types::Type, 3> types_;
};

}  // namespace walshift::sql
