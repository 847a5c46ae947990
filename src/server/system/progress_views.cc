#include "server/system/progress_views.h"

#include "server/session/session.h"
#include "sql/access/privileges.h"
#include "sql/system/relation_builder.h"
#include "transaction/database.h"
#include "transaction/primary_state.h"

namespace walshift::server {
namespace {

void add_index_build_rows(const catalog::Catalog&, sql::system::RowBuilder& rows) {
  // Indexed by BuildPhase.
  constexpr std::string_view kPhaseNames[] = {"initializing",
                                              "building index: scanning table",
                                              "building index: sorting live tuples",
                                              "building index: loading tuples in tree",
                                              "waiting for writers before validation",
                                              "index validation: scanning index",
                                              "waiting for old snapshots"};
  sql::SessionContext& session = rows.get_session();
  const transaction::Transaction& transaction = session.get_transaction();
  const auto state = transaction.get_database().find_primary_state(transaction.get_options().term);
  if (state == nullptr) {
    return;
  }
  const sql::Authorizer authorizer(session);
  state->get_build_registry().visit_builds([&](const transaction::BuildProgress& build) {
    const auto& identity = build.identity;
    rows.add_row(
        {{"pid", sql::system::make_nullable(identity.process_id != 0, identity.process_id)},
         {"datid", sql::kDatabaseOid},
         {"datname", session.get_database_name()}});
    if (!authorizer.has_privileges_of(identity.role_oid)) {
      return;
    }
    rows.update_last_row({{"relid", identity.table_oid},
                          {"index_relid", identity.index_oid},
                          {"command", identity.command},
                          {"phase", kPhaseNames[static_cast<size_t>(build.phase.load())]},
                          {"tuples_total", build.total_count.load()},
                          {"tuples_done", build.done_count.load()}});
  });
}

}  // namespace

void register_progress_views(sql::VirtualTableRegistry& tables) {
  sql::system::add_relations(
      tables, "pg_catalog",
      {{"pg_stat_progress_create_index", kInvalidOid,
        "pid:int4 datid:oid datname:name relid:oid index_relid:oid command:text phase:text "
        "lockers_total:int8=0 lockers_done:int8=0 current_locker_pid:int8=0 blocks_total:int8=0 "
        "blocks_done:int8=0 tuples_total:int8 tuples_done:int8 partitions_total:int8=0 "
        "partitions_done:int8=0",
        add_index_build_rows}});
}

}  // namespace walshift::server
