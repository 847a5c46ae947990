#include "sql/binder/parameter_names.h"

#include <fmt/ranges.h>

#include "common/error.h"
#include "sql/binder/record.h"
#include "sql/binder/scope.h"

namespace walshift::sql {
namespace {

Expression make_parameter(size_t index, const Scope& scope) {
  return {.kind = ExpressionKind::kParameter,
          .type = scope.state.parameter_types[index],
          .index = static_cast<uint32_t>(index),
          .record_fields = scope.parameter_names->parameters[index].record_fields};
}

// Returns the variable that the leading `names` mean, and how many of them do.
std::optional<std::pair<Expression, size_t>> find_variable(std::span<const std::string> names,
                                                           const Scope& scope) {
  const std::vector<ParameterName>& parameters = scope.parameter_names->parameters;
  for (size_t index = 0; index < parameters.size(); ++index) {
    const ParameterName& parameter = parameters[index];
    const size_t max_field_count =
        types::is_record_type(scope.state.parameter_types[index].oid) ? 1 : 0;
    if (parameter.name.empty()) {
      continue;
    }
    if (names[0] == parameter.name && names.size() <= 1 + max_field_count) {
      return {{make_parameter(index, scope), 1}};
    }
    if (names.size() >= 2 && names[0] == parameter.label && names[1] == parameter.name &&
        names.size() <= 2 + max_field_count) {
      return {{make_parameter(index, scope), 2}};
    }
  }
  return std::nullopt;
}

// The last name of a reference that ends with `*` is empty.
bool names_column(std::span<const std::string> names, const Scope& scope) {
  if (names.size() == 1) {
    return scope.find_column(names[0]) != nullptr || scope.find_relation(names) != nullptr;
  }
  const ScopeRelation* relation = scope.find_relation(names.first(names.size() - 1));
  return relation != nullptr &&
         (names.back().empty() || relation->find_column(names.back()) != nullptr);
}

}  // namespace

std::optional<OutputColumn> find_named_parameter(const Node& reference, Scope& scope) {
  const std::vector<std::string> names = reference["fields"].get_strings();
  const auto match = find_variable(names, scope);
  if (!match) {
    return std::nullopt;
  }
  const auto& [variable, name_count] = *match;
  const std::string& variable_name = names[name_count - 1];
  const NameConflict conflict = scope.parameter_names->conflict;
  const bool is_column = names_column(names, scope);
  if (is_column && conflict == NameConflict::kUseColumn) {
    return std::nullopt;
  }
  if (variable.type.oid == types::kRecord && variable.record_fields == nullptr &&
      name_count < names.size()) {
    if (is_column) {
      return std::nullopt;
    }
    throw Error(sql_state::kObjectNotInPrerequisiteState, "record \"{}\" is not assigned yet",
                variable_name);
  }
  OutputColumn result{variable, variable_name};
  if (name_count < names.size() && !names.back().empty()) {
    const std::vector<OutputColumn> fields = expand_record(variable, scope);
    const auto field = std::ranges::find(fields, names.back(), &OutputColumn::name);
    if (field == fields.end() && is_column) {
      return std::nullopt;
    }
    if (field == fields.end()) {
      throw Error(sql_state::kUndefinedColumn, R"(record "{}" has no field "{}")", variable_name,
                  names.back());
    }
    result = *field;
  }
  if (is_column && conflict == NameConflict::kError) {
    throw Error(sql_state::kAmbiguousColumn, "column reference \"{}\" is ambiguous",
                fmt::join(names, "."))
        .with_detail("It could refer to either a PL/pgSQL variable or a table column.");
  }
  return result;
}

Expression bind_numbered_parameter(int64_t number, const Scope& scope) {
  const std::vector<ParameterName>& parameters = scope.parameter_names->parameters;
  const auto match = std::ranges::find(parameters, number, &ParameterName::number);
  if (number == 0 || match == parameters.end()) {
    throw Error(sql_state::kUndefinedParameter, "there is no parameter ${}", number);
  }
  return make_parameter(match - parameters.begin(), scope);
}

}  // namespace walshift::sql
