#include "sql/ddl/statement_name.h"

#include <map>

#include "sql/ddl/syntax.h"

namespace walshift::sql {

std::string get_statement_name(const Node& statement) {
  // The node types whose names are not their keywords.
  static const std::map<std::string_view, std::string> kNames = {
      {"AlterDatabaseSetStmt", "ALTER DATABASE ... SET"},
      {"AlterEventTrigStmt", "ALTER EVENT TRIGGER"},
      {"AlterFdwStmt", "ALTER FOREIGN DATA WRAPPER"},
      {"AlterObjectSchemaStmt", "ALTER ... SET SCHEMA"},
      {"AlterRoleSetStmt", "ALTER ROLE ... SET"},
      {"CompositeTypeStmt", "CREATE TYPE of a composite type"},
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
  if (statement["is_procedure"]) {
    return "CREATE PROCEDURE";
  }
  if (type == "DefineStmt") {
    return "CREATE " + ddl::describe_enumerator(statement["kind"].get_string());
  }
  return ddl::describe_enumerator(type.substr(0, type.rfind("Stmt")));
}

}  // namespace walshift::sql
