#include "sql/planner/assumptions.h"

#include <algorithm>

#include "sql/executor/evaluator.h"
#include "sql/executor/subquery.h"
#include "transaction/apply/statistics_registry.h"
#include "transaction/database.h"

namespace walshift::sql {
namespace {

// A plan costs at most about this many times the best one for an execution's values.
constexpr double kMaxDeviationFactor = 2.5;
// Bounds the work of each execution. Further estimates still use the first execution's values.
constexpr size_t kMaxMeasurementCount = 64;

}  // namespace

bool is_known_before_execution(const Expression& expression) {
  return !contains_node(expression,
                        [](const Expression& node) {
                          using enum ExpressionKind;
                          return node.kind == kVariable || node.kind == kLet ||
                                 node.kind == kAnyElement || node.query;
                        }) &&
         !is_volatile(expression) && !calls_routine(expression);
}

PlanInputs::PlanInputs(std::span<const types::Value> parameters, SessionContext& session)
    : parameters_(parameters), session_(session) {}

PlanInputs::~PlanInputs() = default;

std::optional<types::Value> PlanInputs::evaluate_value(const Expression& expression) {
  if (expression.kind == ExpressionKind::kParameter) {
    return parameters_[expression.index];
  }
  if (expression.kind == ExpressionKind::kConstant) {
    return expression.value;
  }
  if (!execution_) {
    static const Subplans kNoSubplans;
    execution_ = std::make_unique<Execution>(session_, kNoSubplans, 0,
                                             types::Row(parameters_.begin(), parameters_.end()));
  }
  try {
    return evaluate_expression(expression, *execution_);
  } catch (const Error& error) {
    if (error.is_fatal() || error.get_state() == sql_state::kQueryCanceled) {
      throw;
    }
    return std::nullopt;
  }
}

const transaction::StatisticsRegistry& PlanInputs::get_statistics() const {
  return session_.get_transaction().get_database().get_statistics();
}

bool PlanInputs::can_have_statistics() const {
  return session_.get_transaction().get_database().get_cluster_version() >= kFormatVersion4;
}

const types::FormatOptions& PlanInputs::get_format_options() const {
  return session_.get_format_options();
}

double PlanAssumptions::assume_similar(Measure measure, double min_value, PlanInputs& inputs) {
  const double value = measure(inputs);
  if (measurements_.size() < kMaxMeasurementCount) {
    measurements_.push_back({std::move(measure), min_value, std::max(value, min_value)});
  }
  return value;
}

bool PlanAssumptions::assume_same(std::function<bool(PlanInputs&)> test, PlanInputs& inputs) {
  const bool result = test(inputs);
  tests_.emplace_back(std::move(test), result);
  return result;
}

const catalog::TableStatistics* PlanAssumptions::use_statistics(catalog::StorageId storage_id,
                                                                PlanInputs& inputs) {
  return statistics_.emplace_back(storage_id, inputs.get_statistics().find_statistics(storage_id))
      .second.get();
}

bool PlanAssumptions::has_current_statistics(
    const transaction::StatisticsRegistry& registry) const {
  return std::ranges::all_of(statistics_, [&](const auto& entry) {
    return registry.find_statistics(entry.first) == entry.second;
  });
}

bool PlanAssumptions::match_values(PlanInputs& inputs) const {
  const auto is_similar = [&](const Measurement& measurement) {
    const double ratio =
        std::max(measurement.measure(inputs), measurement.min_value) / measurement.value;
    return ratio <= kMaxDeviationFactor && ratio >= 1 / kMaxDeviationFactor;
  };
  return std::ranges::all_of(measurements_, is_similar) &&
         std::ranges::all_of(tests_,
                             [&](const auto& test) { return test.first(inputs) == test.second; });
}

}  // namespace walshift::sql
