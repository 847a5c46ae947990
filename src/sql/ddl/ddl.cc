#include "sql/ddl/ddl.h"

#include <algorithm>

#include "sql/ddl/statements.h"

namespace walshift::sql {
namespace {

using ddl::Context;
using transaction::LockMode;

std::string execute_create_schema(const Node& statement, Context& context) {
  ddl::reject_fields(statement, {{"authrole", "CREATE SCHEMA AUTHORIZATION"},
                                 {"schemaElts", "CREATE SCHEMA with schema elements"}});
  const std::string& name = statement["schemaname"].get_string();
  if (name.starts_with("pg_")) {
    throw Error(sql_state::kReservedName, "unacceptable schema name \"{}\"", name)
        .with_detail("The prefix \"pg_\" is reserved for system schemas.");
  }
  // The lock would wait for every transaction that creates a relation in an existing schema.
  if (context.get_catalog().find_schema(name) == nullptr) {
    context.lock_name(kInvalidOid, name, LockMode::kAccessExclusive);
  }
  if (context.get_catalog().find_schema(name) == nullptr) {
    context.put_object(catalog::Schema{context.allocate_oid(), name});
  } else {
    context.throw_unless_tolerated(
        statement["if_not_exists"].get_boolean(),
        Error(sql_state::kDuplicateSchema, "schema \"{}\" already exists", name));
  }
  return "CREATE SCHEMA";
}

std::string execute_lock_table(const Node& statement, Context& context) {
  using transaction::WaitPolicy;
  for (const Node& relation : statement["relations"]) {
    context.open_relation(ddl::read_range_variable(relation), ddl::RelationKind::kTable,
                          static_cast<LockMode>(statement["mode"].get_integer()), false,
                          statement["nowait"] ? WaitPolicy::kError : WaitPolicy::kWait);
  }
  return "LOCK TABLE";
}

// Only resolves the names: compaction reclaims space, and the planner uses no statistics.
std::string execute_vacuum(const Node& statement, Context& context) {
  for (const Node& relation : statement["rels"]) {
    const catalog::Table& table = context.open_table(relation["relation"], LockMode::kAccessShare);
    for (const Node& column : relation["va_cols"]) {
      ddl::require_column(table, column.get_string());
    }
  }
  return statement["is_vacuumcmd"] ? "VACUUM" : "ANALYZE";
}

struct Handler {
  std::string_view node_type;
  std::string (*execute)(const Node&, Context&);
  std::string_view write_command = {};  // For the read-only error. Empty if it does not write.
};

constexpr Handler kHandlers[] = {
    {"AlterPublicationStmt", ddl::execute_alter_publication, "ALTER PUBLICATION"},
    {"AlterSeqStmt", ddl::execute_alter_sequence, "ALTER SEQUENCE"},
    {"AlterTableStmt", ddl::execute_alter_table, "ALTER TABLE"},
    {"CreatePublicationStmt", ddl::execute_create_publication, "CREATE PUBLICATION"},
    {"CreateSchemaStmt", execute_create_schema, "CREATE SCHEMA"},
    {"CreateSeqStmt", ddl::execute_create_sequence, "CREATE SEQUENCE"},
    {"CreateStmt", ddl::execute_create_table, "CREATE TABLE"},
    {"DropStmt", ddl::execute_drop, "DROP"},
    {"IndexStmt", ddl::execute_create_index, "CREATE INDEX"},
    {"LockStmt", execute_lock_table},
    {"RenameStmt", ddl::execute_rename, "ALTER ... RENAME"},
    {"TruncateStmt", ddl::execute_truncate, "TRUNCATE TABLE"},
    {"VacuumStmt", execute_vacuum},
};

const Handler* find_handler(const Node& statement) {
  const Handler* handler = std::ranges::find(kHandlers, statement.get_type(), &Handler::node_type);
  return handler == std::end(kHandlers) ? nullptr : handler;
}

}  // namespace

bool is_ddl_statement(const Node& statement) { return find_handler(statement) != nullptr; }

std::string execute_ddl(const Node& statement, SessionContext& session, Engine& engine) {
  const Handler* handler = find_handler(statement);
  if (handler == nullptr) {
    throw_unsupported(statement.get_type());
  }
  transaction::Transaction& transaction = session.get_transaction();
  const bool is_write = !handler->write_command.empty();
  if (is_write) {
    transaction.check_writable(handler->write_command);
  }
  transaction.begin_statement(is_write);
  Context context(session, engine, is_write);
  return handler->execute(statement, context);
}

}  // namespace walshift::sql
