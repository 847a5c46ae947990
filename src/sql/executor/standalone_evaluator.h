#pragma once

#include <memory>
#include <span>

#include "sql/binder/binder.h"

namespace walshift::sql {

class Execution;
class SessionContext;

// Evaluates a DEFAULT, CHECK, USING or row filter expression outside a statement's plan. Not
// thread-safe. `session` must outlive it.
class StandaloneEvaluator {
 public:
  StandaloneEvaluator(StandaloneExpression expression, SessionContext& session);
  ~StandaloneEvaluator();

  // `row` has one value per element of Table::columns; it is empty for a DEFAULT.
  types::Value evaluate_row(std::span<const types::Value> row = {});

 private:
  StandaloneExpression expression_;
  std::unique_ptr<Execution> execution_;
};

}  // namespace walshift::sql
