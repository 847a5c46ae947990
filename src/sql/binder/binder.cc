#include "sql/binder/binder.h"

#include <fmt/ranges.h>

#include "sql/binder/domain_binder.h"
#include "sql/binder/grouping.h"
#include "sql/binder/modify_binder.h"
#include "sql/binder/parameter_names.h"
#include "sql/binder/query_binder.h"
#include "sql/parser/parser.h"
#include "sql/parser/unread_fields.h"
#include "sql/virtual_table.h"

namespace walshift::sql {
namespace {

bool has_qualified_call(const Node& node) {
  return (node.has_type("FuncCall") && node["funcname"].size() > 1) ||
         std::ranges::any_of(node, has_qualified_call);
}

}  // namespace

BoundStatement bind_statement(const Node& statement, const BindEnvironment& environment,
                              std::span<const Oid> parameter_oids,
                              const ParameterNames* parameter_names) {
  BindState state{.environment = environment, .allows_parameters = true};
  for (const Oid oid : parameter_oids) {
    state.parameter_types.emplace_back(
        oid == kInvalidOid ? types::kUnknown : environment.catalog.get_type_info(oid).oid);
  }
  Scope scope(state);
  scope.parameter_names = parameter_names;
  state.is_stored_expression = parameter_names != nullptr && parameter_names->is_stored_expression;
  state.top_with_clause = &statement["withClause"];
  BoundStatement result{statement.has_type("SelectStmt") ? std::move(*bind_query(statement, scope))
                                                         : bind_modification(statement, scope),
                        std::move(state.writing_tables)};
  for (size_t index = 0; index < state.parameter_types.size(); ++index) {
    if (state.parameter_types[index].oid == types::kUnknown) {
      throw_indeterminate_parameter(index);
    }
  }
  reject_unread_fields(statement);
  result.parameter_types = std::move(state.parameter_types);
  result.variable_types = std::move(state.variable_types);
  result.tables = std::move(state.tables);
  result.named_sequence_oids = std::move(state.named_sequence_oids);
  result.routines = std::move(state.routines);
  result.named_schema_oids = std::move(state.named_schema_oids);
  result.needs_literals = state.needs_literals;
  result.literal_zone = state.literal_zone;
  result.literal_style = state.literal_style;
  result.secured_references = std::move(state.secured_references);
  result.enclosing_view_oids = std::move(state.enclosing_view_oids);
  return result;
}

StandaloneExpression bind_default_expression(const Node& expression, const catalog::Column& column,
                                             const BindEnvironment& environment) {
  BindState state{environment};
  return {.expression = bind_column_default(expression, column, state),
          .variable_types = std::move(state.variable_types),
          .routines = std::move(state.routines)};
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
  result.routines = std::move(state.routines);
  for (const OutputColumn& column : scope.relations[0].columns) {
    if (reads_variables(result.expression, {column.expression.index, 1})) {
      result.columns.push_back(column.attnum);
    }
  }
  return result;
}

StandaloneExpression bind_trigger_condition(const Node& condition, const catalog::Table& table,
                                            const BindEnvironment& environment) {
  BindState state{.environment = environment, .is_session_independent = !environment.time_zone};
  Scope scope(state);
  for (const char* name : {"old", "new"}) {
    VariableRange row;
    scope.add_relation({.name = name, .columns = allocate_table_row(table, row, scope)});
  }
  return {.expression = *bind_clause(
              condition, {.name = "trigger WHEN conditions", .allows_subqueries = false}, scope,
              types::kBool),
          .variable_types = std::move(state.variable_types),
          .routines = std::move(state.routines)};
}

std::vector<Oid> list_called_routines(const std::string& text, const catalog::Table& table,
                                      const BindEnvironment& environment) {
  std::vector<Oid> oids;
  // Stored text qualifies each such name.
  if (!environment.catalog.has_routines() || text.find('.') == text.npos) {
    return oids;
  }
  if (const auto tree = parse_expression(text); has_qualified_call(*tree)) {
    const StandaloneExpression bound =
        std::ranges::count(table.triggers, text, &catalog::Trigger::condition) > 0
            ? bind_trigger_condition(*tree, table, environment)
            : bind_table_expression(*tree, table, types::kUnknown, "stored expressions",
                                    environment);
    for (const catalog::RoutinePtr& routine : bound.routines) {
      oids.push_back(routine->oid);
    }
  }
  return oids;
}

types::Type resolve_type_name(const Node& type_name, const BindEnvironment& environment) {
  if (type_name["setof"] || type_name["pct_type"]) {
    throw_unsupported("SETOF or %TYPE");
  }
  return resolve_element_type_name(type_name, environment);
}

types::Type resolve_element_type_name(const Node& type_name, const BindEnvironment& environment) {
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
      if (const catalog::Domain* domain =
              environment.catalog.find_domain(types::get_scalar_type(oid))) {
        return get_alias_type(*domain, type_name["arrayBounds"] || types::is_array_type(oid));
      }
      return type_name["arrayBounds"] ? types::get_array_type(oid) : oid;
    }
  }
  return types::resolve_type(get_builtin_name(type_name["names"], sql_state::kUndefinedObject),
                             modifiers, !type_name["arrayBounds"].empty());
}

types::Type resolve_row_type_name(std::span<const std::string> names,
                                  const BindEnvironment& environment) {
  const std::string schema_name = names.size() > 1 ? names.end()[-2] : "";
  const Oid oid =
      environment.catalog.resolve_user_type(schema_name, names.back(), environment.search_path);
  if (types::is_row_type(oid)) {
    return oid;
  }
  // Such a table's name can be that of a built-in type.
  if (const catalog::Relation relation =
          environment.catalog.resolve_relation(schema_name, names.back(), environment.search_path);
      relation.is_table()) {
    return types::get_row_type(relation.table->oid);
  }
  if (environment.virtual_tables != nullptr &&
      environment.virtual_tables->find_table(schema_name.empty() ? "pg_catalog" : schema_name,
                                             names.back()) != nullptr) {
    throw_unsupported(fmt::format("the row type of system relation \"{}\"", names.back()));
  }
  throw Error(sql_state::kUndefinedTable, "relation \"{}\" does not exist", fmt::join(names, "."));
}

types::Type resolve_column_type(std::span<const std::string> names,
                                const BindEnvironment& environment) {
  if (names.size() == 1) {
    throw Error(sql_state::kUndefinedObject, "variable \"{}\" does not exist", names[0]);
  }
  const catalog::RowType row_type = *environment.catalog.find_row_type(
      resolve_row_type_name(names.first(names.size() - 1), environment).oid);
  const auto column = std::ranges::find(row_type.columns, names.back(), &catalog::Column::name);
  if (column == row_type.columns.end()) {
    throw Error(sql_state::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)",
                names.back(), row_type.name);
  }
  const catalog::Domain* domain = environment.catalog.find_domain(column->domain_oid);
  return domain != nullptr ? get_alias_type(*domain, /*is_array=*/false) : column->type;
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
