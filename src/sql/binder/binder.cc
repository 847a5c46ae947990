#include "sql/binder/binder.h"

#include "sql/binder/grouping.h"
#include "sql/binder/modify_binder.h"
#include "sql/binder/query_binder.h"

namespace walshift::sql {

BoundStatement bind_statement(const Node& statement, const BindEnvironment& environment,
                              std::span<const Oid> parameter_oids) {
  BindState state{.environment = environment, .allows_parameters = true};
  for (const Oid oid : parameter_oids) {
    state.parameter_types.emplace_back(
        oid == kInvalidOid ? types::kUnknown : environment.catalog.get_type_info(oid).oid);
  }
  Scope scope(state);
  state.top_with_clause = &statement["withClause"];
  BoundStatement result{statement.has_type("SelectStmt") ? std::move(*bind_query(statement, scope))
                                                         : bind_modification(statement, scope),
                        std::move(state.writing_tables)};
  for (size_t index = 0; index < state.parameter_types.size(); ++index) {
    if (state.parameter_types[index].oid == types::kUnknown) {
      throw_indeterminate_parameter(index);
    }
  }
  result.parameter_types = std::move(state.parameter_types);
  result.variable_types = std::move(state.variable_types);
  result.tables = std::move(state.tables);
  result.named_sequence_oids = std::move(state.named_sequence_oids);
  result.needs_literals = state.needs_literals;
  result.literal_zone = state.literal_zone;
  result.literal_style = state.literal_style;
  result.enclosing_view_oids = std::move(state.enclosing_view_oids);
  return result;
}

StandaloneExpression bind_default_expression(const Node& expression, const catalog::Column& column,
                                             const BindEnvironment& environment) {
  BindState state{environment};
  return {bind_column_default(expression, column, state), std::move(state.variable_types)};
}

StandaloneExpression bind_table_expression(const Node& expression, const catalog::Table& table,
                                           types::Type type, std::string_view clause_name,
                                           const BindEnvironment& environment) {
  ImplicitCasts implicit_casts;
  BindState state{.environment = environment,
                  .is_session_independent = !environment.time_zone,
                  .implicit_casts = &implicit_casts};
  Scope scope(state);
  VariableRange row;
  const catalog::Schema* schema = environment.catalog.find_schema(table.schema_oid);
  scope.add_relation({.schema_name = schema != nullptr ? schema->name : "",
                      .name = table.name,
                      .columns = allocate_table_row(table, row, scope)});
  StandaloneExpression result{
      *bind_clause(expression,
                   {.name = clause_name, .allows_subqueries = false, .allows_whole_rows = false},
                   scope, type),
      std::move(state.variable_types)};
  result.implicit_casts = std::move(implicit_casts);
  for (const OutputColumn& column : scope.relations[0].columns) {
    if (reads_variables(result.expression, {column.expression.index, 1})) {
      result.columns.push_back(column.attnum);
    }
  }
  return result;
}

types::Type resolve_type_name(const Node& type_name, const BindEnvironment& environment) {
  if (type_name["setof"] || type_name["pct_type"]) {
    throw_unsupported("SETOF or %TYPE");
  }
  std::vector<int32_t> modifiers;
  for (const Node& modifier : type_name["typmods"]) {
    if (!modifier["ival"]) {
      throw Error(sql_state::kSyntaxError, "type modifiers must be integer constants");
    }
    modifiers.push_back(modifier["ival"]["ival"].get_integer());
  }
  const std::vector<std::string> names = type_name["names"].get_strings();
  if (names.size() <= 2) {
    if (const Oid oid = environment.catalog.resolve_user_type(
            names.size() == 2 ? names[0] : "", names.back(), environment.search_path)) {
      if (!modifiers.empty()) {
        throw Error(sql_state::kSyntaxError, "type modifier is not allowed for type \"{}\"",
                    names.back());
      }
      return type_name["arrayBounds"] ? types::get_array_type(oid) : oid;
    }
  }
  return types::resolve_type(get_builtin_name(type_name["names"], sql_state::kUndefinedObject),
                             modifiers, !type_name["arrayBounds"].empty());
}

const catalog::Column& require_column(const catalog::Table& table, std::string_view name) {
  const catalog::Column* column = table.find_column(name);
  if (column == nullptr) {
    throw make_missing_column_error(table, name);
  }
  return *column;
}

Error make_missing_column_error(const catalog::Table& table, std::string_view name) {
  return {sql_state::kUndefinedColumn, "column \"{}\" of relation \"{}\" does not exist", name,
          table.name};
}

types::KeyOrder read_key_order(bool is_descending, const Node& nulls) {
  const std::string& name = nulls.get_string();
  return {is_descending,
          name == "SORTBY_NULLS_DEFAULT" ? is_descending : name == "SORTBY_NULLS_FIRST"};
}

}  // namespace walshift::sql
