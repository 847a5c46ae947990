#include "server/subscription/views.h"

#include "server/session/session.h"
#include "server/subscription/service.h"
#include "server/subscription/store.h"
#include "sql/system/relation_builder.h"

namespace walshift::server {
namespace {

using catalog::Catalog;
using sql::system::make_nullable;
using sql::system::RowBuilder;

// The source of one subscription's rows.
struct Entry {
  const Catalog& catalog;
  SubscriptionStore& store;
  const Subscription& subscription;
  SubscriptionStatus status;
  Lsn applied_lsn;
  bool is_superuser;  // Of the reading session.

  // Omits the tables that have been dropped.
  std::map<Oid, SubscribedTable> list_tables() const {
    std::map<Oid, SubscribedTable> tables = store.list_tables(subscription.oid);
    std::erase_if(tables, [&](const auto& table) { return !catalog.find_relation(table.first); });
    return tables;
  }
};

template <void (*kAddRows)(const Entry&, RowBuilder&)>
void visit_subscriptions(const Catalog& catalog, RowBuilder& rows) {
  Session& session = get_session(rows.get_session());
  SubscriptionStore store(session.get_node(), session.get_transaction());
  for (const Subscription& subscription : store.list_subscriptions()) {
    kAddRows({catalog, store, subscription,
              session.get_server().subscriptions.get_status(subscription.oid),
              store.read_progress(subscription.oid).lsn, sql::Authorizer(session).is_superuser()},
             rows);
  }
}

void add_definition_row(const Entry& entry, RowBuilder& rows) {
  const Subscription& subscription = entry.subscription;
  const std::string_view streaming = subscription.get_option("streaming", "parallel");
  const bool has_owner = sql::find_role(entry.catalog, subscription.owner_oid) != nullptr;
  rows.add_row(
      {{"oid", subscription.oid},
       {"subdbid", sql::kDatabaseOid},
       {"subskiplsn", subscription.skip_lsn >= entry.applied_lsn ? subscription.skip_lsn : 0},
       {"subname", subscription.name},
       {"subowner", has_owner ? subscription.owner_oid : sql::kInitialRoleOid},
       {"subenabled", subscription.is_enabled},
       {"subbinary", subscription.is_option_on("binary")},
       {"substream", streaming == "parallel" ? 'p'
                     : streaming == "on"     ? 't'
                                             : 'f'},
       {"subdisableonerr", subscription.is_option_on("disable_on_error")},
       {"subpasswordrequired", subscription.get_option("password_required", "on") == "on"},
       {"subfailover", subscription.is_option_on("failover")},
       {"subconninfo", make_nullable(entry.is_superuser, subscription.connection_string)},
       {"subslotname", make_nullable(!subscription.slot_name.empty(), subscription.slot_name)},
       {"subsynccommit", subscription.get_option("synchronous_commit")},
       {"subpublications", subscription.publications},
       {"suborigin", subscription.get_option("origin", "any")}});
}

void add_table_rows(const Entry& entry, RowBuilder& rows) {
  for (const auto& [oid, table] : entry.list_tables()) {
    const char state = table.needs_copy ? (entry.status.copied_row_counts.contains(oid) ? 'd' : 'i')
                                        : (entry.applied_lsn < table.copy_lsn ? 's' : 'r');
    rows.add_row({{"srsubid", entry.subscription.oid},
                  {"srrelid", oid},
                  {"srsubstate", state},
                  {"srsublsn", make_nullable(table.copy_lsn != kInvalidLsn, table.copy_lsn)}});
  }
}

void add_subscription_row(const Entry& entry, RowBuilder& rows,
                          std::initializer_list<RowBuilder::Assignment> assignments) {
  rows.add_row({{"subid", entry.subscription.oid}, {"subname", entry.subscription.name}});
  rows.update_last_row(assignments);
}

void add_worker_rows(const Entry& entry, RowBuilder& rows) {
  const SubscriptionStatus& status = entry.status;
  // A worker is no session, so it has the process ID 0, and NULL while it is stopped.
  add_subscription_row(
      entry, rows,
      {{"worker_type", "apply"},
       {"pid", make_nullable(status.is_running, 0)},
       {"received_lsn", make_nullable(status.received_lsn != kInvalidLsn, status.received_lsn)},
       {"last_msg_send_time", make_nullable(status.send_time != 0, status.send_time)},
       {"last_msg_receipt_time", make_nullable(status.receipt_time != 0, status.receipt_time)},
       {"latest_end_lsn", make_nullable(entry.applied_lsn != kInvalidLsn, entry.applied_lsn)},
       {"latest_end_time", make_nullable(status.commit_time != 0, status.commit_time)}});
  for (const auto& [oid, row_count] : status.copied_row_counts) {
    add_subscription_row(entry, rows,
                         {{"worker_type", "table synchronization"}, {"pid", 0}, {"relid", oid}});
  }
}

void add_counter_row(const Entry& entry, RowBuilder& rows) {
  add_subscription_row(entry, rows,
                       {{"apply_error_count", entry.status.apply_error_count},
                        {"sync_error_count", entry.status.copy_error_count},
                        {"confl_delete_missing", entry.status.missing_delete_count}});
}

void add_summary_row(const Entry& entry, RowBuilder& rows) {
  const SubscriptionStatus& status = entry.status;
  const std::map<Oid, SubscribedTable> tables = entry.list_tables();
  uint64_t copying_row_count = 0;
  for (const auto& [oid, row_count] : status.copied_row_counts) {
    copying_row_count += row_count;
  }
  const std::string& error =
      status.failure ? status.failure->message : entry.subscription.disabling_error;
  const bool has_failed_transaction = !error.empty() && status.failed_commit_lsn != kInvalidLsn &&
                                      status.failed_commit_lsn >= entry.applied_lsn;
  add_subscription_row(
      entry, rows,
      {{"table_count", tables.size()},
       {"copied_table_count",
        std::ranges::count_if(tables, [](const auto& table) { return !table.second.needs_copy; })},
       {"copying_row_count", copying_row_count},
       {"applied_lsn", entry.applied_lsn},
       {"failed_lsn", make_nullable(has_failed_transaction, status.failed_commit_lsn)},
       {"error",
        make_nullable(!error.empty(), entry.is_superuser ? error : "<insufficient privilege>")}});
}

}  // namespace

void register_subscription_views(sql::VirtualTableRegistry& tables) {
  sql::system::add_relations(
      tables, "pg_catalog",
      {
          {"pg_subscription", 6100,
           "oid:oid subdbid:oid subskiplsn:pg_lsn subname:name subowner:oid subenabled:bool "
           "subbinary:bool substream:char subtwophasestate:char=d subdisableonerr:bool "
           "subpasswordrequired:bool subrunasowner:bool=f subfailover:bool subconninfo:text "
           "subslotname:name subsynccommit:text subpublications:_text suborigin:text",
           visit_subscriptions<add_definition_row>},
          {"pg_subscription_rel", 6102, "srsubid:oid srrelid:oid srsubstate:char srsublsn:pg_lsn",
           visit_subscriptions<add_table_rows>},
          {"pg_stat_subscription", kInvalidOid,
           "subid:oid subname:name worker_type:text pid:int4 leader_pid:int4 relid:oid "
           "received_lsn:pg_lsn last_msg_send_time:timestamptz last_msg_receipt_time:timestamptz "
           "latest_end_lsn:pg_lsn latest_end_time:timestamptz",
           visit_subscriptions<add_worker_rows>},
          {"pg_stat_subscription_stats", kInvalidOid,
           "subid:oid subname:name apply_error_count:int8 sync_error_count:int8 "
           "confl_delete_missing:int8 stats_reset:timestamptz",
           visit_subscriptions<add_counter_row>},
          {"walshift_subscriptions", kInvalidOid,
           "subid:oid subname:name table_count:int8 copied_table_count:int8 copying_row_count:int8 "
           "applied_lsn:pg_lsn failed_lsn:pg_lsn error:text",
           visit_subscriptions<add_summary_row>},
      });
}

}  // namespace walshift::server
