#include "server/settings/set_syntax.h"

#include <fmt/format.h>

#include "server/settings/setting_definitions.h"
#include "sql/parser/unread_fields.h"
#include "types/format.h"
#include "types/identifier.h"
#include "types/interval.h"

namespace walshift::server {
namespace {

// Returns the hours of SET TIME ZONE INTERVAL.
std::string format_zone_offset(const sql::Node& cast) {
  mark_fields_read(cast["typeName"]);  // The grammar permits only interval.
  std::vector<int32_t> modifiers;
  // The only field range that the grammar permits is HOUR TO MINUTE, which reads as its last field.
  if (const sql::Node& fields = cast["typeName"]["typmods"]; fields.size() == 1) {
    modifiers.push_back(std::bit_floor<uint16_t>(fields.at(0)["ival"]["ival"].get_integer()));
  }
  const std::string text = format_constant(cast["arg"]);
  const auto interval = types::Interval::from_value(
      types::parse_text(text, types::resolve_type("interval", modifiers, false)));
  if (interval.months != 0 || interval.days != 0) {
    throw Error(sql_state::kInvalidParameterValue,
                "time zone interval \"{}\" must not have months or days", text);
  }
  return fmt::to_string(static_cast<double>(interval.microseconds) / 3600e6);
}

}  // namespace

std::string format_constant(const sql::Node& constant) {
  if (constant.has_type("TypeCast")) {
    return format_zone_offset(constant);
  }
  if (const sql::Node& integer = constant["ival"]) {
    return std::to_string(integer["ival"].get_integer());
  }
  return constant["fval"] ? constant["fval"]["fval"].get_string()
                          : constant["sval"]["sval"].get_string();
}

std::optional<std::string> get_assigned_text(const sql::SessionContext& session,
                                             const sql::Node& statement) {
  const std::string& name = statement["name"].get_string();
  const std::string& kind = statement["kind"].get_string();
  std::optional<std::string> text;
  if (kind == "VAR_SET_CURRENT") {
    text = session.find_setting(name);
  } else if (kind == "VAR_SET_VALUE") {
    std::vector<std::string> elements;
    for (const sql::Node& argument : statement["args"]) {
      const std::string element = format_constant(argument);
      elements.push_back(
          find_setting(name) == Setting::kSearchPath ? types::quote_identifier(element) : element);
    }
    text = fmt::to_string(fmt::join(elements, ", "));
  }
  return text;
}

}  // namespace walshift::server
