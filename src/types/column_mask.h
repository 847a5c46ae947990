#pragma once

#include <bit>

#include "types/row_codec.h"

namespace walshift::types {

// Calls `visit` with each index below `column_count` that is not in `skipped_columns`.
void visit_unskipped_columns(size_t column_count, ColumnMask skipped_columns, const auto& visit) {
  for (ColumnMask mask = ~skipped_columns; mask != 0; mask &= mask - 1) {
    const size_t index = std::countr_zero(mask);
    if (index >= column_count) {
      return;
    }
    visit(index);
  }
  for (size_t index = kColumnMaskSize; index < column_count; ++index) {
    visit(index);
  }
}

}  // namespace walshift::types
