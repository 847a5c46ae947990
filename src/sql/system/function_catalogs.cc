// The relations and functions that describe functions.

#include <absl/strings/ascii.h>

#include "sql/access/privileges.h"
#include "sql/functions/function_oids.h"
#include "sql/functions/signature.h"
#include "sql/system/relation_builder.h"
#include "sql/system/routine_definitions.h"
#include "transaction/transaction.h"

namespace walshift::sql::system {
namespace {

using namespace types;

constexpr Oid kInternalLanguageOid = 12;

Oid get_language_oid(catalog::Language language) {
  return language == catalog::Language::kSql ? 14 : 13561;
}

Value make_estimate(const std::string& text, double default_value) {
  return text.empty() ? Value::from_float(default_value) : parse_text(text, kFloat4);
}

void add_parameter_columns(const catalog::Routine& routine, RowBuilder& rows) {
  std::vector<Oid> all_types;
  std::vector<catalog::ParameterMode> modes;
  std::vector<std::string> names;
  size_t default_count = 0;
  for (const catalog::RoutineParameter& parameter : routine.parameters) {
    all_types.push_back(parameter.type_oid);
    modes.push_back(parameter.mode);
    names.push_back(parameter.name);
    default_count += parameter.default_expression.empty() ? 0 : 1;
    if (parameter.mode == catalog::ParameterMode::kVariadic) {
      const Oid element_type = get_element_type(parameter.type_oid);
      rows.update_last_row(
          {{"provariadic", element_type != kInvalidOid ? element_type : kAnyElement}});
    }
  }
  const bool has_modes = std::ranges::count(modes, catalog::ParameterMode::kIn) < std::ssize(modes);
  const std::vector<Oid> input_types = routine.list_input_types();
  rows.update_last_row(
      {{"pronargs", input_types.size()},
       {"pronargdefaults", default_count},
       {"proargtypes", Cell(input_types, 0)},
       {"proallargtypes", make_nullable(has_modes, all_types)},
       {"proargmodes", make_nullable(has_modes, modes)},
       {"proargnames", make_nullable(std::ranges::count(names, "") < std::ssize(names), names)}});
}

void add_routine_rows(const catalog::Catalog& catalog, RowBuilder& rows) {
  for (const auto& [oid, routine] : iterate_with_yields(catalog.list_routines())) {
    std::vector<std::string> settings;
    for (const catalog::RoleSetting& setting : routine->settings) {
      settings.push_back(setting.name + '=' + setting.value);
    }
    rows.add_row({{"oid", oid},
                  {"proname", routine->name},
                  {"pronamespace", routine->schema_oid},
                  {"proowner", get_owner_oid(catalog, oid)},
                  {"prolang", get_language_oid(routine->language)},
                  {"procost", make_estimate(routine->cost, 100)},
                  {"prorows", make_estimate(routine->row_count, routine->returns_set ? 1000 : 0)},
                  {"prokind", 'f'},
                  {"prosecdef", routine->is_security_definer},
                  {"proleakproof", routine->is_leakproof},
                  {"proisstrict", routine->is_strict},
                  {"proretset", routine->returns_set},
                  {"provolatile", routine->volatility},
                  {"proparallel", routine->parallel_safety},
                  {"prorettype", routine->result_type_oid},
                  {"prosrc", routine->body},
                  {"proconfig", make_nullable(!settings.empty(), settings)},
                  {"proacl", make_grant_list(catalog, oid)}});
    add_parameter_columns(*routine, rows);
  }
}

void add_information_schema_rows(const catalog::Catalog& catalog, RowBuilder& rows) {
  for (const auto& [oid, routine] : iterate_with_yields(catalog.list_routines())) {
    const Authorizer authorizer(rows.get_session());
    if (!authorizer.has_privilege(oid, privilege::kExecute | privilege::kOwnership)) {
      continue;
    }
    const Oid type = routine->result_type_oid;
    const std::string& schema_name = catalog.find_schema(routine->schema_oid)->name;
    rows.add_row(
        {{"specific_catalog", rows.get_session().get_database_name()},
         {"specific_schema", schema_name},
         {"specific_name", fmt::format("{}_{}", routine->name, oid)},
         {"routine_catalog", rows.get_session().get_database_name()},
         {"routine_schema", schema_name},
         {"routine_name", routine->name},
         {"data_type", is_array_type(type)  ? "ARRAY"
                       : is_user_type(type) ? "USER-DEFINED"
                                            : format_type(type)},
         {"routine_body", routine->language == catalog::Language::kSql ? "SQL" : "EXTERNAL"},
         {"routine_definition",
          make_nullable(authorizer.has_privilege(oid, privilege::kOwnership), routine->body)},
         {"external_language",
          absl::AsciiStrToUpper(std::string(get_language_name(routine->language)))},
         {"is_deterministic",
          routine->volatility == catalog::RoutineVolatility::kImmutable ? "YES" : "NO"},
         {"security_type", routine->is_security_definer ? "DEFINER" : "INVOKER"}});
  }
}

void add_function_rows(const catalog::Catalog& catalog, RowBuilder& rows) {
  add_routine_rows(catalog, rows);
  Oid next_oid = kFirstFunctionOid;
  for (const Function* function : rows.get_session().get_functions().list_functions()) {
    const Oid oid = next_oid++;
    if (function->is_operator()) {
      continue;
    }
    std::vector<Oid> parameter_types;
    std::ranges::transform(function->parameters, std::back_inserter(parameter_types),
                           &FunctionParameter::type);
    rows.add_row({{"oid", oid},
                  {"proname", function->name},
                  {"prolang", kInternalLanguageOid},
                  {"prokind", function->is_aggregate() ? 'a' : 'f'},
                  {"proisstrict", function->is_strict},
                  {"proretset", function->is_set_returning()},
                  {"provolatile", "isv"[static_cast<int>(function->volatility)]},
                  {"pronargs", parameter_types.size()},
                  {"prorettype", function->result_type},
                  {"proargtypes", Cell(parameter_types, 0)},
                  {"prosrc", function->name}});
  }
}

void add_language_rows(const catalog::Catalog&, RowBuilder& rows) {
  rows.add_row({{"oid", kInternalLanguageOid}, {"lanname", "internal"}});
  for (const auto language : {catalog::Language::kSql, catalog::Language::kPlpgsql}) {
    rows.add_row({{"oid", get_language_oid(language)},
                  {"lanname", get_language_name(language)},
                  {"lanispl", language == catalog::Language::kPlpgsql},
                  {"lanpltrusted", true}});
  }
}

Value format_arguments(const Function& function) {
  std::vector<std::string> arguments;
  for (const FunctionParameter& parameter : function.parameters) {
    const bool is_variadic = function.is_variadic && &parameter == &function.parameters.back();
    arguments.push_back(fmt::format("{}{}{}{}{}", is_variadic ? "VARIADIC " : "", parameter.name,
                                    parameter.name.empty() ? "" : " ", format_type(parameter.type),
                                    is_variadic && parameter.type != kAny ? "[]" : ""));
  }
  return Value::from_text(fmt::to_string(fmt::join(arguments, ", ")));
}

Value format_result(const Function& function) {
  return Value::from_text((function.is_set_returning() ? "SETOF " : "") +
                          format_type(function.result_type));
}

}  // namespace

void add_function_catalogs(VirtualTableRegistry& tables, FunctionRegistry& functions) {
  add_relations(
      tables, "pg_catalog",
      {{"pg_proc", kFunctionCatalogOid,
        "oid:oid proname:name pronamespace:oid=11 proowner:oid=10 prolang:oid prokind:char "
        "prosecdef:bool=f proleakproof:bool=f proisstrict:bool proretset:bool provolatile:char "
        "proparallel:char=u pronargs:int2 prorettype:oid proargtypes:oidvector proallargtypes:_oid "
        "proargmodes:_char proargnames:_text prosrc:text proacl:_text procost:float4=1 "
        "prorows:float4=0 provariadic:oid=0 prosupport:regproc=0 pronargdefaults:int2=0 "
        "protrftypes:_oid probin:text prosqlbody:pg_node_tree proconfig:_text",
        add_function_rows},
       {"pg_language", 2612,
        "oid:oid lanname:name lanowner:oid=10 lanispl:bool=f lanpltrusted:bool=f "
        "lanplcallfoid:oid=0 laninline:oid=0 lanvalidator:oid=0 lanacl:_text",
        add_language_rows}});
  add_relations(
      tables, "information_schema",
      {{"routines", kInvalidOid,
        "specific_catalog:name specific_schema:name specific_name:name routine_catalog:name "
        "routine_schema:name routine_name:name routine_type:varchar=FUNCTION data_type:varchar "
        "routine_body:varchar routine_definition:varchar external_language:varchar "
        "is_deterministic:varchar security_type:varchar",
        add_information_schema_rows}});
  const auto add_description = [&](const char* name, Oid result_type, auto describe_built_in,
                                   auto describe_routine) {
    const auto evaluate = [=, &functions](const FunctionCall& call) -> Value {
      const auto oid = static_cast<Oid>(call[0].get_integer());
      const catalog::CatalogPtr catalog = call.session.get_transaction().get_catalog();
      if (const catalog::Routine* routine = catalog->find_routine(oid)) {
        return Cell(describe_routine(*routine, make_display_options(*catalog, call.session))).value;
      }
      const Function* function = find_function_by_oid(functions, oid);
      return function != nullptr ? describe_built_in(*function) : Value();
    };
    functions.add_scalar(name, {kOid}, result_type, evaluate, Volatility::kStable);
  };
  for (const bool shows_defaults : {true, false}) {
    add_description(
        shows_defaults ? "pg_get_function_arguments" : "pg_get_function_identity_arguments", kText,
        format_arguments, [=](const auto& routine, const auto& options) {
          return format_routine_arguments(routine, options, shows_defaults);
        });
  }
  add_description("pg_get_function_result", kText, format_result, format_routine_result);
  add_description(
      "pg_get_functiondef", kText,
      [](const Function&) -> Value { throw_unsupported("the definition of a built-in function"); },
      format_routine_definition);
  const auto return_null = [](const auto&...) { return Value(); };
  add_description("pg_get_function_sqlbody", kText, return_null, return_null);
  add_description(
      "pg_function_is_visible", kBool, [](const Function&) { return Value::from_bool(true); },
      [](const catalog::Routine& routine, const DisplayOptions& options) {
        return is_routine_visible(routine, options.environment.catalog,
                                  options.environment.search_path);
      });
}

}  // namespace walshift::sql::system
