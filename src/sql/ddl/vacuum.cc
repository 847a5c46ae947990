#include "sql/ddl/vacuum.h"

#include <set>

#include "sql/parser/options.h"
#include "sql/parser/unread_fields.h"
#include "sql/planner/conditions.h"
#include "sql/statistics/table_analysis.h"
#include "transaction/apply/statistics_registry.h"
#include "transaction/database.h"

namespace walshift::sql::ddl {
namespace {

// Also checks the other options.
bool requests_analysis(const Node& statement) {
  static const std::set<std::string_view> kIgnoredOptions = {"buffer_usage_limit",
                                                             "disable_page_skipping",
                                                             "freeze",
                                                             "full",
                                                             "index_cleanup",
                                                             "only_database_stats",
                                                             "parallel",
                                                             "process_main",
                                                             "process_toast",
                                                             "skip_database_stats",
                                                             "skip_locked",
                                                             "truncate",
                                                             "verbose"};
  bool is_requested = !statement["is_vacuumcmd"];
  mark_fields_read(statement["options"]);
  for (const Node& option : statement["options"]) {
    if (const std::string& name = option["defname"].get_string(); name == "analyze") {
      is_requested = read_boolean_option(name, option["arg"]);
    } else if (!kIgnoredOptions.contains(name)) {
      throw Error(sql_state::kSyntaxError, "unrecognized VACUUM or ANALYZE option \"{}\"", name);
    }
  }
  return is_requested;
}

std::vector<Oid> list_target_oids(const Node& statement, Context& context) {
  std::vector<Oid> oids;
  for (const Node& relation : statement["rels"]) {
    const catalog::Relation match =
        context.open_relation(read_range_variable(relation["relation"]), kAnyRelationKind,
                              LockMode::kAccessShare, false, privilege::kNone);
    if (match.is_table()) {
      resolve_columns(*match.table, relation["va_cols"].get_strings());
      for (const catalog::TablePtr& table :
           context.get_catalog().list_tree_tables(match.table->oid)) {
        if (relation["relation"]["inh"] || table->oid == match.table->oid) {
          oids.push_back(table->oid);
        }
      }
    }
  }
  if (statement["rels"].empty()) {
    for (const auto& entry : context.get_catalog().list_tables()) {
      oids.push_back(entry.first);
    }
  }
  // The analysis of a partitioned table uses the row counts of its partitions.
  move_matches_first(oids, [&](Oid oid) {
    const catalog::Table* table = context.get_catalog().find_table(oid);
    return table == nullptr || !table->is_partitioned();
  });
  return oids;
}

void update_statistics(Oid table_oid, std::map<catalog::StorageId, uint64_t>& change_counts,
                       Context& context) {
  transaction::Transaction& transaction = context.get_transaction();
  const transaction::StatementView view = transaction.get_visibility().prepare_read();
  const catalog::Table* table = context.get_catalog().find_table(table_oid);
  if (table == nullptr || table->is_temporary() || table->is_view()) {
    return;
  }
  if (!context.get_authorizer().has_privilege(table_oid, privilege::kOwnership)) {
    context.get_session().send_notice(
        NoticeSeverity::kWarning,
        Error(sql_state::kWarning, "permission denied to analyze \"{}\", skipping it",
              table->name));
    return;
  }
  catalog::TableStatistics statistics = analyze_table(*table, transaction);
  statistics.change_count = std::exchange(change_counts[table->storage_id], 0);
  statistics.is_provisional =
      view.write_count > 0 && view.snapshot->catalog->find_storage_owner(table->storage_id);
  transaction.get_database().publish_statistics(transaction.get_options().term, statistics);
}

}  // namespace

std::string execute_vacuum(const Node& statement, Context& context) {
  const bool analyzes = requests_analysis(statement);
  const std::vector<Oid> table_oids = list_target_oids(statement, context);
  const transaction::Transaction& transaction = context.get_transaction();
  if (analyzes && transaction.get_options().term != 0 &&
      transaction.get_database().get_cluster_version() >= kFormatVersion4) {
    auto change_counts = transaction.get_database().get_statistics().get_change_counts();
    for (const Oid oid : table_oids) {
      update_statistics(oid, change_counts, context);
    }
  }
  return statement["is_vacuumcmd"] ? "VACUUM" : "ANALYZE";
}

}  // namespace walshift::sql::ddl
