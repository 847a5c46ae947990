#pragma once

#include <string_view>

namespace walshift::sql {

// True if PostgreSQL documents a function `name` that Walshift does not implement.
bool is_unsupported_function(std::string_view name);

}  // namespace walshift::sql
