#pragma once

#include <vector>

#include "catalog/statistics.h"

namespace walshift::sql {

// The values of one column in a sample of rows. Not thread-safe.
class ColumnSample {
 public:
  // `column` has the fields that identify the column, and its type.
  explicit ColumnSample(catalog::ColumnStatistics column) : column_(std::move(column)) {}

  // Returns the bytes of memory that the value takes. See SampledKey for `cluster_number`.
  size_t add_value(const types::Value& value, uint64_t cluster_number);

  // Requires at least one value, and consumes them.
  catalog::ColumnStatistics summarize_values(double table_row_count);

 private:
  struct Entry {
    types::Value value;
    uint64_t cluster_number;
  };

  // The entries with one value.
  struct Group {
    const types::Value* value;
    size_t row_count = 0;
    size_t cluster_count = 0;
    bool is_common = false;
  };

  std::vector<Group> group_entries();
  double estimate_distinct_count(const std::vector<Group>& groups, double sampled_fraction) const;
  void mark_common_values(std::vector<Group>& groups) const;
  void build_histogram(const std::vector<Group>& groups);

  catalog::ColumnStatistics column_;
  std::vector<Entry> entries_;
  size_t null_count_ = 0;
  size_t omitted_count_ = 0;  // Values that are long or have no order. They count as distinct.
  size_t total_size_ = 0;
};

}  // namespace walshift::sql
