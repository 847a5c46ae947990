#pragma once

#include <map>
#include <memory>
#include <vector>

#include "common/clock.h"
#include "sql/binder/statement.h"
#include "sql/executor/row_stream.h"

namespace walshift::sql {

class Execution;
class Explainer;
class Operator;
struct Pipeline;
struct PlanNode;

// What EXPLAIN ANALYZE measures: the totals of all streams of an operator, including its inputs.
struct OperatorStatistics {
  uint64_t loop_count = 0;
  uint64_t row_count = 0;
  Duration startup_time{};
  Duration total_time{};

  OperatorStatistics& operator+=(const OperatorStatistics& other);
};
using PlanStatistics = std::map<const Operator*, OperatorStatistics>;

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

// The planner's prediction for one stream of an operator, including its inputs. The costs are in
// microseconds.
struct Estimate {
  double row_count = 1;
  double startup_cost = 0;  // Before the first row.
  double total_cost = 0;

  // Returns the cost of the first `fraction` of the rows.
  double get_cost(double fraction) const {
    return startup_cost + std::min(fraction, 1.0) * (total_cost - startup_cost);
  }
  double get_first_row_cost() const { return get_cost(1 / std::max(row_count, 1.0)); }
};

// An immutable node of a plan, which copies share. It holds any struct with the methods open_stream
// and describe_step (sql/explain/operator_descriptions.cc), and optionally extend_pipeline. It must
// outlive its streams.
class Operator {
 public:
  Operator() = default;

  template <typename Step>
    requires requires(const Step& step, Execution& execution) { step.open_stream(execution); }
  Operator(Step step) : step_(std::make_shared<Model<Step>>(std::move(step))) {}

  explicit operator bool() const { return step_ != nullptr; }
  RowStream open_stream(Execution& execution) const;
  void describe_step(Explainer& explainer, PlanNode& node) const {
    step_->describe_step(explainer, node);
  }

  const std::optional<Estimate>& get_estimate() const { return estimate_; }
  void set_estimate(const Estimate& estimate) { estimate_ = estimate; }

  // Adds this operator and its inputs to `pipeline`. Returns false if workers cannot run them.
  bool extend_pipeline(Pipeline& pipeline) const { return step_->extend_pipeline(pipeline); }

 private:
  struct Interface {
    virtual ~Interface() = default;
    virtual RowStream open_stream(Execution& execution) const = 0;
    virtual void describe_step(Explainer& explainer, PlanNode& node) const = 0;
    virtual bool extend_pipeline(Pipeline& pipeline) const = 0;
  };

  template <typename Step>
  struct Model final : Interface {
    explicit Model(Step step) : step(std::move(step)) {}
    RowStream open_stream(Execution& execution) const override {
      return step.open_stream(execution);
    }
    void describe_step(Explainer& explainer, PlanNode& node) const override {
      step.describe_step(explainer, node);
    }
    bool extend_pipeline(Pipeline& pipeline) const override {
      if constexpr (requires { step.extend_pipeline(pipeline); }) {
        return step.extend_pipeline(pipeline);
      }
      return false;
    }
    Step step;
  };

  std::shared_ptr<const Interface> step_;
  std::optional<Estimate> estimate_;
};

}  // namespace walshift::sql
