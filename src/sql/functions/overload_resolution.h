#pragma once

#include "sql/functions/registry.h"

namespace walshift::sql {

// Returns the best matches among `overloads` by the rules in chapter 10 of PostgreSQL's manual:
// none, one, or several if the call is ambiguous. Only a single match has concrete types.
std::vector<ResolvedFunction> select_overloads(const std::list<Function>& overloads,
                                               std::span<const types::Type> argument_types,
                                               std::span<const std::string> argument_names,
                                               bool is_operator,
                                               const UserOverloads& user_overloads = {});

}  // namespace walshift::sql
