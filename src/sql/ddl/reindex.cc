#include "sql/ddl/concurrent_index.h"
#include "sql/ddl/statements.h"
#include "sql/parser/options.h"

namespace walshift::sql::ddl {
namespace {

struct Options {
  bool is_concurrent = false;
  bool is_verbose = false;
};

Options read_reindex_options(const Node& statement) {
  Options options;
  for (const Node& option : statement["params"]) {
    const std::string& name = option["defname"].get_string();
    if (name == "concurrently") {
      options.is_concurrent = read_boolean_option(name, option["arg"]);
    } else if (name == "verbose") {
      options.is_verbose = read_boolean_option(name, option["arg"]);
    } else if (name == "tablespace") {
      throw_unsupported("TABLESPACE");
    } else {
      throw Error(sql_state::kSyntaxError, "unrecognized REINDEX option \"{}\"", name);
    }
  }
  return options;
}

// Writers and foreign key checks lock the keys of the old storage. A concurrent rebuild first adds
// an index.
LockMode get_lock_mode(const Options& options) {
  return options.is_concurrent ? LockMode::kShareRowExclusive : LockMode::kExclusive;
}

// Commits, and returns the locked table in the next transaction, or null if it was dropped.
const catalog::Table* restart_and_lock_table(Oid table_oid, const Options& options,
                                             Context& context) {
  context.get_transaction().commit_and_restart();
  context.get_transaction().begin_statement();
  context.lock_character_rules();
  context.lock_relation(table_oid, get_lock_mode(options),
                        choose_wait_policy(options.is_concurrent));
  return context.get_catalog().find_table(table_oid);
}

void rebuild_index(catalog::Table table, Oid index_oid, const Options& options, Context& context) {
  catalog::Index* index = &*std::ranges::find(table.indexes, index_oid, &catalog::Index::oid);
  const std::string name = index->name;
  if (options.is_concurrent) {
    catalog::Index copy = *index;
    copy.oid = context.allocate_oid();
    copy.name = generate_name(name, "", "ccnew", [&](const std::string& candidate) {
      context.lock_name(table.schema_oid, candidate, LockMode::kAccessExclusive);
      return !context.get_catalog().find_relation(table.schema_oid, candidate);
    });
    copy.constraint_oid = copy.inherited_oid = kInvalidOid;
    copy.is_valid = false;
    copy.rebuilt_oid = index_oid;
    index = &table.indexes.emplace_back(std::move(copy));
  } else {
    index->is_valid = true;
    index->rebuilt_oid = kInvalidOid;
  }
  index->reset_storage(context.allocate_oid());
  index->has_verified_keys = true;
  context.put_object(table);
  if (options.is_concurrent) {
    build_index_concurrently(table.oid, index->oid, context);
  } else {
    context.get_transaction().begin_statement();
    build_index(table, *index, "REINDEX", context);
  }
  if (options.is_verbose) {
    context.get_session().send_notice(
        NoticeSeverity::kNotice,
        Error(sql_state::kSuccessfulCompletion, "index \"{}\" was reindexed", name));
  }
}

// Rebuilds one index of the locked `table`, or with kInvalidOid all. A primary key is the table's
// own storage, which has nothing to rebuild.
void rebuild_indexes(const catalog::Table& table, Oid index_oid, const Options& options,
                     Context& context) {
  context.check_table_not_in_use(table, "REINDEX");
  bool is_locked = true;
  for (const catalog::Index& index : table.indexes) {
    if (index.replaced_oid != kInvalidOid || (index_oid != kInvalidOid && index.oid != index_oid)) {
      continue;
    }
    if (options.is_concurrent && !index.is_valid &&
        (index_oid == kInvalidOid || index.rebuilt_oid != kInvalidOid)) {
      context.get_session().send_notice(
          NoticeSeverity::kWarning, Error(sql_state::kObjectNotInPrerequisiteState,
                                          "skipping reindex of invalid index \"{}\"", index.name)
                                        .with_hint("Use DROP INDEX or REINDEX INDEX."));
      continue;
    }
    const catalog::Table* current = std::exchange(is_locked, !options.is_concurrent)
                                        ? context.get_catalog().find_table(table.oid)
                                        : restart_and_lock_table(table.oid, options, context);
    if (current != nullptr && current->find_index(index.oid) != nullptr) {
      rebuild_index(*current, index.oid, options, context);
    }
  }
}

// Rebuilds the partitions of a partitioned index, or with kInvalidOid of all indexes of the table,
// each in its own transaction.
void rebuild_partitions(Oid table_oid, Oid index_oid, const Options& options, Context& context) {
  for (const catalog::TablePtr& partition : context.get_catalog().list_partitions(table_oid)) {
    const catalog::Index* index =
        index_oid != kInvalidOid ? partition->find_inherited_index(index_oid) : nullptr;
    if (index_oid != kInvalidOid && index == nullptr) {
      continue;
    }
    const Oid inherited_oid = index != nullptr ? index->oid : kInvalidOid;
    if (partition->is_partitioned()) {
      rebuild_partitions(partition->oid, inherited_oid, options, context);
    } else if (const catalog::Table* table =
                   restart_and_lock_table(partition->oid, options, context)) {
      rebuild_indexes(*table, inherited_oid, options, context);
    }
  }
}

// Rebuilds the tables of a schema, or with kInvalidOid of all, each in its own transaction.
void rebuild_schema(Oid schema_oid, const Options& options, Context& context) {
  context.get_authorizer().check_privilege(schema_oid != kInvalidOid ? schema_oid : kDatabaseOid,
                                           privilege::kOwnership);
  std::vector<Oid> table_oids;
  for (const auto& [oid, table] : context.get_catalog().list_tables()) {
    if ((schema_oid == kInvalidOid || table->schema_oid == schema_oid) && !table->indexes.empty() &&
        table->has_rows()) {
      table_oids.push_back(oid);
    }
  }
  for (const Oid oid : table_oids) {
    if (const catalog::Table* table = restart_and_lock_table(oid, options, context)) {
      rebuild_indexes(*table, kInvalidOid, options, context);
    }
  }
}

}  // namespace

std::string execute_reindex(const Node& statement, Context& context) {
  const Options options = read_reindex_options(statement);
  const std::string& kind = statement["kind"].get_string();
  const std::string& name = statement["name"].get_string();
  if (options.is_concurrent) {
    check_outside_transaction_block("REINDEX CONCURRENTLY", context);
    context.require_cluster_version_4("REINDEX CONCURRENTLY");
  }
  if (statement["relation"]) {
    const bool is_index = kind == "REINDEX_OBJECT_INDEX";
    const catalog::Relation relation = context.open_relation(
        read_range_variable(statement["relation"]),
        is_index ? RelationKind::kIndex : RelationKind::kTable, get_lock_mode(options), false,
        privilege::kOwnership, choose_wait_policy(options.is_concurrent));
    const Oid index_oid = is_index ? relation.index->oid : kInvalidOid;
    if (relation.table->is_partitioned()) {
      check_outside_transaction_block("REINDEX of a partitioned table or index", context);
      rebuild_partitions(relation.table->oid, index_oid, options, context);
    } else {
      rebuild_indexes(*relation.table, index_oid, options, context);
    }
  } else if (kind == "REINDEX_OBJECT_SCHEMA") {
    check_outside_transaction_block("REINDEX SCHEMA", context);
    rebuild_schema(context.open_schema(name).oid, options, context);
  } else if (kind == "REINDEX_OBJECT_DATABASE") {
    check_outside_transaction_block("REINDEX DATABASE", context);
    if (!name.empty() && name != context.get_session().get_database_name()) {
      throw Error(sql_state::kFeatureNotSupported, "can only reindex the currently open database");
    }
    rebuild_schema(kInvalidOid, options, context);
  } else {
    throw_unsupported("REINDEX SYSTEM");
  }
  return "REINDEX";
}

}  // namespace walshift::sql::ddl
