#include "sql/parser/options.h"

#include <absl/strings/str_join.h>

#include "common/error.h"
#include "types/format.h"

namespace walshift::sql {

std::map<std::string, const Node*> read_options(const Node& options) {
  std::map<std::string, const Node*> arguments;
  for (const Node& option : options) {
    if (!arguments.emplace(option["defname"].get_string(), &option["arg"]).second) {
      throw Error(sql_state::kSyntaxError, "conflicting or redundant option \"{}\"",
                  option["defname"].get_string());
    }
  }
  return arguments;
}

std::string read_string_option(const Node& argument) {
  if (argument.has_type("Integer") || argument.has_type("Boolean")) {
    return std::to_string(argument.get_integer());
  }
  // The grammar reads an unquoted word as a type name.
  return argument.has_type("TypeName") ? absl::StrJoin(argument["names"].get_strings(), ".")
                                       : argument.get_string();
}

bool read_boolean_option(std::string_view name, const Node& argument) {
  const std::optional<bool> value =
      argument ? types::parse_bool(read_string_option(argument)) : true;
  if (!value) {
    throw Error(sql_state::kSyntaxError, "{} requires a Boolean value", name);
  }
  return *value;
}

}  // namespace walshift::sql
