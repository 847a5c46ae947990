#pragma once

#include <algorithm>
#include <cmath>

#include "sql/executor/operator.h"

// The plans that the planner compares, and their costs.
namespace walshift::sql {

// Microseconds of CPU time with cached data.
namespace cost {
inline constexpr double kSeek = 2;         // Opens a key range.
inline constexpr double kRowLookup = 1.2;  // Reads a row by its key.
inline constexpr double kScannedRow = 0.1;
inline constexpr double kScannedByte = 0.0003;
inline constexpr double kIndexEntry = 0.13;
inline constexpr double kComputedRow = 0.05;
inline constexpr double kExpressionNode = 0.008;
inline constexpr double kHashedRow = 0.25;
inline constexpr double kHashProbe = 0.08;
inline constexpr double kSubqueryRun = 0.5;  // Opens the streams of a subquery.
inline constexpr double kBufferSetup = 1;    // Of a sort or a hash table.

// The sort keeps only `kept_row_count` rows.
inline double estimate_sort(double row_count, double kept_row_count) {
  return kBufferSetup + row_count * (0.08 + 0.02 * std::log2(1 + kept_row_count));
}
}  // namespace cost

// A hash table with more keys misses the CPU's caches, and may spill.
inline constexpr double kMaxCheapHashKeyCount = 2000;

struct OrderKey {
  const Expression* expression;
  bool is_descending = false;
  bool nulls_first = false;

  bool operator==(const OrderKey&) const = default;
};
using Order = std::vector<OrderKey>;

// How the consumer of a plan reads it.
struct Goal {
  // If this is not empty, a plan that provides no prefix of it is useless, and may lack its root.
  Order order;
  double fraction = 1;  // Of the rows.
};

struct Candidate {
  Operator root;
  Estimate estimate;
  size_t ordered_key_count = 0;      // The rows are ordered by this prefix of Goal::order.
  bool has_at_most_one_row = false;  // Certain, unlike `estimate`.
  bool has_outer_key = false;        // Outer variables select its index range.
  bool is_cached = false;            // After a few runs, a hash table replaces its input.

  // Call it after updating `estimate`.
  void set_root(Operator step) {
    root = std::move(step);
    limit_estimate();
    root.set_estimate(estimate);
  }

  // Keeps the products of many joins and subqueries finite.
  void limit_estimate() {
    constexpr double kMaxValue = 1e30;
    estimate = {std::min(estimate.row_count, kMaxValue), std::min(estimate.startup_cost, kMaxValue),
                std::min(estimate.total_cost, kMaxValue)};
  }

  void add_row_cost(double row_cost) { estimate.total_cost += estimate.row_count * row_cost; }
  // For a step that reads all of its input first.
  void add_blocking_cost(double step_cost) {
    estimate.startup_cost = estimate.total_cost += step_cost;
  }
};

// True if `restricted`, which has further conditions, reads much less than `whole` rather than just
// filtering it. Only such a plan may run once per outer row, whatever the estimate of those is.
inline bool is_lookup(const Candidate& restricted, const Candidate& whole) {
  return restricted.has_outer_key || restricted.estimate.total_cost < whole.estimate.total_cost / 2;
}

// The join buffers `built` and streams `probing`.
inline Estimate estimate_hash_join(const Estimate& probing, const Estimate& built,
                                   double row_count) {
  const double build_cost =
      built.total_cost + cost::kBufferSetup + std::max(built.row_count, 1.0) * cost::kHashedRow;
  return {row_count, probing.startup_cost + build_cost,
          probing.total_cost + build_cost + probing.row_count * cost::kHashProbe};
}

}  // namespace walshift::sql
