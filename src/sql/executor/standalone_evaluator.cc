#include "sql/executor/standalone_evaluator.h"

#include "sql/executor/evaluator.h"
#include "sql/executor/subquery.h"

namespace walshift::sql {

StandaloneEvaluator::StandaloneEvaluator(StandaloneExpression expression, SessionContext& session)
    : expression_(std::move(expression)) {
  static const Subplans kNoSubplans;
  execution_ = std::make_unique<Execution>(session, kNoSubplans, expression_.variable_types.size());
}

StandaloneEvaluator::~StandaloneEvaluator() = default;

types::Value StandaloneEvaluator::evaluate_row(std::span<const types::Value> row) {
  for (const catalog::AttributeNumber number : expression_.columns) {
    execution_->get_variable(number - 1) = row[number - 1];
  }
  return evaluate_expression(expression_.expression, *execution_);
}

}  // namespace walshift::sql
