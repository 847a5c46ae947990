#include "sql/binder/routine_binder.h"

#include "common/error.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/expression_builder.h"
#include "sql/binder/modify_binder.h"
#include "sql/binder/query_binder.h"
#include "sql/binder/record.h"
#include "sql/binder/view_binder.h"
#include "sql/functions/compiled_routine.h"
#include "sql/functions/extensions.h"
#include "sql/parser/parser.h"

namespace walshift::sql {
namespace {

bool has_built_in_function(const std::string& name, const BindEnvironment& environment) {
  return is_window_function(name) || (environment.functions.has_function(name) &&
                                      (find_extension_of_function(name) == nullptr ||
                                       find_function_schema(environment.catalog, name) != nullptr));
}

// Returns the part of the search path before the schema of the built-in function `name`.
std::span<const std::string> list_preceding_schemas(const std::string& name,
                                                    const BindEnvironment& environment) {
  const std::span<const std::string> path = environment.search_path;
  if (const catalog::Schema* schema = find_function_schema(environment.catalog, name)) {
    return {path.begin(), std::ranges::find(path, schema->name)};
  }
  const auto position = std::ranges::find(path, "pg_catalog");
  return {path.begin(), position != path.end() ? position : path.begin()};
}

// For a call that can only mean the built-in function `name`. Throws 0A000 if the search path puts
// a user-defined function of that name first.
void reject_preceding_overloads(const std::string& name, const BindEnvironment& environment) {
  if (!environment.catalog.has_routines() || !has_built_in_function(name, environment)) {
    return;
  }
  for (const std::string& schema_name : list_preceding_schemas(name, environment)) {
    if (const catalog::Schema* schema = environment.catalog.find_schema(schema_name);
        schema != nullptr && !environment.catalog.find_overloads(schema->oid, name).empty()) {
      throw Error(sql_state::kFeatureNotSupported,
                  "choosing between function {}.{} and the built-in one is not supported here",
                  schema_name, name)
          .with_hint("Qualify the function's name with its schema.");
    }
  }
}

const catalog::Schema* find_stored_function_schema(const std::string& name,
                                                   const BindEnvironment& environment) {
  if (!environment.catalog.has_routines() || has_built_in_function(name, environment)) {
    return nullptr;
  }
  for (const std::string& schema_name : environment.search_path) {
    if (const catalog::Schema* schema = environment.catalog.find_schema(schema_name);
        schema != nullptr && !environment.catalog.find_overloads(schema->oid, name).empty()) {
      return schema;
    }
  }
  return nullptr;
}

void add_overloads(std::span<const catalog::RoutinePtr> routines, const Node& call,
                   const catalog::Catalog& catalog, UserOverloads& overloads) {
  const size_t first_index = overloads.functions.size();
  for (const catalog::RoutinePtr& routine : routines) {
    const CompiledRoutine& compiled = CompiledRoutine::get_for_routine(*routine, catalog);
    const Function* variadic_function = compiled.find_variadic_function();
    if (!call["func_variadic"]) {
      overloads.functions.push_back(variadic_function != nullptr ? variadic_function
                                                                 : &compiled.get_function());
    } else if (variadic_function != nullptr) {
      overloads.functions.push_back(&compiled.get_function());
    }
  }
  std::ranges::sort(std::span(overloads.functions).subspan(first_index), {},
                    &Function::is_variadic);
}

Expression bind_parameter_default(const catalog::RoutineParameter& parameter, types::Type type,
                                  Scope& scope) {
  const ScopedValue is_stored(scope.state.is_stored_expression, true);
  return bind_column_default(*parse_expression(parameter.default_expression),
                             {.name = parameter.name, .type = type}, scope.state);
}

// Replaces the arguments from `first_index` on with their array.
void pack_variadic_arguments(Expression& call, size_t first_index) {
  const auto first = call.arguments.begin() + static_cast<ptrdiff_t>(first_index);
  Expression array{ExpressionKind::kArray,
                   types::get_array_type(first->type.oid),
                   {std::make_move_iterator(first), std::make_move_iterator(call.arguments.end())}};
  call.arguments.resize(first_index);
  call.arguments.push_back(std::move(array));
}

std::shared_ptr<const std::vector<RecordField>> bind_column_definitions(const Node& definitions,
                                                                        Scope& scope) {
  auto fields = std::make_shared<std::vector<RecordField>>();
  check_column_count(definitions.size());
  for (const Node& definition : definitions) {
    const std::string& name = definition["colname"].get_string();
    if (std::ranges::count(*fields, name, &RecordField::name) > 0) {
      throw Error(sql_state::kDuplicateColumn, "column name \"{}\" specified more than once", name);
    }
    if (definition["collClause"]) {
      throw_unsupported("COLLATE in a column definition list");
    }
    fields->push_back({name, bind_type_name(definition["typeName"], scope.state)});
  }
  return fields;
}

}  // namespace

UserOverloads find_user_overloads(const Node& call, const Scope& scope) {
  const BindState& state = scope.state;
  const catalog::Catalog& catalog = state.environment.catalog;
  UserOverloads overloads;
  if (!catalog.has_routines()) {
    return overloads;
  }
  const bool is_stored = state.is_stored_expression || call.is_stored();
  if (!is_stored && !state.expanding_views.empty()) {
    for (const catalog::ViewSource& source : state.expanding_views.back()->view_sources) {
      if (source.is_routine && source.position == call.get_position()) {
        const catalog::RoutinePtr routine = catalog.share_routine(source.relation_oid);
        add_overloads({&routine, 1}, call, catalog, overloads);
        overloads.excludes_built_ins = true;
      }
    }
    return overloads;
  }
  const std::vector<std::string> names = call["funcname"].get_strings();
  const std::string& name = names.back();
  const auto add_schema = [&](const catalog::Schema* schema) {
    if (schema != nullptr) {
      add_overloads(catalog.find_overloads(schema->oid, name), call, catalog, overloads);
    }
  };
  if (names.size() == 2) {
    add_schema(catalog.find_schema(names[0]));
  } else if (names.size() == 1 && is_stored) {
    add_schema(find_stored_function_schema(name, state.environment));
  } else if (names.size() == 1 &&
             (is_window_function(name) || state.environment.functions.is_aggregate(name))) {
    reject_preceding_overloads(name, state.environment);
  } else if (names.size() == 1) {
    const auto preceding_schemas = list_preceding_schemas(name, state.environment);
    for (const std::string& schema_name : state.environment.search_path) {
      if (&*std::ranges::find(state.environment.search_path, schema_name) == &schema_name) {
        add_schema(catalog.find_schema(schema_name));
      }
      if (!preceding_schemas.empty() && &schema_name == &preceding_schemas.back()) {
        overloads.preceding_count = overloads.functions.size();
      }
    }
  }
  if (!overloads.functions.empty()) {
    const catalog::Schema* extension_schema = find_function_schema(catalog, name);
    overloads.excludes_built_ins =
        names.size() == 2 ? extension_schema == nullptr || extension_schema->name != names[0]
                          : !has_built_in_function(name, state.environment);
  }
  return overloads;
}

Expression make_routine_call(const Node& call, ResolvedFunction resolved,
                             std::vector<Expression> arguments, Scope& scope) {
  const catalog::Catalog& catalog = scope.state.environment.catalog;
  const catalog::Routine& routine = *resolved.function->routine;
  const CompiledRoutine& compiled = CompiledRoutine::get_for_routine(routine, catalog);
  if (routine.result_type_oid == types::kTrigger) {
    throw Error(sql_state::kFeatureNotSupported,
                "trigger functions can only be called as triggers");
  }
  if (std::ranges::count(scope.state.routines, &routine, &catalog::RoutinePtr::get) == 0) {
    scope.state.routines.push_back(catalog.share_routine(routine.oid));
  }
  if (!scope.state.is_stored_expression) {
    record_view_source(call, routine.oid, {catalog.find_schema(routine.schema_oid)->name},
                       scope.state);
    if (scope.state.expanding_views.empty()) {
      scope.state.named_schema_oids.push_back(routine.schema_oid);
    }
  }
  size_t index = 0;
  for (const catalog::RoutineParameter& parameter : routine.parameters) {
    if (parameter.is_input() &&
        resolved.argument_sources[index++] == ResolvedFunction::kDefaultArgument) {
      resolved.argument_sources[index - 1] = static_cast<int>(arguments.size());
      arguments.push_back(
          bind_parameter_default(parameter, resolved.argument_types[index - 1], scope));
    }
  }
  Expression result = make_call(resolved, std::move(arguments), scope);
  if (result.function->is_variadic) {
    pack_variadic_arguments(result, index - 1);
    result.function = &compiled.get_function();
  }
  if (compiled.has_output_record()) {
    result.record_fields =
        make_record_fields(compiled.describe_output_record(list_types(result.arguments)));
  }
  return result;
}

Oid find_called_enum(const Node& call, const BindEnvironment& environment) {
  if (environment.catalog.get_enums().empty() || call["funcname"].size() != 1 ||
      call["args"].size() != 1 || call["args"].at(0).has_type("NamedArgExpr")) {
    return kInvalidOid;
  }
  const std::string& name = call["funcname"].at(0).get_string();
  const Oid oid = environment.catalog.resolve_user_type("", name, environment.search_path);
  return environment.catalog.find_enum(oid) != nullptr &&
                 !has_built_in_function(name, environment) &&
                 find_stored_function_schema(name, environment) == nullptr
             ? oid
             : kInvalidOid;
}

const catalog::Schema* find_called_schema(const Node& call, const catalog::Table* table,
                                          const BindEnvironment& environment) {
  const std::string& name = call["funcname"].at(0).get_string();
  BindState state{.environment = environment};
  Scope scope(state);
  if (call.is_stored() || table == nullptr || find_user_overloads(call, scope).functions.empty()) {
    return find_stored_function_schema(name, environment);
  }
  const catalog::Schema* table_schema = environment.catalog.find_schema(table->schema_oid);
  VariableRange row;
  const std::vector<OutputColumn> columns = allocate_table_row(*table, row, scope);
  scope.add_relation({table_schema != nullptr ? table_schema->name : "", table->name, columns});
  for (const char* trigger_row_name : {"old", "new"}) {
    if (trigger_row_name != table->name) {
      scope.add_relation({.name = trigger_row_name, .columns = columns, .exposes_columns = false});
    }
  }
  const Function* function = bind_expression(call, scope).function;
  return function != nullptr && function->routine != nullptr
             ? environment.catalog.find_schema(function->routine->schema_oid)
             : nullptr;
}

std::vector<OutputColumn> expand_record_function(Expression& call, const Node& definitions,
                                                 Scope& scope) {
  const bool takes_columns = call.function != nullptr && call.function->takes_result_columns;
  if (const auto fields = find_record_fields(call, scope); fields != nullptr && !definitions) {
    call.record_fields = fields;
  } else if (fields != nullptr || !types::is_record_type(call.type.oid)) {
    throw Error(sql_state::kSyntaxError,
                "a column definition list is only allowed for functions returning \"record\"");
  } else if (definitions) {
    call.record_fields = bind_column_definitions(definitions, scope);
  } else if (takes_columns || (call.function != nullptr && call.function->routine != nullptr)) {
    throw Error(sql_state::kSyntaxError,
                "a column definition list is required for functions returning \"record\"");
  } else {
    throw_unsupported("a function in FROM that returns records");
  }
  std::vector<OutputColumn> columns;
  types::Record prototype;
  std::vector<types::Value> names;
  for (const RecordField& field : *call.record_fields) {
    columns.push_back({make_constant(field.type), field.name});
    prototype.field_types.push_back(field.type.oid);
    names.push_back(types::Value::from_text(field.name));
  }
  if (takes_columns) {
    prototype.fields.resize(names.size());
    prototype.field_names = types::Value::from_array(std::move(names));
    call.arguments.push_back(
        make_constant(types::kRecord, types::Value::from_record(std::move(prototype))));
  }
  return columns;
}

std::string find_output_parameter_name(const Expression& call) {
  if (call.function == nullptr || call.function->routine == nullptr) {
    return {};
  }
  const auto& parameters = call.function->routine->parameters;
  const auto output = std::ranges::find_if(parameters, &catalog::RoutineParameter::is_output);
  return output == parameters.end() ? "" : output->name;
}

}  // namespace walshift::sql
