#pragma once

#include <optional>

#include "sql/binder/binder.h"

// Shows stored definitions as PostgreSQL's pg_get_expr and pg_get_viewdef do: with typed constants,
// implicit casts and the current names. Clients parse and compare that form. A definition with a
// construct that has no rule here is returned as it is stored.
namespace walshift::sql {

struct DisplayOptions {
  BindEnvironment environment;
  types::FormatOptions format_options;
  bool is_pretty = false;  // Omits most parentheses.
};

// `text` is one expression on the columns of `table`, which may be null, or several with commas.
std::string display_expressions(std::string_view text, const catalog::Table* table,
                                const DisplayOptions& options);

std::string display_trigger_condition(std::string_view text, const catalog::Table& table,
                                      const DisplayOptions& options);

// Adds parentheses unless the expression has the form of a function call.
std::string display_index_key(std::string_view text, const catalog::Table& table,
                              const DisplayOptions& options);

// Returns the input of display_expressions for the default of `column`, or nullopt where PostgreSQL
// stores none: for an identity column, and for a NULL that needs no cast.
std::optional<std::string> find_visible_default(const catalog::Column& column,
                                                const BindEnvironment& environment);
std::optional<std::string> display_default(const catalog::Column& column,
                                           const DisplayOptions& options);

// Returns nullopt if the stored text would have to be shown, but no longer means what the view
// does.
std::optional<std::string> display_view(const catalog::Table& view, const DisplayOptions& options);

}  // namespace walshift::sql
