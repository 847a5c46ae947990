#pragma once

#include <string_view>
#include <vector>

#include "common/error.h"

// The names and codes of error conditions. Thread-safe.
namespace walshift::sql::plpgsql {

// Returns the SQLSTATEs of the condition `name`, of which some have two. Throws 42704 for none.
std::vector<SqlState> resolve_condition(std::string_view name);

// True for five digits and upper-case letters.
bool is_valid_sql_state(std::string_view text);

// Returns a copy of the valid `text` with static storage duration. Throws 54000 if the process has
// seen too many different ones.
SqlState intern_sql_state(std::string_view text);

// A `condition` that ends with 000 matches its whole class.
bool matches_condition(SqlState state, SqlState condition);

}  // namespace walshift::sql::plpgsql
