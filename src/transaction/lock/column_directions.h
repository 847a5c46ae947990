#pragma once

#include <cstddef>
#include <cstdint>

namespace walshift::transaction {

// The columns that reservations have changed.
struct ColumnDirections {
  static uint16_t get_bit(size_t column_index) { return 1U << column_index % 16; }
  bool may_include(size_t column_index) const {
    return ((increased_mask | decreased_mask | assigned_mask) & get_bit(column_index)) != 0;
  }

  uint16_t increased_mask = 0;
  uint16_t decreased_mask = 0;
  uint16_t assigned_mask = 0;
};

}  // namespace walshift::transaction
