#include "server/system/administration.h"
#include "sql/access/privileges.h"
#include "sql/functions/registry.h"
#include "sql/session_context.h"
#include "transaction/transaction.h"

namespace walshift::server {
namespace {

using sql::Authorizer;
using sql::FunctionCall;
using namespace sql::privilege;

constexpr std::string_view kSuperuserFunctions[] = {"injection_points_attach",
                                                    "injection_points_detach",
                                                    "injection_points_hit_count",
                                                    "pg_ls_waldir",
                                                    "pg_promote",
                                                    "pg_reload_conf",
                                                    "pg_replication_origin_create",
                                                    "pg_replication_origin_drop",
                                                    "pg_replication_origin_oid",
                                                    "pg_replication_origin_session_is_setup",
                                                    "pg_replication_origin_session_reset",
                                                    "pg_replication_origin_session_setup",
                                                    "pg_stat_statements_reset",
                                                    "walshift_add_node",
                                                    "walshift_alter_node",
                                                    "walshift_remove_node",
                                                    "walshift_reset_cluster_setting",
                                                    "walshift_set_cluster_setting",
                                                    "walshift_set_slot_owner"};

constexpr std::string_view kReplicationFunctions[] = {
    "pg_copy_logical_replication_slot",   "pg_copy_physical_replication_slot",
    "pg_create_logical_replication_slot", "pg_create_physical_replication_slot",
    "pg_drop_replication_slot",           "pg_logical_slot_get_binary_changes",
    "pg_logical_slot_get_changes",        "pg_logical_slot_peek_binary_changes",
    "pg_logical_slot_peek_changes",       "pg_replication_slot_advance",
    "pg_sync_replication_slots",          "walshift_resync_table"};

// The function itself reports an `oid` that is not a sequence.
void check_sequence_access(sql::SessionContext& session, Oid oid, sql::Privileges privileges) {
  if (session.get_role_oid() != sql::kInitialRoleOid &&
      session.get_transaction().get_catalog()->find_sequence(oid) != nullptr) {
    Authorizer(session).check_privilege(oid, privileges);
  }
}

}  // namespace

void restrict_privileged_functions(sql::FunctionRegistry& functions) {
  for (const std::string_view name : kSuperuserFunctions) {
    functions.add_precondition(name, [name](const FunctionCall& call) {
      Authorizer(call.session).check_superuser(fmt::format("execute function {}", name));
    });
  }
  for (const std::string_view name : kReplicationFunctions) {
    functions.add_precondition(name, [](const FunctionCall& call) {
      Authorizer(call.session).check_replication("use replication slots");
    });
  }
  const auto restrict_sequence_function = [&](std::string_view name, sql::Privileges privileges) {
    functions.add_precondition(name, [=](const FunctionCall& call) {
      check_sequence_access(call.session, static_cast<Oid>(call[0].get_integer()), privileges);
    });
  };
  restrict_sequence_function("nextval", kUsage | kUpdate);
  restrict_sequence_function("currval", kUsage | kSelect);
  restrict_sequence_function("setval", kUpdate);
  functions.add_precondition("lastval", [](const FunctionCall& call) {
    check_sequence_access(call.session, call.session.get_sequence_values().last_advanced_oid,
                          kUsage | kSelect);
  });
}

}  // namespace walshift::server
