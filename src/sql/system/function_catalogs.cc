// The relations and functions that describe the built-in functions.

#include "sql/functions/function_oids.h"
#include "sql/system/relation_builder.h"

namespace walshift::sql::system {
namespace {

using namespace types;

constexpr Oid kInternalLanguageOid = 12;

void add_function_rows(const catalog::Catalog&, RowBuilder& rows) {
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
      {{"pg_proc", 1255,
        "oid:oid proname:name pronamespace:oid=11 proowner:oid=10 prolang:oid prokind:char "
        "prosecdef:bool=f proleakproof:bool=f proisstrict:bool proretset:bool provolatile:char "
        "proparallel:char=u pronargs:int2 prorettype:oid proargtypes:oidvector proallargtypes:_oid "
        "proargmodes:_char proargnames:_text prosrc:text proacl:_text",
        add_function_rows},
       {"pg_language", 2612,
        "oid:oid lanname:name lanowner:oid=10 lanispl:bool=f lanpltrusted:bool=f "
        "lanplcallfoid:oid=0 laninline:oid=0 lanvalidator:oid=0 lanacl:_text",
        add_language_rows}});
  const auto add_description = [&](const char* name, Oid result_type,
                                   Value (*describe)(const Function&)) {
    const auto evaluate = [describe, &functions](const FunctionCall& call) {
      const Function* function =
          find_function_by_oid(functions, static_cast<Oid>(call[0].get_integer()));
      return function != nullptr ? describe(*function) : Value();
    };
    functions.add_scalar(name, {kOid}, result_type, evaluate, Volatility::kStable);
  };
  add_description("pg_get_function_arguments", kText, format_arguments);
  add_description("pg_get_function_identity_arguments", kText, format_arguments);
  add_description("pg_get_function_result", kText, format_result);
  add_description("pg_get_function_sqlbody", kText, [](const Function&) { return Value(); });
  add_description("pg_function_is_visible", kBool,
                  [](const Function&) { return Value::from_bool(true); });
}

}  // namespace walshift::sql::system
