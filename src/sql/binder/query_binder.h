#pragma once

#include "sql/binder/expression_binder.h"

// Binds queries and their clauses. Internal to the binder.
namespace walshift::sql {

// select_binder.cc

// Binds a SelectStmt node as a query level below `parent`.
std::shared_ptr<Query> bind_query(const Node& node, Scope& parent);
// Like bind_query, but leaves untyped literals and parameters in the result for the caller to type.
std::shared_ptr<Query> bind_untyped_query(const Node& node, Scope& parent);
// Binds the clauses of scope.query that can refer to its result columns.
void bind_result_clauses(const Node& node, Scope& scope);
std::vector<OutputColumn> bind_target_list(const Node& list, Scope& scope);
// Returns the names and types of the result, for Scope::allocate_columns.
std::vector<OutputColumn> describe_result_columns(const Query& query);
// Returns whether a SelectStmt node has WITH, ORDER BY, LIMIT, OFFSET or a locking clause.
bool has_query_modifiers(const Node& node);
// Throws unless the rows of a VALUES list have the same number of scalar elements.
void check_values_rows(const Node& rows);
// Binds the int8 argument of LIMIT, OFFSET or ROWS. Returns nullopt if `node` is absent.
std::optional<Expression> bind_row_count(const Node& node, std::string_view clause_name,
                                         Scope& scope);

// set_operation_binder.cc

// Sets `from` and `outputs` of scope.query for the UNION, INTERSECT or EXCEPT in `node`.
void bind_set_operation(const Node& node, Scope& scope);
// Adds the queries of a WithClause node, which may be absent, to `scope`.
std::vector<std::shared_ptr<const CommonTable>> bind_with_clause(const Node& node, Scope& scope);

// Binds one of those queries, which belongs to `scope`.
void bind_common_table(ScopeCommonTable& entry, Scope& scope);

// from_binder.cc

// Adds the relations of a FROM list to `scope`. Returns nullopt for an empty list.
std::optional<FromItem> bind_from_clause(const Node& list, Scope& scope);
// Replaces `from` with its cross join with `item`.
void append_from_item(std::optional<FromItem>& from, FromItem item, Scope& scope);
// Renames the leading `columns` after the String nodes in `aliases`.
void apply_column_aliases(const Node& aliases, std::string_view relation_name,
                          std::span<OutputColumn> columns);

// Adds the table or system relation that a RangeVar node names to `scope`.
FromItem bind_catalog_relation(const Node& node, Scope& scope);
// Allocates `variables` for a row of `table`, and returns its columns without the dropped ones.
std::vector<OutputColumn> allocate_table_row(const catalog::Table& table, VariableRange& variables,
                                             Scope& scope);

}  // namespace walshift::sql
