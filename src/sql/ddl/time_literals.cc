#include "sql/ddl/time_literals.h"

#include <absl/strings/str_replace.h>

#include "sql/functions/function.h"
#include "types/cast.h"
#include "types/format.h"
#include "types/identifier.h"
#include "types/text.h"
#include "types/zone_history.h"

namespace walshift::sql::ddl {

namespace {

// True for a conversion through a text format that settings or DDL can change in PostgreSQL.
bool is_stable_text_cast(Oid source, Oid target) {
  using namespace types;
  if (is_array_type(source) && is_array_type(target)) {
    return is_stable_text_cast(get_element_type(source), get_element_type(target));
  }
  const auto has_stable_format = [](Oid type) {
    return type == kDate || type == kTimestamp || type == kInterval || is_enum_type(type) ||
           is_array_type(type);
  };
  return (is_string_type(source) && (has_stable_format(target) || target == kTime)) ||
         (is_string_type(target) && has_stable_format(source));
}

// Returns the zone of an AT TIME ZONE or date_trunc call, if that is a constant.
std::optional<std::string_view> find_constant_zone(const Expression& node) {
  if (node.function == nullptr ||
      (node.function->name != "timezone" && node.function->name != "date_trunc")) {
    return std::nullopt;
  }
  const Expression& zone =
      node.function->name == "timezone" ? node.arguments.front() : node.arguments.back();
  const bool is_constant = zone.kind == ExpressionKind::kConstant &&
                           zone.type.oid == types::kText && !zone.value.is_null();
  return is_constant ? std::optional(zone.value.get_text()) : std::nullopt;
}

}  // namespace

bool is_time_literal(const Expression& node) {
  return node.kind == ExpressionKind::kCast &&
         (node.type.oid == types::kTimestamptz ||
          types::get_element_type(node.type.oid) == types::kTimestamptz) &&
         node.arguments[0].type.oid == types::kUnknown && !node.arguments[0].value.is_null();
}

bool is_immutable(const Expression& expression) {
  return !contains_node(expression, [](const Expression& node) {
    return (node.function != nullptr && node.function->volatility != Volatility::kImmutable) ||
           (node.kind == ExpressionKind::kCast && !is_time_literal(node) &&
            (!types::is_immutable_cast(node.arguments[0].type.oid, node.type.oid) ||
             is_stable_text_cast(node.arguments[0].type.oid, node.type.oid)));
  });
}

void reject_variable_abbreviations(const Expression& expression, std::string_view clause_name) {
  visit_nodes(expression, [&](const Expression& node) {
    const std::optional<std::string_view> name = find_constant_zone(node);
    if (name && !types::TimeZone::find_by_abbreviation_or_name(*name) &&
        types::find_defining_zone(types::convert_to_lower(*name))) {
      throw Error(sql_state::kFeatureNotSupported,
                  "time zone abbreviation \"{}\" in {} is not supported", *name, clause_name)
          .with_hint("Use a zone name such as 'Europe/Moscow'.");
    }
  });
}

std::string resolve_time_literals(const std::string& text, const Expression& expression,
                                  const SessionContext& session) {
  std::map<std::string, std::string> replacements;
  int literal_count = 0;
  visit_nodes(expression, [&](const Expression& node) {
    if (is_time_literal(node)) {
      const std::string_view literal = node.arguments[0].value.get_text();
      const std::string resolved = types::format_text(
          types::parse_text(literal, node.type.oid, session.get_format_options()), node.type.oid);
      if (resolved != literal) {
        replacements[types::quote_literal(literal)] = types::quote_literal(resolved);
        ++literal_count;
      }
    }
  });
  std::string result = text;
  if (absl::StrReplaceAll(replacements, &result) != literal_count) {
    throw_unsupported("a stored expression that uses one constant as timestamptz and another type");
  }
  return result;
}

}  // namespace walshift::sql::ddl
