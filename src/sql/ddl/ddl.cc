#include "sql/ddl/ddl.h"

#include <algorithm>

#include "common/check.h"
#include "sql/access/privileges.h"
#include "sql/binder/scope.h"
#include "sql/ddl/access_statements.h"
#include "sql/ddl/composite_type.h"
#include "sql/ddl/domain.h"
#include "sql/ddl/enum.h"
#include "sql/ddl/extension.h"
#include "sql/ddl/foreign_keys.h"
#include "sql/ddl/partition_commands.h"
#include "sql/ddl/routine.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/trigger.h"
#include "sql/ddl/vacuum.h"
#include "sql/ddl/view.h"
#include "sql/functions/notification_functions.h"
#include "sql/parser/parser.h"
#include "sql/parser/unread_fields.h"

namespace walshift::sql {
namespace {

using ddl::Context;
using transaction::LockMode;

std::string execute_create_schema(const Node& statement, Context& context) {
  ddl::reject_fields(statement, {{"schemaElts", "CREATE SCHEMA with schema elements"}});
  const catalog::Role& owner = statement["authrole"]
                                   ? ddl::open_role(statement["authrole"], context)
                                   : context.lock_role(context.get_session().get_role_oid());
  context.get_authorizer().check_privilege(kDatabaseOid, privilege::kCreate);
  ddl::check_new_owner(owner, context);
  const std::string& name =
      statement["schemaname"] ? statement["schemaname"].get_string() : owner.name;
  if (name.starts_with("pg_")) {
    throw Error(sql_state::kReservedName, "unacceptable schema name \"{}\"", name)
        .with_detail("The prefix \"pg_\" is reserved for system schemas.");
  }
  // The lock would wait for every transaction that creates a relation in an existing schema.
  if (context.get_catalog().find_schema(name) == nullptr) {
    context.lock_name(kInvalidOid, name, LockMode::kAccessExclusive);
  }
  if (context.get_catalog().find_schema(name) == nullptr) {
    const Oid oid = context.allocate_oid();
    context.put_object(catalog::Schema{oid, name});
    ddl::initialize_access(oid, owner.oid, context);
  } else {
    context.throw_or_send_notice(
        statement["if_not_exists"].get_boolean(),
        Error(sql_state::kDuplicateSchema, "schema \"{}\" already exists", name));
  }
  return "CREATE SCHEMA";
}

std::string execute_lock_table(const Node& statement, Context& context) {
  using transaction::WaitPolicy;
  const auto mode = static_cast<LockMode>(statement["mode"].get_integer());
  const Privileges privileges =
      privilege::kUpdate | privilege::kDelete | privilege::kTruncate |
      (mode <= LockMode::kRowExclusive ? privilege::kInsert : privilege::kNone) |
      (mode == LockMode::kAccessShare ? privilege::kSelect : privilege::kNone);
  for (const Node& relation : statement["relations"]) {
    const ddl::QualifiedName name = ddl::read_range_variable(relation);
    const catalog::Relation locked =
        context.open_relation(name, ddl::kAnyRelationKind, mode, false, privileges,
                              statement["nowait"] ? WaitPolicy::kError : WaitPolicy::kWait);
    if (!locked.is_table()) {
      throw Error(sql_state::kWrongObjectType, "\"{}\" is not a table", name.name);
    }
    if (locked.table->is_view()) {
      throw_unsupported("LOCK of a view");
    }
    if (locked.table->is_partitioned() && relation["inh"]) {
      ddl::lock_partition_tree(locked.table->oid, mode, context,
                               statement["nowait"] ? WaitPolicy::kError : WaitPolicy::kWait);
    }
  }
  return "LOCK TABLE";
}

std::string execute_notify(const Node& statement, Context& context) {
  send_notification(context.get_session(), statement["conditionname"].get_string(),
                    statement["payload"].get_string());
  return "NOTIFY";
}

struct Handler {
  std::string_view node_type;
  std::string (*execute)(const Node&, Context&);
  std::string_view write_command = {};  // For the read-only error. Empty if it does not write.
  // For the functions that it calls, while it holds copies of catalog objects or rewrites rows.
  RoutineRestriction restriction = RoutineRestriction::kNoWrite;
};

constexpr Handler kHandlers[] = {
    {"AlterDefaultPrivilegesStmt", ddl::execute_alter_default_privileges,
     "ALTER DEFAULT PRIVILEGES"},
    {"AlterEnumStmt", ddl::execute_alter_enum, "ALTER TYPE"},
    {"AlterFunctionStmt", ddl::execute_alter_function, "ALTER FUNCTION"},
    {"AlterOwnerStmt", ddl::execute_alter_owner, "ALTER ... OWNER TO"},
    {"AlterPublicationStmt", ddl::execute_alter_publication, "ALTER PUBLICATION"},
    {"AlterRoleSetStmt", ddl::execute_alter_role_setting, "ALTER ROLE"},
    {"AlterRoleStmt", ddl::execute_alter_role, "ALTER ROLE"},
    {"AlterSeqStmt", ddl::execute_alter_sequence, "ALTER SEQUENCE"},
    {"AlterTableStmt", ddl::execute_alter_table, "ALTER TABLE"},
    {"CommentStmt", ddl::execute_comment, "COMMENT"},
    {"CompositeTypeStmt", ddl::execute_create_composite_type, "CREATE TYPE"},
    {"ConstraintsSetStmt", ddl::execute_set_constraints, {}, RoutineRestriction::kNoSchemaChange},
    {"CreateDomainStmt", ddl::execute_create_domain, "CREATE DOMAIN"},
    {"CreateEnumStmt", ddl::execute_create_enum, "CREATE TYPE"},
    {"CreateExtensionStmt", ddl::execute_create_extension, "CREATE EXTENSION"},
    {"CreateFunctionStmt", ddl::execute_create_function, "CREATE FUNCTION"},
    {"CreatePublicationStmt", ddl::execute_create_publication, "CREATE PUBLICATION"},
    {"CreateRoleStmt", ddl::execute_create_role, "CREATE ROLE"},
    {"CreateSchemaStmt", execute_create_schema, "CREATE SCHEMA"},
    {"CreateSeqStmt", ddl::execute_create_sequence, "CREATE SEQUENCE"},
    {"CreateStmt", ddl::execute_create_table, "CREATE TABLE"},
    {"CreateTrigStmt", ddl::execute_create_trigger, "CREATE TRIGGER"},
    {"DoStmt", ddl::execute_do, {}, RoutineRestriction::kNone},
    {"DropRoleStmt", ddl::execute_drop_role, "DROP ROLE"},
    {"CreateTableAsStmt", ddl::execute_create_table_as, "CREATE TABLE AS",
     RoutineRestriction::kNoSchemaChange},
    {"DropStmt", ddl::execute_drop, "DROP"},
    {"GrantRoleStmt", ddl::execute_grant_role, "GRANT or REVOKE"},
    {"GrantStmt", ddl::execute_grant, "GRANT or REVOKE"},
    {"IndexStmt", ddl::execute_create_index, "CREATE INDEX"},
    {"LockStmt", execute_lock_table},
    {"NotifyStmt", execute_notify},
    {"ReindexStmt", ddl::execute_reindex, "REINDEX"},
    {"RenameStmt", ddl::execute_rename, "ALTER ... RENAME"},
    {"TruncateStmt", ddl::execute_truncate, "TRUNCATE TABLE", RoutineRestriction::kNoSchemaChange},
    {"VacuumStmt", ddl::execute_vacuum},
    {"ViewStmt", ddl::execute_create_view, "CREATE VIEW"},
};

const Handler* find_handler(const Node& statement) {
  const Handler* handler = std::ranges::find(kHandlers, statement.get_type(), &Handler::node_type);
  return handler == std::end(kHandlers) ? nullptr : handler;
}

}  // namespace

bool is_ddl_statement(const Node& statement) { return find_handler(statement) != nullptr; }

std::string execute_ddl(const Statement& statement, SessionContext& session,
                        const QueryStarter& start_query, std::span<const Oid> parameter_oids) {
  const Handler* handler = find_handler(*statement.root);
  WALSHIFT_CHECK(handler != nullptr);
  transaction::Transaction& transaction = session.get_transaction();
  const bool is_write = !handler->write_command.empty();
  if (is_write) {
    transaction.get_context().check_writable(handler->write_command);
  }
  transaction.begin_statement(is_write);
  Context context(session, start_query, is_write, statement.text,
                  {parameter_oids, statement.parameter_names.get()});
  if (is_write) {
    context.lock_character_rules();
  }
  RoutineRestriction& restriction = session.get_nesting().restriction;
  const ScopedValue restricted(restriction, std::max(restriction, handler->restriction));
  std::string command_tag = handler->execute(*statement.root, context);
  if (!context.has_skipped_object()) {
    reject_unread_fields(*statement.root);
  }
  return command_tag;
}

}  // namespace walshift::sql
