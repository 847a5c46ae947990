#include "server/system/statement_views.h"

#include <cmath>

#include "server/session/session.h"
#include "server/session/time_accounting.h"
#include "sql/functions/registry.h"
#include "sql/system/relation_builder.h"

namespace walshift::server {
namespace {

using sql::system::make_nullable;
using sql::system::RowBuilder;
using types::Value;

// Those of version 1.12. A column is 0 if it is with PostgreSQL's defaults or counts work that
// Walshift never does, and NULL if Walshift does not measure it.
constexpr std::string_view kColumns =
    "userid:oid dbid:oid toplevel:bool=t queryid:int8 query:text plans:int8=0 "
    "total_plan_time:float8=0 min_plan_time:float8=0 max_plan_time:float8=0 "
    "mean_plan_time:float8=0 stddev_plan_time:float8=0 calls:int8 total_exec_time:float8 "
    "min_exec_time:float8 max_exec_time:float8 mean_exec_time:float8 stddev_exec_time:float8 "
    "rows:int8 shared_blks_hit:int8 shared_blks_read:int8 shared_blks_dirtied:int8 "
    "shared_blks_written:int8 local_blks_hit:int8=0 local_blks_read:int8=0 "
    "local_blks_dirtied:int8=0 local_blks_written:int8=0 temp_blks_read:int8 "
    "temp_blks_written:int8 shared_blk_read_time:float8=0 shared_blk_write_time:float8=0 "
    "local_blk_read_time:float8=0 local_blk_write_time:float8=0 temp_blk_read_time:float8=0 "
    "temp_blk_write_time:float8=0 wal_records:int8 wal_fpi:int8=0 wal_bytes:numeric "
    "wal_buffers_full:int8=0 jit_functions:int8=0 jit_generation_time:float8=0 "
    "jit_inlining_count:int8=0 jit_inlining_time:float8=0 jit_optimization_count:int8=0 "
    "jit_optimization_time:float8=0 jit_emission_count:int8=0 jit_emission_time:float8=0 "
    "jit_deform_count:int8=0 jit_deform_time:float8=0 parallel_workers_to_launch:int8 "
    "parallel_workers_launched:int8 stats_since:timestamptz minmax_stats_since:timestamptz";

StatementStatistics& get_statistics(sql::SessionContext& session) {
  return get_session(session).get_server().accounting.statements;
}

Value make_milliseconds(auto microseconds) {
  return Value::from_float(static_cast<double>(microseconds) / 1000);
}

void add_statement_rows(const catalog::Catalog&, RowBuilder& rows) {
  const bool shows_text = rows.get_arguments().empty() || rows.get_arguments()[0].get_bool();
  for (const auto& [key, entry] : get_statistics(rows.get_session()).list_entries()) {
    runtime::yield_if_due();
    const StatementStatistics::Counters& counters = entry.counters;
    const bool is_visible = sql::Authorizer(rows.get_session()).has_privileges_of(key.first);
    const auto call_count = static_cast<double>(counters.call_count);
    const double mean = counters.total_time / call_count;
    const double variance = std::max(0.0, counters.squared_time_sum / call_count - mean * mean);
    rows.add_row(
        {{"userid", key.first},
         {"dbid", sql::kDatabaseOid},
         {"queryid", make_nullable(is_visible, key.second)},
         {"query", make_nullable(shows_text, is_visible ? std::string_view(*entry.text)
                                                        : "<insufficient privilege>")},
         {"calls", counters.call_count},
         {"total_exec_time", make_milliseconds(counters.total_time)},
         {"min_exec_time", make_milliseconds(std::min(counters.min_time, counters.max_time))},
         {"max_exec_time", make_milliseconds(counters.max_time)},
         {"mean_exec_time", make_milliseconds(mean)},
         {"stddev_exec_time", make_milliseconds(std::sqrt(variance))},
         {"rows", counters.row_count},
         {"stats_since", entry.start_time},
         {"minmax_stats_since", entry.extremes_start_time}});
  }
}

void add_summary_row(const catalog::Catalog&, RowBuilder& rows) {
  const StatementStatistics::Summary summary = get_statistics(rows.get_session()).get_summary();
  rows.add_row({{"dealloc", summary.eviction_count}, {"stats_reset", summary.reset_time}});
}

Value reset_statements(const sql::FunctionCall& call) {
  if (const int64_t database_oid = call[1].get_integer();
      database_oid != 0 && database_oid != sql::kDatabaseOid) {
    return Value::from_integer(get_wall_time());
  }
  return Value::from_integer(
      get_statistics(call.session)
          .reset_entries({static_cast<Oid>(call[0].get_integer()), call[2].get_integer()},
                         call[3].get_bool()));
}

}  // namespace

void register_statement_views(sql::Engine& engine) {
  const sql::system::RelationDefinition statements{"pg_stat_statements", kInvalidOid, kColumns,
                                                   add_statement_rows};
  sql::system::add_relations(engine.get_virtual_tables(), "pg_catalog",
                             {statements,
                              {"pg_stat_statements_info", kInvalidOid,
                               "dealloc:int8 stats_reset:timestamptz", add_summary_row}});
  sql::system::add_table_function(engine.get_functions(), statements, {{types::kBool, "showtext"}});
  const Value zero = Value::from_integer(0);
  engine.get_functions().add_scalar("pg_stat_statements_reset",
                                    {{types::kOid, "userid", zero},
                                     {types::kOid, "dbid", zero},
                                     {types::kInt8, "queryid", zero},
                                     {types::kBool, "minmax_only", Value::from_bool(false)}},
                                    types::kTimestamptz, reset_statements,
                                    sql::Volatility::kVolatile);
}

}  // namespace walshift::server
