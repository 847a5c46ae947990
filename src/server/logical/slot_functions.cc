#include "decoding/ddl_message.h"
#include "node/node.h"
#include "server/logical/registration.h"
#include "server/logical/slot_creation.h"
#include "server/logical/slot_reader.h"
#include "server/session/deferred_advances.h"
#include "server/session/session.h"
#include "sql/access/privileges.h"
#include "sql/functions/registry.h"
#include "transaction/database.h"
#include "types/key_codec.h"

namespace walshift::server {
namespace {

using sql::FunctionCall;
using types::Row;
using types::Value;

constexpr auto kVolatile = sql::Volatility::kVolatile;

std::string get_string(const FunctionCall& call, size_t index) {
  return std::string(call[index].get_text());
}

node::SlotService& get_slot_service(const FunctionCall& call) {
  return get_session(call.session).get_node().get_slot_service();
}

Row create_logical_slot(const FunctionCall& call) {
  if (call.session.get_transaction().get_visibility().get_view().write_count != 0) {
    throw Error(sql_state::kActiveSqlTransaction,
                "cannot create logical replication slot in transaction that has performed writes");
  }
  const slot::Slot slot =
      create_slot(get_session(call.session),
                  {.name = get_string(call, 0),
                   .plugin = get_string(call, 1),
                   .is_temporary = call[2].get_bool()},
                  {.is_two_phase = call[3].get_bool(), .is_failover = call[4].get_bool()});
  return {call[0], make_lsn_value(call.session, slot.confirmed_lsn)};
}

Row copy_logical_slot(const FunctionCall& call) {
  if (call[0] == call[1]) {
    throw Error(sql_state::kInvalidParameterValue, "cannot copy replication slot \"{}\" to itself",
                call[0].get_text());
  }
  const slot::Slot source = get_slot_service(call).get_slot(
      get_session(call.session).get_slot_user(), get_string(call, 0));
  const std::string plugin = call.arguments.size() > 3 ? get_string(call, 3) : source.plugin;
  // The options of one plugin have fixed the tables.
  if (source.backfill.is_backfill_slot() && plugin != source.plugin) {
    throw_unsupported("copying a backfill slot to another plugin");
  }
  // The source's position says nothing about what the consumers of other rows have.
  if (const slot::Shard shard = get_shard_setting(get_session(call.session));
      shard.is_set() && !source.shard.contains_shard(shard)) {
    throw Error(sql_state::kInvalidParameterValue,
                R"(logical_slot_shard {} is not part of shard {} of replication slot "{}")",
                slot::format_shard(shard), slot::format_shard(source.shard), source.name)
        .with_hint(fmt::format("Use a COUNT that is a multiple of {0}, and an INDEX that is {1} "
                               "modulo {0}.",
                               source.shard.count, source.shard.index));
  }
  const slot::Slot slot = create_slot(
      get_session(call.session),
      {.name = get_string(call, 1),
       .plugin = plugin,
       .source_name = source.name,
       .is_temporary = call.arguments.size() > 2 ? call[2].get_bool() : source.is_temporary});
  DeferredAdvances& advances = get_session(call.session).get_deferred_advances();
  return {call[1], make_lsn_value(call.session, advances.copy_advances(source.name, slot))};
}

Row advance_logical_slot(const FunctionCall& call) {
  if (call[1].get_lsn() == kInvalidLsn) {
    throw Error(sql_state::kInvalidParameterValue, "invalid target WAL LSN 0/0");
  }
  return {call[0],
          make_lsn_value(call.session, advance_slot(get_session(call.session), get_string(call, 0),
                                                    call[1].get_lsn()))};
}

Value compute_shard(const FunctionCall& call) {
  const int64_t shard_count = call[0].get_integer();
  if (shard_count < 1 || shard_count > slot::kMaxShardCount) {
    throw Error(sql_state::kInvalidParameterValue, "shard_count {} is not between 1 and {}",
                shard_count, slot::kMaxShardCount);
  }
  std::string key;
  for (size_t index = 1; index < call.arguments.size(); ++index) {
    types::append_key(key, call[index], call.argument_types[index].oid);
  }
  return Value::from_integer(static_cast<int64_t>(slot::hash_key(key) % shard_count));
}

Row reject_physical_slot(const FunctionCall&) { throw_unsupported("a physical replication slot"); }

Value drop_slot(const FunctionCall& call) {
  get_session(call.session).get_deferred_advances().discard_advance(get_string(call, 0));
  get_slot_service(call).drop_slot(get_session(call.session).get_slot_user(), get_string(call, 0),
                                   false,
                                   get_session(call.session).get_connection().get_transport());
  get_session(call.session).disable_cancellation();
  return Value::from_text("");
}

Value set_slot_owner(const FunctionCall& call) {
  Session& session = get_session(call.session);
  check_cluster_version(session, "walshift_set_slot_owner");
  // The change is no part of the transaction, so it needs a committed role.
  const catalog::CatalogPtr catalog = session.get_node().get_database().get_catalog();
  const Oid role_oid = sql::require_role(*catalog, call[1].get_text()).oid;
  get_slot_service(call).set_owner(session.get_slot_user(), get_string(call, 0), role_oid);
  session.disable_cancellation();
  return Value::from_text("");
}

Value synchronize_slots(const FunctionCall& call) {
  if (get_session(call.session).get_node().get_role() == node::Role::kPrimary) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "replication slots can only be synchronized to a standby server");
  }
  get_slot_service(call).synchronize_slots();
  return Value::from_text("");
}

// The argument `flush` has no effect, because every message is durable when its commit returns.
Value emit_message(const FunctionCall& call) {
  // Any role can call this, and consumers apply DDL messages with their own privileges.
  if (call[1].get_text() == decoding::kDdlMessagePrefix) {
    throw Error(sql_state::kReservedName, "message prefix \"{}\" is reserved for DDL messages",
                decoding::kDdlMessagePrefix);
  }
  return make_lsn_value(call.session,
                        call.session.get_transaction().get_writer().emit_message(
                            {call[0].get_bool(), call[1].get_text(), call[2].get_bytes()}));
}

// Adds a function that returns one row: a slot name and an LSN.
void add_position_function(sql::FunctionRegistry& registry, std::string name,
                           std::vector<sql::FunctionParameter> parameters,
                           Row (*compute_row)(const FunctionCall&), std::string lsn_column = "lsn",
                           sql::Effect effect = sql::Effect::kUnspecified) {
  registry.add_function(
      {.name = std::move(name),
       .parameters = std::move(parameters),
       .output_columns = {{"slot_name", types::kName}, {std::move(lsn_column), types::kPgLsn}},
       .volatility = kVolatile,
       .effect = effect,
       .generate = [compute_row](const FunctionCall& call) {
         return sql::make_row_generator({compute_row(call)});
       }});
}

}  // namespace

void register_slot_functions(sql::FunctionRegistry& registry) {
  const sql::FunctionParameter slot_name(types::kName, "slot_name");
  const sql::FunctionParameter plugin(types::kName, "plugin");
  const auto make_flag = [](std::string name) {
    return sql::FunctionParameter(types::kBool, std::move(name), Value::from_bool(false));
  };

  add_position_function(
      registry, "pg_create_logical_replication_slot",
      {slot_name, plugin, make_flag("temporary"), make_flag("twophase"), make_flag("failover")},
      create_logical_slot);
  add_position_function(registry, "pg_create_physical_replication_slot",
                        {slot_name, make_flag("immediately_reserve"), make_flag("temporary")},
                        reject_physical_slot);
  add_position_function(registry, "pg_replication_slot_advance",
                        {slot_name, {types::kPgLsn, "upto_lsn"}}, advance_logical_slot, "end_lsn",
                        sql::Effect::kDestructive);

  std::vector<sql::FunctionParameter> copy_parameters = {{types::kName, "src_slot_name"},
                                                         {types::kName, "dst_slot_name"},
                                                         {types::kBool, "temporary"},
                                                         plugin};
  for (; copy_parameters.size() >= 2; copy_parameters.pop_back()) {
    add_position_function(registry, "pg_copy_logical_replication_slot", copy_parameters,
                          copy_logical_slot);
    add_position_function(registry, "pg_copy_physical_replication_slot", copy_parameters,
                          reject_physical_slot);
  }

  registry.add_scalar("pg_drop_replication_slot", {slot_name}, types::kVoid, drop_slot, kVolatile,
                      sql::Effect::kDestructive);
  registry.add_scalar("walshift_set_slot_owner", {slot_name, {types::kName, "role_name"}},
                      types::kVoid, set_slot_owner, kVolatile, sql::Effect::kDestructive);
  registry.add_scalar("pg_sync_replication_slots", {}, types::kVoid, synchronize_slots, kVolatile);
  registry.add_function({.name = "walshift_compute_shard",
                         .parameters = {{types::kInt4, "shard_count"}, types::kAny},
                         .result_type = types::kInt4,
                         .is_variadic = true,
                         .evaluate = compute_shard});
  for (const Oid message_type : {types::kText, types::kBytea}) {
    registry.add_scalar("pg_logical_emit_message",
                        {{types::kBool, "transactional"},
                         {types::kText, "prefix"},
                         {message_type, "message"},
                         make_flag("flush")},
                        types::kPgLsn, emit_message, kVolatile);
  }
}

}  // namespace walshift::server
