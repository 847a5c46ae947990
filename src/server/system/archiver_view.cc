#include "server/system/archiver_view.h"

#include "node/archiver.h"
#include "node/node.h"
#include "server/session/session.h"

namespace walshift::server {
namespace {

using types::Value;

sql::VirtualRows read_archiver(sql::SessionContext& context) {
  const node::ArchiveStatus status = get_session(context).get_node().get_archiver().get_status();
  types::Row row;
  for (const node::ArchiveEvents& events : {status.writes, status.failures}) {
    row.push_back(Value::from_integer(events.count));
    row.push_back(events.count == 0 ? Value() : Value::from_text(format_lsn(events.last_lsn)));
    row.push_back(events.count == 0 ? Value() : Value::from_integer(events.last_time));
  }
  row.push_back(Value::from_integer(status.start_time));
  return {std::move(row)};
}

}  // namespace

void register_archiver_view(sql::VirtualTableRegistry& tables) {
  using types::kInt8, types::kText, types::kTimestamptz;
  tables.add_table({.name = "pg_stat_archiver",
                    .columns = {{"archived_count", kInt8},
                                {"last_archived_wal", kText},
                                {"last_archived_time", kTimestamptz},
                                {"failed_count", kInt8},
                                {"last_failed_wal", kText},
                                {"last_failed_time", kTimestamptz},
                                {"stats_reset", kTimestamptz}},
                    .read_rows = read_archiver});
}

}  // namespace walshift::server
