#include "server/logical/slot_creation.h"

#include "decoding/decoder.h"
#include "node/node.h"
#include "server/session/session.h"
#include "transaction/database.h"
#include "transaction/primary_state.h"

namespace walshift::server {
namespace {

// The lock table does not see a snapshot's wait for writers, so this applies its limits: the
// session's lock_timeout, and after a second, an end to each wait that could be part of a deadlock.
void check_snapshot_wait(Session& session, TimePoint start_time) {
  const Duration elapsed = get_monotonic_time() - start_time;
  const Duration timeout = session.get_settings().get_duration(Setting::kLockTimeout);
  if (timeout > 0s && elapsed >= timeout) {
    throw Error(sql_state::kLockNotAvailable, "canceling statement due to lock timeout");
  }
  const auto state =
      session.get_node().get_database().find_primary_state(session.get_status().primary_term);
  if (elapsed >= 1s && state && state->get_lock_table().is_blocking(session.get_process_id())) {
    throw Error(sql_state::kDeadlockDetected,
                "cannot wait for open transactions while a lock of this session blocks another")
        .with_hint("Release this session's locks, and create the slot again.");
  }
}

}  // namespace

void check_cluster_version(Session& session, std::string_view feature) {
  if (session.get_node().get_slot_service().get_cluster_version() < kFormatVersion4) {
    throw Error(sql_state::kObjectNotInPrerequisiteState, "{} needs cluster version 4", feature)
        .with_hint("Upgrade all nodes first.");
  }
}

void check_slot_options(slot::Scope scope, bool is_temporary, SlotOptions options) {
  if (options.is_two_phase) {
    throw_unsupported("two-phase decoding");
  }
  if (options.is_failover && is_temporary) {
    throw_unsupported("failover of a temporary replication slot");
  }
  if (options.is_failover && scope == slot::Scope::kLocal) {
    throw_unsupported("failover of a replication slot with logical_slot_scope = local");
  }
}

void check_backfill_support(Session& session, slot::Scope scope, std::string_view feature) {
  // The requests of a backfill are WAL records, which a local slot must not depend on.
  if (scope == slot::Scope::kLocal) {
    throw_unsupported(fmt::format("{} for a slot with logical_slot_scope = local", feature));
  }
  check_cluster_version(session, feature);
}

slot::Shard get_shard_setting(Session& session) {
  return slot::parse_shard(session.get_settings().get_text(Setting::kLogicalSlotShard));
}

slot::Slot create_slot(Session& session, node::SlotCreation creation, SlotOptions options) {
  if (session.get_settings().get_text(Setting::kLogicalSlotScope) == "local") {
    creation.scope = slot::Scope::kLocal;
    session.record_local_slot();
    // A deposed primary would start the slot before acknowledged commits.
    session.wait_for_lease();
  }
  check_slot_options(creation.scope, creation.is_temporary, options);
  decoding::check_plugin_exists(creation.plugin);
  // A copy has the backfill of its source.
  creation.has_backfill = creation.source_name.empty() &&
                          session.get_settings().get_number(Setting::kLogicalSlotBackfill) != 0;
  if (creation.has_backfill) {
    check_backfill_support(session, creation.scope, "logical_slot_backfill");
  }
  creation.shard = get_shard_setting(session);
  if (creation.shard.is_set()) {
    check_cluster_version(session, "logical_slot_shard");
  }
  creation.has_ddl_messages =
      session.get_settings().get_number(Setting::kLogicalSlotDdlMessages) != 0;
  if (creation.has_ddl_messages) {
    check_cluster_version(session, "logical_slot_ddl_messages");
  }
  if (session.get_node().get_slot_service().get_cluster_version() >= kFormatVersion4) {
    creation.owner_role_oid = session.get_role_oid();
  }
  if (creation.is_temporary) {
    session.record_temporary_slot();
  }

  node::SlotService& service = session.get_node().get_slot_service();
  const bool has_skipped_wait =
      creation.before_persist &&
      !service.prepare_snapshot(
          creation.scope, creation.name, session.get_connection().get_transport(),
          std::bind_front(check_snapshot_wait, std::ref(session), get_monotonic_time()));
  creation.before_persist = [&, use_snapshot = std::move(creation.before_persist)](
                                const transaction::SnapshotPtr& snapshot) {
    if (has_skipped_wait && service.get_cluster_version() >= kFormatVersion4) {
      throw Error(sql_state::kSerializationFailure,
                  "the cluster version changed during the creation of replication slot \"{}\"",
                  creation.name)
          .with_hint("Retry the creation.");
    }
    if (use_snapshot) {
      use_snapshot(snapshot);
    }
  };
  if (SessionRelay* relay = session.get_relay()) {
    creation.announce_persist = std::bind_front(&SessionRelay::announce_slot_creation, relay);
  }
  protocol::Connection& connection = session.get_connection();
  slot::Slot slot =
      service.create_slot(session.get_slot_user(), creation, connection.get_transport());
  if (slot.scope == slot::Scope::kCluster && !slot.is_temporary) {
    // The rest of the request can delay the result for any time.
    connection.add_send_callback(
        [&service, &connection, id = node::SlotCreationId{slot.name, slot.create_record_lsn}] {
          service.finish_creation(id, connection.get_transport());
        });
  }
  // The slot exists, so a late cancellation must not fail the statement.
  session.disable_cancellation();
  return slot;
}

}  // namespace walshift::server
