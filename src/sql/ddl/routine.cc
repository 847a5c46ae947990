#include "sql/ddl/routine.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <set>

#include "sql/binder/domain_binder.h"
#include "sql/ddl/routine_dependencies.h"
#include "sql/ddl/statements.h"
#include "sql/functions/compiled_routine.h"
#include "sql/functions/registry.h"
#include "sql/functions/routine_runner.h"
#include "sql/functions/signature.h"
#include "sql/parser/options.h"

namespace walshift::sql::ddl {
namespace {

using catalog::Language;
using catalog::ParameterMode;
using catalog::Routine;
using catalog::RoutineParameter;

constexpr size_t kMaxParameterCount = 100;

template <typename... Arguments>
void require_definition(bool condition, fmt::format_string<Arguments...> format,
                        Arguments&&... arguments) {
  if (!condition) {
    throw Error(sql_state::kInvalidFunctionDefinition, format,
                std::forward<Arguments>(arguments)...);
  }
}

Language resolve_language(const std::string& name) {
  if (name == "sql" || name == "plpgsql") {
    return name == "sql" ? Language::kSql : Language::kPlpgsql;
  }
  if (name == "c" || name == "internal") {
    throw_unsupported("LANGUAGE " + name);
  }
  throw Error(sql_state::kUndefinedObject, "language \"{}\" does not exist", name);
}

RoutineParameter read_parameter(const Node& node, Context& context) {
  static const std::map<std::string, ParameterMode> kModes = {
      {"FUNC_PARAM_DEFAULT", ParameterMode::kIn},
      {"FUNC_PARAM_IN", ParameterMode::kIn},
      {"FUNC_PARAM_OUT", ParameterMode::kOut},
      {"FUNC_PARAM_INOUT", ParameterMode::kInOut},
      {"FUNC_PARAM_TABLE", ParameterMode::kTable},
      {"FUNC_PARAM_VARIADIC", ParameterMode::kVariadic}};
  require_definition(!node["argType"]["setof"], "functions cannot accept set arguments");
  RoutineParameter parameter{
      node["name"].get_string(),
      resolve_signature_type(node["argType"], context.make_bind_environment()),
      kModes.at(node["mode"].get_string())};
  if (const Node& value = node["defexpr"]) {
    require_definition(parameter.is_input(), "only input parameters can have default values");
    if (parameter.mode == ParameterMode::kVariadic ||
        types::is_polymorphic_type(parameter.type_oid)) {
      throw_unsupported("a default value of a VARIADIC or polymorphic parameter");
    }
    const BindEnvironment environment = context.make_bind_environment();
    check_routine_schemas(
        bind_default_expression(value, {.name = parameter.name, .type = parameter.type_oid},
                                environment),
        context.get_session());
    parameter.default_expression = format_default(value, context);
  }
  return parameter;
}

void check_parameters(const Routine& routine) {
  if (routine.list_input_types().size() > kMaxParameterCount) {
    constexpr SqlState kTooManyArguments = "54023";
    throw Error(kTooManyArguments, "functions cannot have more than {} arguments",
                kMaxParameterCount);
  }
  std::set<std::pair<bool, std::string_view>> names;  // An input and an output can share one.
  const RoutineParameter* last_input = nullptr;
  for (const RoutineParameter& parameter : routine.parameters) {
    require_definition(
        parameter.name.empty() ||
            ((!parameter.is_input() || names.emplace(true, parameter.name).second) &&
             (!parameter.is_output() || names.emplace(false, parameter.name).second)),
        "parameter name \"{}\" used more than once", parameter.name);
    if (!parameter.is_input()) {
      continue;
    }
    if (const RoutineParameter* previous = std::exchange(last_input, &parameter)) {
      require_definition(previous->mode != ParameterMode::kVariadic,
                         "VARIADIC parameter must be the last input parameter");
      require_definition(
          previous->default_expression.empty() || !parameter.default_expression.empty(),
          "input parameters after one with a default value must also have defaults");
    }
    require_definition(parameter.mode != ParameterMode::kVariadic ||
                           types::is_array_type(parameter.type_oid) ||
                           parameter.type_oid == types::kAnyArray ||
                           parameter.type_oid == types::kAnyCompatibleArray,
                       "VARIADIC parameter must be an array");
  }
}

void check_pseudo_types(const Routine& routine, const CompiledRoutine& compiled) {
  const bool is_sql = routine.language == Language::kSql;
  const auto check_type = [&](Oid type, bool is_permitted) {
    const types::Category category = types::get_type_info(types::get_scalar_type(type)).category;
    if (!is_permitted && !types::is_polymorphic_type(type) &&
        (category == types::Category::kPseudo || category == types::Category::kUnknown)) {
      throw Error(is_sql ? sql_state::kInvalidFunctionDefinition : sql_state::kFeatureNotSupported,
                  "{} functions cannot accept or return type {}", is_sql ? "SQL" : "PL/pgSQL",
                  types::format_type(type));
    }
    require_definition(compiled.can_resolve_type(type), "cannot determine result data type");
  };
  for (const RoutineParameter& parameter : routine.parameters) {
    check_type(parameter.type_oid, types::get_scalar_type(parameter.type_oid) == types::kRecord &&
                                       (!is_sql || !parameter.is_input()));
  }
  const Oid type = routine.result_type_oid;
  check_type(
      type, type == types::kRecord || type == types::kVoid || (type == types::kTrigger && !is_sql));
  require_definition(
      type != types::kTrigger || (routine.parameters.empty() && !routine.returns_set),
      "trigger functions cannot have declared arguments or return a set");
}

void read_result_type(const Node& type_name, Routine& routine, Context& context) {
  Oid output_type = kInvalidOid;
  for (const RoutineParameter& parameter : routine.parameters) {
    if (parameter.is_output()) {
      output_type = output_type == kInvalidOid ? parameter.type_oid : types::kRecord;
    }
  }
  require_definition(type_name || output_type != kInvalidOid,
                     "function result type must be specified");
  routine.result_type_oid =
      type_name ? resolve_signature_type(type_name, context.make_bind_environment()) : output_type;
  routine.returns_set = type_name["setof"].get_boolean();
  require_definition(output_type == kInvalidOid || output_type == routine.result_type_oid,
                     "function result type must match the OUT parameters");
}

void apply_setting(const Node& statement, Routine& routine, Context& context) {
  if (statement["kind"].get_string() == "VAR_RESET_ALL") {
    return routine.settings.clear();
  }
  const auto [name, value] = context.get_session().parse_default_setting(statement);
  if (name == "role") {
    throw_unsupported("SET role in a function's definition");
  }
  const auto old = std::ranges::find(routine.settings, name, &catalog::RoleSetting::name);
  if (old == routine.settings.end() && value) {
    routine.settings.push_back({name, *value});
  } else if (value) {
    old->value = *value;
  } else if (old != routine.settings.end()) {
    routine.settings.erase(old);
  }
}

std::string read_positive_number(std::string_view name, const Node& argument) {
  const types::Value number = types::parse_text(read_string_option(argument), types::kFloat4);
  if (number.get_float() <= 0) {
    throw Error(sql_state::kInvalidParameterValue, "{} must be positive", name);
  }
  return types::format_text(number, types::kFloat4);
}

// The options that CREATE FUNCTION and ALTER FUNCTION share.
void apply_option(const std::string& name, const Node& argument, Routine& routine,
                  Context& context) {
  if (name == "volatility") {
    routine.volatility = static_cast<catalog::RoutineVolatility>(argument.get_string()[0]);
  } else if (name == "strict") {
    routine.is_strict = argument.get_boolean();
  } else if (name == "security") {
    routine.is_security_definer = argument.get_boolean();
  } else if (name == "leakproof") {
    if ((routine.is_leakproof = argument.get_boolean())) {
      context.get_authorizer().check_superuser("define a leakproof function");
    }
  } else if (name == "set") {
    apply_setting(argument, routine, context);
  } else if (name == "cost") {
    routine.cost = read_positive_number("COST", argument);
  } else if (name == "rows") {
    if (!routine.returns_set) {
      throw Error(sql_state::kInvalidParameterValue,
                  "ROWS is not applicable when function does not return a set");
    }
    routine.row_count = read_positive_number("ROWS", argument);
  } else if (name == "parallel") {
    const std::string& mode = argument.get_string();
    if (mode != "safe" && mode != "restricted" && mode != "unsafe") {
      throw Error(sql_state::kSyntaxError, "PARALLEL must be SAFE, RESTRICTED, or UNSAFE");
    }
    routine.parallel_safety = static_cast<catalog::ParallelSafety>(mode[0]);
  } else {
    throw_unsupported("the function option " + absl::AsciiStrToUpper(name));
  }
}

// Returns the arguments of AS and LANGUAGE, which it does not apply.
std::map<std::string, const Node*> apply_options(const Node& options, Routine& routine,
                                                 Context& context) {
  std::map<std::string, const Node*> arguments;
  for (const Node& option : options) {
    const std::string& name = option["defname"].get_string();
    if (name != "set" && !arguments.emplace(name, &option["arg"]).second) {
      throw Error(sql_state::kSyntaxError, "conflicting or redundant options");
    }
    if (name != "as" && name != "language") {
      apply_option(name, option["arg"], routine, context);
    }
  }
  return arguments;
}

void read_definition(const Node& statement, Routine& routine, Context& context) {
  for (const Node& parameter : statement["parameters"]) {
    routine.parameters.push_back(read_parameter(parameter, context));
  }
  check_parameters(routine);
  read_result_type(statement["returnType"], routine, context);
  const auto arguments = apply_options(statement["options"], routine, context);
  require_definition(arguments.contains("language"), "no language specified");
  routine.language = resolve_language(arguments.at("language")->get_string());
  require_definition(arguments.contains("as"), "no function body specified");
  require_definition(arguments.at("as")->size() == 1, "only one AS item is needed");
  routine.body = arguments.at("as")->at(0).get_string();
  check_pseudo_types(routine, CompiledRoutine(routine, context.get_catalog()));
}

// Callers that exist must keep their meaning.
void check_replacement(const Routine& old_routine, const Routine& routine) {
  const auto list_parameters = [](const Routine& definition, bool are_inputs) {
    std::vector<RoutineParameter> parameters = definition.parameters;
    std::erase_if(parameters, [&](const RoutineParameter& parameter) {
      return are_inputs ? !parameter.is_input() : !parameter.is_output();
    });
    return parameters;
  };
  const auto get_field = [](const RoutineParameter& parameter) {
    return std::tie(parameter.name, parameter.type_oid);
  };
  require_definition(
      old_routine.result_type_oid == routine.result_type_oid &&
          old_routine.returns_set == routine.returns_set &&
          (routine.result_type_oid != types::kRecord ||
           std::ranges::equal(list_parameters(old_routine, false), list_parameters(routine, false),
                              {}, get_field, get_field)),
      "cannot change return type of existing function");
  const std::vector<RoutineParameter> inputs = list_parameters(routine, true);
  for (size_t index = 0; const RoutineParameter& old_input : list_parameters(old_routine, true)) {
    const RoutineParameter& input = inputs[index++];
    require_definition(old_input.name.empty() || old_input.name == input.name,
                       "cannot change name of input parameter \"{}\"", old_input.name);
    require_definition(old_input.default_expression.empty() || !input.default_expression.empty(),
                       "cannot remove parameter defaults from existing function");
    if ((old_input.mode == ParameterMode::kVariadic) != (input.mode == ParameterMode::kVariadic)) {
      throw_unsupported("adding or removing VARIADIC in an existing function");
    }
  }
}

// Locks the name of `routine`, and returns the function that has it and the same input types.
const Routine* lock_signature(const Routine& routine, Context& context) {
  context.lock_name(routine.schema_oid, "function " + routine.name, LockMode::kAccessExclusive);
  const catalog::Catalog& catalog = context.get_catalog();
  return find_routine(catalog, catalog.find_schema(routine.schema_oid)->name, routine.name,
                      routine.list_input_types(), {});
}

[[noreturn]] void throw_duplicate_routine(const Routine& routine) {
  throw Error(sql_state::kDuplicateFunction,
              "function \"{}\" already exists with same argument types", routine.name);
}

void validate_body(Oid oid, Context& context) {
  SessionContext& session = context.get_session();
  if (session.find_setting("check_function_bodies") == "off") {
    return;
  }
  const catalog::Catalog& catalog = context.get_catalog();
  session.get_routine_runner().validate_body(
      CompiledRoutine::get_for_routine(*catalog.find_routine(oid), catalog));
}

// Throws 42883 or 42725, or for `is_missing_ok` returns nullptr instead of the first.
const Routine* resolve_routine(const Node& signature, Context& context, bool is_missing_ok) {
  const QualifiedName name = make_qualified_name(signature["objname"].get_strings());
  context.check_database_name(name);
  const catalog::Catalog& catalog = context.get_catalog();
  std::vector<const Routine*> routines = list_named_routines(
      catalog, name.schema_name, name.name, context.get_session().get_search_path());
  try {
    if (!name.schema_name.empty() && catalog.find_schema(name.schema_name) == nullptr) {
      throw Error(sql_state::kInvalidSchemaName, "schema \"{}\" does not exist", name.schema_name);
    }
    if (!signature["args_unspecified"]) {
      std::vector<Oid> input_types;
      for (const Node& type_name : signature["objargs"]) {
        input_types.push_back(resolve_signature_type(type_name, context.make_bind_environment()));
      }
      std::erase_if(routines, [&](const Routine* candidate) {
        return candidate->list_input_types() != input_types;
      });
    }
    if (routines.empty() && (name.schema_name.empty() || name.schema_name == "pg_catalog") &&
        !is_missing_ok && context.get_session().get_functions().has_function(name.name)) {
      throw_unsupported(fmt::format("changing the built-in function {}", name.name));
    }
    if (routines.empty()) {
      throw Error(sql_state::kUndefinedFunction, "function {} does not exist", name.name);
    }
  } catch (const Error& error) {
    context.throw_or_send_notice(is_missing_ok, error);
    return nullptr;
  }
  if (routines.size() > 1) {
    throw Error(sql_state::kAmbiguousFunction, "function name \"{}\" is not unique", name.name)
        .with_hint("Specify the argument list to select the function unambiguously.");
  }
  return routines[0];
}

}  // namespace

const Routine* open_routine(const Node& signature, LockMode mode, Context& context,
                            bool is_missing_ok) {
  // The name can refer to another function after the wait for the lock.
  for (Oid locked_oid = kInvalidOid;;) {
    const Routine* routine = resolve_routine(signature, context, is_missing_ok);
    if (routine == nullptr) {
      return nullptr;
    }
    context.get_authorizer().check_privilege(routine->schema_oid, privilege::kUsage);
    context.get_authorizer().check_privilege(routine->oid, privilege::kOwnership);
    if (std::exchange(locked_oid, routine->oid) == routine->oid) {
      return routine;
    }
    context.lock_relation(locked_oid, mode);
  }
}

std::string execute_create_function(const Node& statement, Context& context) {
  reject_fields(statement, {{"is_procedure", "CREATE PROCEDURE"},
                            {"sql_body", "a function body that is not a string"}});
  context.require_cluster_version_4("CREATE FUNCTION");
  const QualifiedName name = make_qualified_name(statement["funcname"].get_strings());
  Routine routine{.schema_oid = context.open_creation_schema(name), .name = name.name};
  read_definition(statement, routine, context);
  lock_used_objects(routine, context);
  const Routine* old_routine = lock_signature(routine, context);
  if (old_routine != nullptr && !statement["replace"]) {
    throw_duplicate_routine(routine);
  }
  if (old_routine != nullptr) {
    context.get_authorizer().check_privilege(old_routine->oid, privilege::kOwnership);
    context.lock_relation(old_routine->oid, LockMode::kShareUpdateExclusive);
    old_routine = lock_signature(routine, context);  // DROP and RENAME need only the first lock.
  }
  if (old_routine != nullptr) {
    context.get_authorizer().check_privilege(old_routine->oid, privilege::kOwnership);
    check_replacement(*old_routine, routine);
  }
  const Oid oid = routine.oid = old_routine != nullptr ? old_routine->oid : context.allocate_oid();
  put_routine(std::move(routine), context);
  validate_body(oid, context);
  return "CREATE FUNCTION";
}

std::string execute_alter_function(const Node& statement, Context& context) {
  if (statement["objtype"].get_string() == "OBJECT_PROCEDURE") {
    throw_unsupported("ALTER PROCEDURE");
  }
  Routine routine = *open_routine(statement["func"], LockMode::kShareUpdateExclusive, context);
  apply_options(statement["actions"], routine, context);
  put_routine(std::move(routine), context);
  return statement["objtype"].get_string() == "OBJECT_ROUTINE" ? "ALTER ROUTINE" : "ALTER FUNCTION";
}

void rename_routine(Routine routine, const std::string& new_name, Context& context) {
  context.open_creation_schema(
      {.schema_name = context.get_catalog().find_schema(routine.schema_oid)->name});
  routine.name = new_name;
  if (lock_signature(routine, context) != nullptr) {
    throw_duplicate_routine(routine);
  }
  put_routine(std::move(routine), context);
}

std::string execute_do(const Node& statement, Context& context) {
  const auto options = read_options(statement["args"]);
  if (options.contains("language") &&
      resolve_language(options.at("language")->get_string()) != Language::kPlpgsql) {
    throw Error(sql_state::kFeatureNotSupported,
                "language \"sql\" does not support inline code execution");
  }
  if (!options.contains("as")) {
    throw Error(sql_state::kSyntaxError, "no inline code specified");
  }
  context.get_session().get_routine_runner().run_block(options.at("as")->get_string());
  return "DO";
}

}  // namespace walshift::sql::ddl
