#pragma once

#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/binder/statement.h"
#include "sql/parser/node.h"
#include "types/format.h"

// Resolves names and types. The functions are thread-safe. Some statements make them yield and
// throw interrupts.
namespace walshift::sql {

class FunctionRegistry;
class VirtualTableRegistry;
struct ParameterNames;

// The registries must outlive what is bound; the other members only the call.
struct BindEnvironment {
  const catalog::Catalog& catalog;
  const FunctionRegistry& functions;
  const VirtualTableRegistry* virtual_tables = nullptr;
  std::span<const std::string> search_path;
  // If set, regclass literals and the like are resolved once instead of at each execution.
  const types::ObjectNameResolver* object_names = nullptr;
  // Replaces `catalog` for enum literals, if it is set.
  const types::EnumResolver* enums = nullptr;
  // If set, timestamptz literals are read in this zone instead of at each execution.
  std::optional<types::TimeZone> time_zone;
  // For literals. Without `time_zone`, one that the default style reads differently gets 0A000.
  types::DatetimeStyle datetime_style;
  bool uses_unicode_rules = catalog.has_unicode_rules();  // For the default collation.
  // Decides about row-level security. It must be set if the statement is executed.
  SessionContext* session = nullptr;
};

// Binds a SelectStmt, InsertStmt, UpdateStmt or DeleteStmt. The type of a parameter is inferred if
// its element of `parameter_oids` is missing, 0 or unknown.
BoundStatement bind_statement(const Node& statement, const BindEnvironment& environment,
                              std::span<const Oid> parameter_oids = {},
                              const ParameterNames* parameter_names = nullptr);

struct BoundView {
  std::shared_ptr<Query> query;
  std::vector<catalog::ViewSource> sources;
  std::vector<catalog::RoutinePtr> routines;  // As in BoundStatement.
};

// Binds the SelectStmt of a view that is being defined.
BoundView bind_view_query(const Node& query, const BindEnvironment& environment);

// For each parse node whose value the binder converted implicitly, the type that it got.
using ImplicitCasts = std::multimap<const Node*, Oid>;

// An expression of the catalog, with a frame of its own.
struct StandaloneExpression {
  Expression expression;
  std::vector<types::Type> variable_types;
  std::vector<catalog::AttributeNumber> columns;  // The referenced columns, ascending.
  ImplicitCasts implicit_casts;
  std::vector<catalog::RoutinePtr> routines;  // As in BoundStatement.
};

// Binds the DEFAULT of `column`, converted to its type. Rejects column references.
StandaloneExpression bind_default_expression(const Node& expression, const catalog::Column& column,
                                             const BindEnvironment& environment);

// Binds the WHEN clause of a trigger, on the rows old and new. The result has no `columns`.
StandaloneExpression bind_trigger_condition(const Node& condition, const catalog::Table& table,
                                            const BindEnvironment& environment);

// Binds a CHECK, row filter or USING expression, converted to `type` as in an assignment. kUnknown
// keeps its own type. Variable i is table.columns[i]. `clause_name` appears in errors, for example
// "check constraints".
StandaloneExpression bind_table_expression(const Node& expression, const catalog::Table& table,
                                           types::Type type, std::string_view clause_name,
                                           const BindEnvironment& environment);

// Returns the user-defined functions that `text`, a stored expression of `table`, calls.
std::vector<Oid> list_called_routines(const std::string& text, const catalog::Table& table,
                                      const BindEnvironment& environment);

// Resolves a TypeName node with its modifiers and array bounds. Throws 42704 for an unknown type.
types::Type resolve_type_name(const Node& type_name, const BindEnvironment& environment);
// Likewise, but ignores SETOF.
types::Type resolve_element_type_name(const Node& type_name, const BindEnvironment& environment);

// Resolve the names before %TYPE and %ROWTYPE. They throw 42P01 or 42703.
types::Type resolve_column_type(std::span<const std::string> names,
                                const BindEnvironment& environment);
types::Type resolve_row_type_name(std::span<const std::string> names,
                                  const BindEnvironment& environment);

// Returns the column `name` of `table`. Throws make_missing_column_error (42703) if there is none.
const catalog::Column& require_column(const catalog::Table& table, std::string_view name);
Error make_missing_column_error(const catalog::Table& table, std::string_view name);

// Returns the order that a direction and the SortByNulls field `nulls` select.
types::KeyOrder read_key_order(bool is_descending, const Node& nulls);

}  // namespace walshift::sql
