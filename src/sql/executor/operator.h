#pragma once

#include <memory>
#include <vector>

#include "sql/binder/statement.h"
#include "sql/executor/row_stream.h"

namespace walshift::sql {

class Execution;

// The expressions belong to the BoundStatement, which outlives its operators.
using Expressions = std::vector<const Expression*>;
using Variables = std::vector<VariableIndex>;

inline Variables list_variables(VariableRange range) {
  Variables variables(range.count);
  for (VariableIndex& variable : variables) {
    variable = range.first++;
  }
  return variables;
}

// An immutable node of a plan. It holds any struct with `RowStream open_stream(Execution&) const`,
// and must outlive its streams.
class Operator {
 public:
  Operator() = default;

  template <typename Step>
    requires requires(const Step& step, Execution& execution) { step.open_stream(execution); }
  Operator(Step step) : step_(std::make_unique<Model<Step>>(std::move(step))) {}

  explicit operator bool() const { return step_ != nullptr; }
  RowStream open_stream(Execution& execution) const { return step_->open_stream(execution); }

 private:
  struct Interface {
    virtual ~Interface() = default;
    virtual RowStream open_stream(Execution& execution) const = 0;
  };

  template <typename Step>
  struct Model final : Interface {
    explicit Model(Step step) : step(std::move(step)) {}
    RowStream open_stream(Execution& execution) const override {
      return step.open_stream(execution);
    }
    Step step;
  };

  std::unique_ptr<const Interface> step_;
};

}  // namespace walshift::sql
