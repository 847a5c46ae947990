// pg_current_snapshot and the functions of its result, also under their older txid names.
#include "node/node.h"
#include "server/session/session.h"
#include "server/system/administration.h"
#include "sql/functions/registry.h"
#include "transaction/apply/xid_tracker.h"

namespace walshift::server {
namespace {

using sql::FunctionCall;
using types::kPgSnapshot;
using types::Value;
using types::XidSnapshot;

Value make_xid(Xid xid) { return Value::from_integer(static_cast<int64_t>(xid)); }

Value read_current_snapshot(const FunctionCall& call) {
  transaction::Transaction& transaction = call.session.get_transaction();
  const transaction::Database& database = transaction.get_database();
  const transaction::SnapshotPtr snapshot = transaction.get_visibility().prepare_read().snapshot;
  if (const FormatVersion version = database.get_wal().get_cluster_version_at(snapshot->lsn);
      version < kFormatVersion4) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "pg_current_snapshot() needs cluster version {}, but the snapshot has version {}",
                kFormatVersion4, version)
        .with_hint("Upgrade every member of the cluster.");
  }
  return Value::from_text(
      transaction::read_xid_snapshot(database.get_store(), *snapshot).format_text());
}

template <Xid XidSnapshot::* kBound>
Value get_bound(const FunctionCall& call) {
  return make_xid(XidSnapshot::parse_text(call[0].get_text()).*kBound);
}

sql::RowGenerator generate_active_xids(const FunctionCall& call) {
  std::vector<types::Row> rows;
  for (const Xid xid : XidSnapshot::parse_text(call[0].get_text()).active_xids) {
    rows.push_back({make_xid(xid)});
  }
  return sql::make_row_generator(std::move(rows));
}

Value is_visible(const FunctionCall& call) {
  return Value::from_bool(
      XidSnapshot::parse_text(call[1].get_text()).is_visible(call[0].get_integer()));
}

}  // namespace

void register_snapshot_functions(sql::FunctionRegistry& functions) {
  for (const Oid xid_type : {types::kXid8, types::kInt8}) {
    const std::string prefix = xid_type == types::kXid8 ? "pg_" : "txid_";
    functions.add_scalar(prefix + "current_snapshot", {}, kPgSnapshot, read_current_snapshot,
                         sql::Volatility::kStable);
    functions.add_scalar(prefix + "snapshot_xmin", {kPgSnapshot}, xid_type,
                         get_bound<&XidSnapshot::xmin>);
    functions.add_scalar(prefix + "snapshot_xmax", {kPgSnapshot}, xid_type,
                         get_bound<&XidSnapshot::xmax>);
    functions.add_scalar(prefix + "visible_in_snapshot", {xid_type, kPgSnapshot}, types::kBool,
                         is_visible);
    functions.add_function({.name = prefix + "snapshot_xip",
                            .parameters = {kPgSnapshot},
                            .result_type = xid_type,
                            .generate = generate_active_xids});
  }
}

}  // namespace walshift::server
