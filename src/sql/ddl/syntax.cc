#include "sql/ddl/syntax.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

#include "common/error.h"
#include "types/format.h"

namespace walshift::sql::ddl {

QualifiedName read_range_variable(const Node& range_variable) {
  return {range_variable["catalogname"].get_string(), range_variable["schemaname"].get_string(),
          range_variable["relname"].get_string()};
}

QualifiedName make_qualified_name(std::vector<std::string> parts) {
  if (parts.size() > 3) {
    throw Error(sql_state::kSyntaxError, "improper relation name (too many dotted names): {}",
                absl::StrJoin(parts, "."));
  }
  parts.insert(parts.begin(), 3 - parts.size(), "");
  return {parts[0], parts[1], parts[2]};
}

void reject_fields(const Node& node,
                   std::initializer_list<std::pair<std::string_view, std::string_view>> fields) {
  for (const auto& [field_name, construct] : fields) {
    if (node[field_name]) {
      throw_unsupported(construct);
    }
  }
}

void require_permanent_relation(const Node& range_variable) {
  const std::string& persistence = range_variable["relpersistence"].get_string();
  if (persistence != "p") {
    throw_unsupported(persistence == "u" ? "UNLOGGED" : "TEMPORARY");
  }
}

void check_storage_parameters(const Node& options) {
  for (const Node& option : options) {
    const std::string& name = option["defname"].get_string();
    if (name != "fillfactor" && !name.starts_with("autovacuum_")) {
      throw_unsupported(fmt::format("storage parameter \"{}\"", name));
    }
  }
}

void check_collation(const Node& collation) {
  const std::string name = collation ? collation.get_strings().back() : "default";
  if (name != "C" && name != "POSIX" && name != "default") {
    throw_unsupported(fmt::format("collation \"{}\"", name));
  }
}

std::map<std::string, const Node*> read_options(const Node& options) {
  std::map<std::string, const Node*> arguments;
  for (const Node& option : options) {
    if (!arguments.emplace(option["defname"].get_string(), &option["arg"]).second) {
      throw Error(sql_state::kSyntaxError, "conflicting or redundant options");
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

std::string describe_enumerator(std::string_view enumerator) {
  std::string words;
  char previous = '_';
  for (const char character : enumerator.substr(enumerator.find('_') + 1)) {
    if (absl::ascii_islower(previous) && absl::ascii_isupper(character)) {
      words += ' ';
    }
    words += character == '_' ? ' ' : absl::ascii_toupper(character);
    previous = character;
  }
  return words;
}

}  // namespace walshift::sql::ddl
