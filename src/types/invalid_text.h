#pragma once

#include <string_view>

#include "types/value.h"

namespace walshift::types {

// Returns `bytes` as a text value. Each byte that check_utf8 would reject becomes `prefix` and two
// hexadecimal digits. Throws interrupts, and the errors of check_new_value_size.
Value escape_invalid_text(Value bytes, std::string_view prefix);

}  // namespace walshift::types
