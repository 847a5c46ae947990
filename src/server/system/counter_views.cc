// The views of common/activity_counters.h. A column is 0 if it counts work that Walshift never
// does, such as a vacuum, and NULL if Walshift does not measure it.
#include "common/activity_counters.h"
#include "common/arithmetic.h"
#include "node/node.h"
#include "server/session/session.h"
#include "server/system/administration.h"
#include "sql/system/relation_builder.h"
#include "transaction/apply/statistics_registry.h"

namespace walshift::server {
namespace {

using catalog::Catalog;
using sql::system::RowBuilder;
using enum TableActivity;

void add_database_row(const Catalog&, RowBuilder& rows) {
  ActivityTotals totals = compute_activity_totals();
  const auto sum_tables = [&](TableActivity kind) {
    uint64_t sum = 0;
    for (auto& [oid, counts] : totals.tables) {
      sum += counts[kind];
    }
    return sum;
  };
  auto& counts = totals.database;
  rows.add_row(
      {{"datid", sql::kDatabaseOid},
       {"datname", rows.get_session().get_database_name()},
       {"numbackends", get_session(rows.get_session()).get_server().sessions.get_session_count()},
       {"xact_commit", counts[Activity::kCommits]},
       {"xact_rollback", counts[Activity::kRollbacks]},
       {"blks_read", counts[Activity::kBlockReads]},
       {"blks_hit", counts[Activity::kBlockHits]},
       {"tup_returned", sum_tables(kSequentialRows) + sum_tables(kIndexRows)},
       {"tup_fetched", sum_tables(kIndexRows)},
       {"tup_inserted", sum_tables(kInsertedRows)},
       {"tup_updated", sum_tables(kUpdatedRows)},
       {"tup_deleted", sum_tables(kDeletedRows)},
       {"temp_files", counts[Activity::kTemporaryFiles]},
       {"temp_bytes", counts[Activity::kTemporaryBytes]},
       {"deadlocks", counts[Activity::kDeadlocks]},
       {"active_time", types::Value::from_float(
                           static_cast<double>(counts[Activity::kActiveMicroseconds]) / 1000)},
       {"sessions", counts[Activity::kSessions]},
       {"stats_reset", get_server_start_time()}});
}

void add_checkpoint_row(const Catalog&, RowBuilder& rows) {
  auto counts = compute_activity_totals().database;
  const uint64_t timed_count = counts[Activity::kTimedCheckpoints];
  const uint64_t milliseconds = counts[Activity::kCheckpointMicroseconds] / 1000;
  rows.add_row(
      {{"checkpoints_timed", timed_count},
       {"checkpoints_req", subtract_saturating(counts[Activity::kCheckpoints], timed_count)},
       {"checkpoint_write_time", types::Value::from_float(static_cast<double>(milliseconds))},
       {"stats_reset", get_server_start_time()}});
}

// Adds a row that names each table, and calls `complete_row` for it.
void add_table_rows(const Catalog& catalog, RowBuilder& rows, const auto& complete_row) {
  for (const auto& [oid, table] : rows.list_tables()) {
    if (!table->is_view()) {
      rows.add_row({{"relid", oid},
                    {"schemaname", catalog.find_schema(table->schema_oid)->name},
                    {"relname", table->name}});
      complete_row(*table);
    }
  }
}

void add_table_activity_rows(const Catalog& catalog, RowBuilder& rows) {
  ActivityTotals totals = compute_activity_totals();
  const auto& registry = get_session(rows.get_session()).get_node().get_database().get_statistics();
  auto change_counts = registry.get_change_counts();
  add_table_rows(catalog, rows, [&](const catalog::Table& table) {
    const catalog::StatisticsPtr statistics = registry.find_statistics(table.storage_id);
    rows.update_last_row(
        {{"n_live_tup", statistics ? sql::system::Cell(statistics->row_count) : types::Value()},
         {"n_mod_since_analyze", change_counts[table.storage_id]}});
    auto& counts = totals.tables[table.oid];
    rows.update_last_row({{"seq_scan", counts[kSequentialScans]},
                          {"seq_tup_read", counts[kSequentialRows]},
                          {"idx_scan", counts[kIndexScans]},
                          {"idx_tup_fetch", counts[kIndexRows]},
                          {"n_tup_ins", counts[kInsertedRows]},
                          {"n_tup_upd", counts[kUpdatedRows]},
                          {"n_tup_del", counts[kDeletedRows]}});
  });
}

void add_table_io_rows(const Catalog& catalog, RowBuilder& rows) {
  add_table_rows(catalog, rows, [](const catalog::Table&) {});
}

}  // namespace

void register_counter_views(sql::VirtualTableRegistry& tables, sql::FunctionRegistry& functions) {
  constexpr std::string_view kTableColumns =
      "relid:oid schemaname:name relname:name seq_scan:int8 seq_tup_read:int8 idx_scan:int8 "
      "idx_tup_fetch:int8 n_tup_ins:int8 n_tup_upd:int8 n_tup_del:int8 n_tup_hot_upd:int8=0 "
      "n_live_tup:int8 n_dead_tup:int8=0 n_mod_since_analyze:int8 last_vacuum:timestamptz "
      "last_autovacuum:timestamptz last_analyze:timestamptz last_autoanalyze:timestamptz "
      "vacuum_count:int8=0 autovacuum_count:int8=0 analyze_count:int8 autoanalyze_count:int8";
  // All tables share the row store's files and cache.
  constexpr std::string_view kTableIoColumns =
      "*relid:oid ^schemaname:name *relname:name heap_blks_read:int8 heap_blks_hit:int8 "
      "idx_blks_read:int8 idx_blks_hit:int8 toast_blks_read:int8 toast_blks_hit:int8 "
      "tidx_blks_read:int8 tidx_blks_hit:int8";
  sql::system::add_relations(
      tables, "pg_catalog",
      {{"pg_stat_database", kInvalidOid,
        "datid:oid datname:name numbackends:int4 xact_commit:int8 xact_rollback:int8 "
        "blks_read:int8 blks_hit:int8 tup_returned:int8 tup_fetched:int8 tup_inserted:int8 "
        "tup_updated:int8 tup_deleted:int8 conflicts:int8=0 temp_files:int8 temp_bytes:int8 "
        "deadlocks:int8 blk_read_time:float8=0 blk_write_time:float8=0 active_time:float8 "
        "sessions:int8 stats_reset:timestamptz",
        add_database_row},
       // Replay never cancels a query.
       {"pg_stat_database_conflicts", kInvalidOid,
        "datid:oid datname:name confl_tablespace:int8=0 confl_lock:int8=0 confl_snapshot:int8=0 "
        "confl_bufferpin:int8=0 confl_deadlock:int8=0",
        [](const Catalog&, RowBuilder& rows) {
          rows.add_row(
              {{"datid", sql::kDatabaseOid}, {"datname", rows.get_session().get_database_name()}});
        }},
       // Debian's postgres_exporter reads the columns that PostgreSQL 17 removed.
       {"pg_stat_bgwriter", kInvalidOid,
        "checkpoints_timed:int8 checkpoints_req:int8 checkpoint_write_time:float8 "
        "checkpoint_sync_time:float8=0 buffers_checkpoint:int8=0 buffers_clean:int8=0 "
        "maxwritten_clean:int8=0 buffers_backend:int8=0 buffers_backend_fsync:int8=0 "
        "buffers_alloc:int8=0 stats_reset:timestamptz",
        add_checkpoint_row},
       {"pg_stat_all_tables", kInvalidOid, kTableColumns, add_table_activity_rows},
       {"pg_stat_user_tables", kInvalidOid, kTableColumns, add_table_activity_rows},
       {"pg_statio_all_tables", kInvalidOid, kTableIoColumns, add_table_io_rows},
       {"pg_statio_user_tables", kInvalidOid, kTableIoColumns, add_table_io_rows}});
  // COPY reports its progress only in pg_stat_progress_copy.
  std::string progress_columns = "pid:int4 datid:oid relid:oid";
  for (int number = 1; number <= 20; ++number) {
    progress_columns += fmt::format(" param{}:int8", number);
  }
  sql::system::add_table_function(
      functions, {"pg_stat_get_progress_info", kInvalidOid, progress_columns}, {types::kText});
}

}  // namespace walshift::server
