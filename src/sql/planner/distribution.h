#pragma once

#include <span>

#include "catalog/statistics.h"
#include "sql/executor/index_range.h"

namespace walshift::sql {

// A wrongly chosen index costs at most about ten times the table scan, while a wrongly chosen scan
// has no such bound. Unknown selectivities are therefore low enough to choose the index.
inline constexpr double kDefaultSelectivity = 0.05;

// The values of one column or index expression. The fractions are of all rows of the table. The
// default is an expression about which nothing is known.
struct Distribution {
  double row_count = 0;    // Of the table, or 0.
  bool is_unique = false;  // An index enforces it.
  bool is_not_null = false;
  const catalog::ColumnStatistics* statistics = nullptr;

  double get_null_fraction() const;
  double get_distinct_count() const;
  bool has_common_values() const { return statistics && !statistics->common_values.empty(); }

  // For an unknown value of the column.
  double get_average_fraction() const;

  // These two require `statistics`. A row must be in all of `ranges`.
  double estimate_value_fraction(const types::Value& value) const;
  double estimate_range_fraction(std::span<const ValueRange> ranges) const;
};

}  // namespace walshift::sql
