#pragma once

#include <string>
#include <string_view>

#include "types/value.h"

// An enum value is the sort key of its label, a zero byte and the label. It therefore sorts as
// bytes and is written without a catalog. Thread-safe.
namespace walshift::types {

Value make_enum_value(std::string_view sort_key, std::string_view label);

// The result points into `value`.
std::string_view get_enum_label(const Value& value);

// Returns a sort key between two earlier results. An empty argument is no bound.
std::string make_enum_sort_key(std::string_view lower_key, std::string_view upper_key);

}  // namespace walshift::types
