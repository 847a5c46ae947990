#include "sql/system/routine_definitions.h"

#include <fmt/ranges.h>

#include <map>

#include "types/identifier.h"

namespace walshift::sql::system {
namespace {

using catalog::ParameterMode;
using catalog::Routine;
using catalog::RoutineParameter;

std::string format_type_name(Oid type, const DisplayOptions& options) {
  return options.environment.catalog.format_type(type, options.environment.search_path);
}

std::string format_parameter(const RoutineParameter& parameter, const DisplayOptions& options) {
  static const std::map<ParameterMode, std::string_view> kPrefixes = {
      {ParameterMode::kIn, ""},
      {ParameterMode::kTable, ""},
      {ParameterMode::kOut, "OUT "},
      {ParameterMode::kInOut, "INOUT "},
      {ParameterMode::kVariadic, "VARIADIC "}};
  return fmt::format("{}{}{}", kPrefixes.at(parameter.mode),
                     parameter.name.empty() ? "" : types::quote_identifier(parameter.name) + ' ',
                     format_type_name(parameter.type_oid, options));
}

std::string format_attributes(const Routine& routine) {
  const std::pair<bool, std::string> attributes[] = {
      {routine.volatility == catalog::RoutineVolatility::kImmutable, " IMMUTABLE"},
      {routine.volatility == catalog::RoutineVolatility::kStable, " STABLE"},
      {routine.parallel_safety == catalog::ParallelSafety::kSafe, " PARALLEL SAFE"},
      {routine.parallel_safety == catalog::ParallelSafety::kRestricted, " PARALLEL RESTRICTED"},
      {routine.is_strict, " STRICT"},
      {routine.is_security_definer, " SECURITY DEFINER"},
      {routine.is_leakproof, " LEAKPROOF"},
      {!routine.cost.empty() && routine.cost != "100", " COST " + routine.cost},
      {!routine.row_count.empty() && routine.row_count != "1000", " ROWS " + routine.row_count}};
  std::string text;
  for (const auto& [is_present, attribute] : attributes) {
    text += is_present ? attribute : "";
  }
  return text.empty() ? text : text + '\n';
}

std::string format_setting(const catalog::RoleSetting& setting) {
  std::vector<std::string> values{setting.value};
  if (setting.name == "search_path") {
    values = setting.value.empty() || setting.value == "\"\""
                 ? std::vector<std::string>{""}
                 : types::split_identifiers(setting.value, ',');
  }
  std::ranges::transform(values, values.begin(), types::quote_literal);
  return fmt::format(" SET {} TO {}\n", types::quote_identifier(setting.name),
                     fmt::join(values, ", "));
}

}  // namespace

std::string_view get_language_name(catalog::Language language) {
  return language == catalog::Language::kSql ? "sql" : "plpgsql";
}

std::string format_routine_arguments(const Routine& routine, const DisplayOptions& options,
                                     bool shows_defaults) {
  std::vector<std::string> texts;
  for (const RoutineParameter& parameter : routine.parameters) {
    if (parameter.mode == ParameterMode::kTable) {
      continue;
    }
    std::string& text = texts.emplace_back(format_parameter(parameter, options));
    if (shows_defaults && !parameter.default_expression.empty()) {
      text += " DEFAULT " + display_default({.type = parameter.type_oid,
                                             .default_expression = parameter.default_expression},
                                            options)
                                .value_or("NULL::" + format_type_name(parameter.type_oid, options));
    }
  }
  return fmt::to_string(fmt::join(texts, ", "));
}

std::string format_routine_result(const Routine& routine, const DisplayOptions& options) {
  std::vector<std::string> columns;
  for (const RoutineParameter& parameter : routine.parameters) {
    if (parameter.mode == ParameterMode::kTable) {
      columns.push_back(format_parameter(parameter, options));
    }
  }
  return columns.empty() ? (routine.returns_set ? "SETOF " : "") +
                               format_type_name(routine.result_type_oid, options)
                         : fmt::format("TABLE({})", fmt::join(columns, ", "));
}

std::string format_routine_definition(const Routine& routine, const DisplayOptions& options) {
  std::string settings;
  for (const catalog::RoleSetting& setting : routine.settings) {
    settings += format_setting(setting);
  }
  // One x more than the body has after this prefix.
  std::string delimiter = "$function";
  for (size_t offset = routine.body.find(delimiter); offset != std::string::npos;
       offset = routine.body.find(delimiter, offset)) {
    delimiter += 'x';
  }
  return fmt::format(
      "CREATE OR REPLACE FUNCTION {0}({1})\n RETURNS {2}\n LANGUAGE {3}\n{4}{5}AS {6}${7}{6}$\n",
      options.environment.catalog.format_qualified_name(routine.schema_oid, routine.name),
      format_routine_arguments(routine, options, /*shows_defaults=*/true),
      format_routine_result(routine, options), get_language_name(routine.language),
      format_attributes(routine), settings, delimiter, routine.body);
}

}  // namespace walshift::sql::system
