#pragma once

#include "types/row_codec.h"

namespace walshift::transaction {

// True if `new_fields`, a row or a patch, moves the large values out of `old_row`. The store must
// then get the whole new row: under a patch, each read would still load the old one.
inline bool moves_values_out(std::string_view old_row, std::string_view new_fields) {
  return old_row.size() > types::kMaxInlineRowSize && !types::has_value_references(old_row) &&
         types::has_value_references(new_fields);
}

}  // namespace walshift::transaction
