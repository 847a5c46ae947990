#pragma once

#include <cstdint>
#include <string>
#include <string_view>

// The queryid and query of pg_stat_statements. Both functions can yield, and throw no interrupt.
namespace walshift::sql {

// Never 0. Ignores comments, spacing, the case of unquoted words, the values of constants, the
// numbers of parameters, and the length of an IN or ARRAY list of those.
int64_t compute_query_id(std::string_view text);

// Replaces the constants of `text` with parameters, and returns at most `max_size` bytes.
std::string normalize_query(std::string_view text, size_t max_size);

}  // namespace walshift::sql
