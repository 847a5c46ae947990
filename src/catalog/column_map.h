#pragma once

#include <vector>

#include "catalog/objects.h"

namespace walshift::catalog {

// Translates columns and rows from one table to another that has columns of the same names.
class ColumnMap {
 public:
  ColumnMap(const Table& source, const Table& target);

  // True if the two tables have the same rows.
  bool is_identity() const { return is_identity_; }

  // Returns 0 for a dropped column and for 0, which stands for an expression.
  AttributeNumber map_column(AttributeNumber number) const { return numbers_[number]; }
  std::vector<AttributeNumber> map_columns(std::vector<AttributeNumber> numbers) const;
  Index map_index(Index index) const;

  // Returns `row` itself or `buffer`. An empty row stays empty.
  const types::Row& map_row(const types::Row& row, types::Row& buffer) const {
    return is_identity_ || row.empty() ? row : copy_row(row, buffer);
  }
  void convert_row(types::Row& row) const;

 private:
  const types::Row& copy_row(const types::Row& row, types::Row& buffer) const;

  std::vector<AttributeNumber> numbers_;  // By the number in the source.
  size_t target_column_count_;
  bool is_identity_;
};

}  // namespace walshift::catalog
