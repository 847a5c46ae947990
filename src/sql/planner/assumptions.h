#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "catalog/statistics.h"
#include "sql/binder/expression.h"

namespace walshift::transaction {
class StatisticsRegistry;
}
namespace walshift::types {
struct FormatOptions;
}

// What a plan depends on apart from the statement and the catalog.
namespace walshift::sql {

class Execution;
class SessionContext;

// True if PlanInputs can evaluate `expression`.
bool is_known_before_execution(const Expression& expression);

// The parameter values and statistics of one execution. The arguments must outlive it. Not
// thread-safe.
class PlanInputs {
 public:
  PlanInputs(std::span<const types::Value> parameters, SessionContext& session);
  ~PlanInputs();

  // Returns nullopt if the evaluation fails. The execution reports that error if it gets there.
  std::optional<types::Value> evaluate_value(const Expression& expression);

  const transaction::StatisticsRegistry& get_statistics() const;
  bool can_have_statistics() const;
  const types::FormatOptions& get_format_options() const;

 private:
  const std::span<const types::Value> parameters_;
  SessionContext& session_;
  std::unique_ptr<Execution> execution_;  // Created on first use.
};

// Everything that the planner has derived from its PlanInputs. The plan serves each execution whose
// inputs give similar results. The const methods are thread-safe.
class PlanAssumptions {
 public:
  using Measure = std::function<double(PlanInputs&)>;

  // Returns the result of `measure`, and assumes that it stays within a small factor. Results below
  // `min_value`, which is positive, count as equal.
  double assume_similar(Measure measure, double min_value, PlanInputs& inputs);

  // Returns the result of `test`, and assumes that it stays the same. A plan's correctness may
  // depend on this.
  bool assume_same(std::function<bool(PlanInputs&)> test, PlanInputs& inputs);

  // The result, which can be null, lives as long as this object.
  const catalog::TableStatistics* use_statistics(catalog::StorageId storage_id, PlanInputs& inputs);

  bool has_current_statistics(const transaction::StatisticsRegistry& registry) const;
  bool match_values(PlanInputs& inputs) const;

 private:
  struct Measurement {
    Measure measure;
    double min_value;
    double value;
  };

  std::vector<Measurement> measurements_;
  std::vector<std::pair<std::function<bool(PlanInputs&)>, bool>> tests_;
  std::vector<std::pair<catalog::StorageId, catalog::StatisticsPtr>> statistics_;
};

}  // namespace walshift::sql
