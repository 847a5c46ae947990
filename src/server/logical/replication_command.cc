#include "server/logical/replication_command.h"

#include "node/node.h"
#include "protocol/backend_messages.h"
#include "server/logical/backup_sender.h"
#include "server/logical/slot_creation.h"
#include "server/logical/wal_sender.h"
#include "server/session/deferred_advances.h"
#include "server/session/session.h"
#include "sql/access/privileges.h"
#include "transaction/database.h"
#include "types/type.h"

namespace walshift::server {
namespace {

using Kind = ReplicationCommand::Kind;
using SnapshotAction = ReplicationCommand::SnapshotAction;

void write_single_row(Session& session, const std::vector<protocol::FieldDescription>& fields,
                      const std::vector<std::optional<std::string>>& values) {
  protocol::write_row_description(session.get_connection().get_output(), fields);
  protocol::write_text_row(session.get_connection().get_output(), values);
}

// Committed WAL never forks, so there is only one timeline.
void identify_system(Session& session) {
  session.get_node().get_slot_service().wait_for_current_state();
  const Lsn applied_lsn = session.get_node().get_database().get_applied_watermark().get_lsn();
  write_single_row(session,
                   {{"systemid", types::kText},
                    {"timeline", types::kInt8, sizeof(int64_t)},
                    {"xlogpos", types::kText},
                    {"dbname", types::kText}},
                   {std::to_string(session.get_node().get_system_identifier()), "1",
                    format_lsn(session.get_node().get_wal().get_client_lsn(applied_lsn)),
                    session.get_database_name()});
}

void execute_create_slot(Session& session, const ReplicationCommand& command) {
  if (command.snapshot_action == SnapshotAction::kUse &&
      (!session.get_transaction_block().is_explicit() ||
       session.get_transaction().get_options().isolation_level !=
           transaction::IsolationLevel::kRepeatableRead)) {
    throw Error(sql_state::kInvalidTransactionState,
                "CREATE_REPLICATION_SLOT ... (SNAPSHOT 'use') must be called inside a REPEATABLE "
                "READ transaction");
  }
  if (command.snapshot_action == SnapshotAction::kUse &&
      session.get_settings().get_number(Setting::kLogicalSlotBackfill) != 0) {
    throw Error(sql_state::kInvalidParameterValue,
                "SNAPSHOT 'use' cannot be combined with logical_slot_backfill")
        .with_detail("The consumer would get each row twice.")
        .with_hint("For a subscription, use copy_data = false.");
  }
  if (command.snapshot_action == SnapshotAction::kUse && get_shard_setting(session).is_set()) {
    throw Error(sql_state::kInvalidParameterValue,
                "SNAPSHOT 'use' cannot be combined with logical_slot_shard")
        .with_detail("The snapshot has the rows of all shards.")
        .with_hint("Use logical_slot_backfill, and for a subscription copy_data = false.");
  }
  std::shared_ptr<const transaction::ExportedSnapshot> exported;
  const auto use_snapshot = [&](const transaction::SnapshotPtr& snapshot) {
    if (command.snapshot_action == SnapshotAction::kExport) {
      exported = session.get_node().get_database().export_snapshot(snapshot);
    } else {
      session.get_transaction().get_visibility().import_snapshot(snapshot);
    }
  };
  node::SlotCreation creation{
      .name = command.slot_name, .plugin = command.plugin, .is_temporary = command.is_temporary};
  if (command.snapshot_action != SnapshotAction::kNothing) {
    creation.before_persist = use_snapshot;
  }
  const slot::Slot slot =
      create_slot(session, std::move(creation), {command.is_two_phase, command.is_failover});
  if (exported) {
    session.hold_until_next_query(
        std::make_shared<std::pair<decltype(exported), std::shared_ptr<const void>>>(
            exported, publish_snapshot(session.get_status(), exported->snapshot)));
  }
  write_single_row(
      session,
      {{"slot_name", types::kText},
       {"consistent_point", types::kText},
       {"snapshot_name", types::kText},
       {"output_plugin", types::kText}},
      {slot.name, format_lsn(session.get_node().get_wal().get_client_lsn(slot.confirmed_lsn)),
       exported ? std::optional(exported->name) : std::nullopt, slot.plugin});
}

// A slot's scope decides whether it fails over, so the command only has options to check.
void alter_slot(Session& session, const ReplicationCommand& command) {
  const slot::Slot slot =
      session.get_node().get_slot_service().get_slot(session.get_slot_user(), command.slot_name);
  check_slot_options(slot.scope, slot.is_temporary, {command.is_two_phase, command.is_failover});
}

// The command reads physical slots only, and returns NULLs for a missing one.
void read_slot(Session& session, const std::string& slot_name) {
  for (const slot::Slot& slot : session.get_node().get_slot_service().list_slots()) {
    if (slot.name == slot_name) {
      throw_unsupported("READ_REPLICATION_SLOT with a logical replication slot");
    }
  }
  write_single_row(session,
                   {{"slot_type", types::kText},
                    {"restart_lsn", types::kText},
                    {"restart_tli", types::kInt8, sizeof(int64_t)}},
                   {std::nullopt, std::nullopt, std::nullopt});
}

// Returns the command tag.
std::string_view dispatch_command(Session& session, const ReplicationCommand& command) {
  switch (command.kind) {
    case Kind::kCreateSlot:
      execute_create_slot(session, command);
      return "CREATE_REPLICATION_SLOT";
    case Kind::kAlterSlot:
      alter_slot(session, command);
      return "ALTER_REPLICATION_SLOT";
    case Kind::kDropSlot:
      session.get_deferred_advances().discard_advance(command.slot_name);
      session.get_node().get_slot_service().drop_slot(session.get_slot_user(), command.slot_name,
                                                      command.wait_if_active,
                                                      session.get_connection().get_transport());
      return "DROP_REPLICATION_SLOT";
    case Kind::kReadSlot:
      read_slot(session, command.slot_name);
      return "READ_REPLICATION_SLOT";
    case Kind::kStartReplication:
      stream_changes(session, command);
      // PostgreSQL's subscribers expect two CommandComplete messages.
      protocol::write_command_complete(session.get_connection().get_output(), "COPY 0");
      return "START_REPLICATION";
    case Kind::kBackup:
      // A backup has the password verifiers.
      sql::Authorizer(*session.get_node().get_database().get_catalog(),
                      session.get_status().user_oid)
          .check_superuser("take a backup");
      send_backup(session, command);
      return "WALSHIFT_BACKUP";
    case Kind::kIdentifySystem:
      break;
  }
  identify_system(session);
  return "IDENTIFY_SYSTEM";
}

}  // namespace

void execute_replication_command(Session& session, std::string_view text) {
  const ReplicationCommand command = parse_replication_command(text);
  session.publish_query(text);
  // At peak load, each wakeup would otherwise queue behind hundreds of sessions.
  runtime::Task::get_current().set_workload_class(command.kind == Kind::kBackup
                                                      ? runtime::WorkloadClass::kBackground
                                                      : runtime::WorkloadClass::kStream);
  session.get_transaction_block().check_not_failed();
  // The role can have lost the attribute since it connected.
  sql::Authorizer(*session.get_node().get_database().wait_for_committed_catalog(),
                  session.get_status().user_oid)
      .check_replication("execute replication commands");
  protocol::write_command_complete(session.get_connection().get_output(),
                                   dispatch_command(session, command));
}

}  // namespace walshift::server
