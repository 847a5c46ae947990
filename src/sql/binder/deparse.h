#pragma once

#include "sql/binder/binder.h"

// Turns parse trees back into SQL text, which is how the catalog stores expressions. Thread-safe.
namespace walshift::sql {

struct Renaming {
  std::string_view old_column_name;
  std::string_view new_column_name;
  // Qualified and quoted. Calls of that name get the new one.
  std::string_view old_function_name;
  std::string_view new_function_name;
  // If set, types get the names that they have in this catalog.
  const catalog::Catalog* new_catalog = nullptr;
  // If set, these casts are written too.
  const ImplicitCasts* added_casts = nullptr;
  std::span<const Node* const> c_collated_nodes;  // These get COLLATE "C".
  bool keeps_qualifiers = false;  // For a trigger's condition, the only stored text that has any.
};

// Returns SQL text that parse_expression reads back as `expression`, with unqualified column
// names and with type names that do not depend on the search path.
std::string deparse_expression(const Node& expression, const BindEnvironment& environment,
                               const Renaming& renaming = {});

// Likewise for a statement's new `expression` over the columns of `table`. Each call gets the
// schema of the user-defined function that a query would choose.
std::string deparse_definition(const Node& expression, const catalog::Table& table,
                               const BindEnvironment& environment, const Renaming& renaming = {});

// Returns what follows a sort key, such as " DESC NULLS LAST", without the defaults.
std::string deparse_order(types::KeyOrder order);

}  // namespace walshift::sql
