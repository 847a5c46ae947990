#pragma once

#include "sql/binder/expression_builder.h"

// Binds expression nodes. Internal to the binder.
namespace walshift::sql {

// expression_binder.cc

// The result has type unknown for an untyped literal or parameter.
Expression bind_expression(const Node& node, Scope& scope);
std::vector<Expression> bind_expressions(const Node& list, Scope& scope);
// Like bind_expression, but an untyped result becomes text.
Expression bind_typed_expression(const Node& node, Scope& scope);
// Binds the expression of a clause such as WHERE as `type`. Returns nullopt if `node` is absent.
std::optional<Expression> bind_clause(const Node& node, const Clause& clause, Scope& scope,
                                      types::Type type = types::kBool);
// Binds a select list entry, expanding `*`, `relation.*` and `(record).*`.
std::vector<OutputColumn> bind_columns(const Node& node, Scope& scope);
bool is_star_expansion(const Node& node);
// Throws 54011 if a row cannot have `column_count` columns.
void check_column_count(size_t column_count);
// Returns the fields of a row constructor, or any other expression as the only element.
std::vector<Expression> bind_row_fields(const Node& node, Scope& scope);
// Returns the last element of a function, operator, type or collation name that is built in.
const std::string& get_builtin_name(const Node& qualified_name, SqlState error_state);

// operator_binder.cc

Expression bind_operator_expression(const Node& node, Scope& scope);
Expression bind_subquery_expression(const Node& node, Scope& scope);

// function_binder.cc

Expression bind_function_call(const Node& node, Scope& scope);
// Binds the expression of a function in FROM, where a set-returning call stays a kCall.
Expression bind_table_function(const Node& node, Scope& scope);
// Binds CURRENT_TIMESTAMP and the like.
Expression bind_value_function(const Node& node, Scope& scope);
// Returns the typed columns that `call` produces as a RowFunction.
std::vector<OutputColumn> describe_function_columns(const Expression& call, std::string_view name);
// Returns the direction of a SortBy node, without its expression.
SortKey bind_sort_direction(const Node& sort_by);

// window_binder.cc

// Returns whether the function `name` requires OVER.
bool is_window_function(std::string_view name);
WindowCall resolve_window_function(std::string_view name, std::vector<Expression> arguments,
                                   Scope& scope);
// Sets the partitioning, order and frame of `call` from a WindowDef node.
void bind_window_definition(const Node& definition, WindowCall& call, Scope& scope);

// Binds the WINDOW clause, whose errors and aggregates count even if no call uses it.
void check_window_clause(const Node& definitions, Scope& scope);

// Unlike is_volatile, this enters subqueries.
bool has_volatile_call(const Expression& expression);

}  // namespace walshift::sql
