#include "sql/parser/statement_name.h"

#include <absl/strings/ascii.h>

#include <map>

namespace walshift::sql {

std::string get_statement_name(const Node& statement) {
  // The node types whose names are not their keywords.
  static const std::map<std::string_view, std::string> kNames = {
      {"AlterDatabaseSetStmt", "ALTER DATABASE ... SET"},
      {"AlterEventTrigStmt", "ALTER EVENT TRIGGER"},
      {"AlterFdwStmt", "ALTER FOREIGN DATA WRAPPER"},
      {"AlterObjectSchemaStmt", "ALTER ... SET SCHEMA"},
      {"AlterRoleSetStmt", "ALTER ROLE ... SET"},
      {"CreateAmStmt", "CREATE ACCESS METHOD"},
      {"CreateEventTrigStmt", "CREATE EVENT TRIGGER"},
      {"CreateFdwStmt", "CREATE FOREIGN DATA WRAPPER"},
      {"CreateForeignServerStmt", "CREATE SERVER"},
      {"CreateOpClassStmt", "CREATE OPERATOR CLASS"},
      {"CreatePLangStmt", "CREATE LANGUAGE"},
      {"CreateRangeStmt", "CREATE TYPE ... AS RANGE"},
      {"CreateStatsStmt", "CREATE STATISTICS"},
      {"CreateTableSpaceStmt", "CREATE TABLESPACE"},
      {"CreateTrigStmt", "CREATE TRIGGER"},
      {"CreatedbStmt", "CREATE DATABASE"},
      {"DropdbStmt", "DROP DATABASE"},
      {"RefreshMatViewStmt", "REFRESH MATERIALIZED VIEW"},
      {"RuleStmt", "CREATE RULE"},
      {"SecLabelStmt", "SECURITY LABEL"},
  };
  const std::string_view type = statement.get_type();
  if (const auto entry = kNames.find(type); entry != kNames.end()) {
    return entry->second;
  }
  if (type == "DefineStmt") {
    return "CREATE " + describe_enumerator(statement["kind"].get_string());
  }
  return describe_enumerator(type.substr(0, type.rfind("Stmt")));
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

}  // namespace walshift::sql
