#include "server/subscription/published_tables.h"

#include <absl/strings/str_join.h>

#include "types/identifier.h"

namespace walshift::server {
namespace {

// Before version 18, attnames can include generated columns, which the stream omits.
constexpr std::string_view kStoredColumnNames =
    "ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND attname = ANY (attnames) "
    "AND attgenerated = '' ORDER BY attnum)";

std::string join_quoted(std::span<const std::string> texts,
                        std::string (*quote)(std::string_view)) {
  return absl::StrJoin(
      texts, ",", [&](std::string* output, const std::string& text) { *output += quote(text); });
}

std::vector<std::string> parse_names(std::string_view text) {
  const types::Value array = types::parse_text(text, types::get_array_type(types::kText));
  std::vector<std::string> names;
  for (const types::Value& element : array.get_array().elements) {
    names.emplace_back(element.get_text());
  }
  return names;
}

// The changes of such a partition arrive under the ancestor's name, and its copy includes them.
bool has_published_ancestor(Publisher& publisher, const TableName& partition,
                            const std::map<TableName, PublishedTable>& tables) {
  const std::string query = fmt::format(
      "SELECT nspname, relname FROM pg_partition_ancestors({0}) JOIN pg_class c ON c.oid = relid "
      "JOIN pg_namespace n ON n.oid = relnamespace WHERE relid <> {0}::regclass",
      types::quote_literal(partition.format_identifier()));
  return std::ranges::any_of(publisher.execute_query(query, 2),
                             [&](const auto& row) { return tables.contains({row[0], row[1]}); });
}

}  // namespace

std::string TableName::format_identifier() const {
  return types::quote_identifier(schema_name) + '.' + types::quote_identifier(name);
}

std::string format_identifiers(std::span<const std::string> names) {
  return join_quoted(names, types::quote_identifier);
}

void check_publications_exist(Publisher& publisher, std::span<const std::string> publications) {
  const Publisher::Rows rows = publisher.execute_query("SELECT pubname FROM pg_publication");
  for (const std::string& name : publications) {
    if (std::ranges::count(rows, std::vector{name}) == 0) {
      throw Error(sql_state::kUndefinedObject, "publication \"{}\" does not exist on the publisher",
                  name);
    }
  }
}

std::map<TableName, PublishedTable> list_published_tables(
    Publisher& publisher, std::span<const std::string> publications) {
  const std::string query = fmt::format(
      "SELECT schemaname, tablename, {}, coalesce(rowfilter, 'true'), relkind, relispartition "
      "FROM pg_publication_tables JOIN pg_namespace n ON nspname = schemaname "
      "JOIN pg_class c ON relnamespace = n.oid AND relname = tablename WHERE pubname IN ({})",
      publisher.get_major_version() < 18 ? kStoredColumnNames : "coalesce(attnames, '{}')",
      join_quoted(publications, types::quote_literal));
  std::map<TableName, PublishedTable> tables;
  std::vector<TableName> partitions;
  for (const std::vector<std::string>& row : publisher.execute_query(query, 6)) {
    const TableName name{row[0], row[1]};
    const PublishedTable entry{.column_names = parse_names(row[2]),
                               .is_partitioned = row[4] == "p"};
    PublishedTable& table = tables.try_emplace(name, entry).first->second;
    if (table.column_names != entry.column_names) {
      throw Error(sql_state::kFeatureNotSupported,
                  "cannot use different column lists for table \"{}.{}\" in different publications",
                  name.schema_name, name.name);
    }
    table.row_filters.push_back(row[3]);
    if (row[5] == "t" && publications.size() > 1) {
      partitions.push_back(name);
    }
  }
  for (const TableName& partition : partitions) {
    if (has_published_ancestor(publisher, partition, tables)) {
      tables.erase(partition);
    }
  }
  return tables;
}

bool lock_source_table(Publisher& publisher, const TableName& name, bool is_partitioned) {
  if (publisher.is_walshift()) {
    return true;  // Its snapshots include the catalog and the storage of that time.
  }
  // Unlike LOCK TABLE, the first query needs only the column privileges of the copy. In the second,
  // the catalog tables show the snapshot's state, and the functions the current one.
  const std::string query = fmt::format(
      "SELECT FROM {0} {1} LIMIT 0; "
      "WITH RECURSIVE old_tree (oid) AS ("
      "SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace "
      "WHERE nspname = {2} AND relname = {3} "
      "UNION SELECT inhrelid FROM pg_inherits JOIN old_tree ON inhparent = oid WHERE {4}) "
      "SELECT relname FROM old_tree JOIN pg_class USING (oid) "
      "WHERE nullif(relfilenode, 0) IS DISTINCT FROM pg_relation_filenode(oid) "
      "OR oid NOT IN (SELECT {5}::regclass UNION SELECT relid FROM pg_partition_tree({5}))",
      is_partitioned ? "" : "ONLY", name.format_identifier(),
      types::quote_literal(name.schema_name), types::quote_literal(name.name), is_partitioned,
      types::quote_literal(name.format_identifier()));
  return publisher.execute_query(query).empty();
}

const catalog::Table& require_target_table(const catalog::Catalog& catalog, const TableName& name) {
  const catalog::Relation relation = catalog.resolve_relation(name.schema_name, name.name, {});
  if (!relation) {
    throw Error(sql_state::kUndefinedTable,
                "logical replication target relation \"{}.{}\" does not exist", name.schema_name,
                name.name);
  }
  if (!relation.is_table() || relation.table->is_view()) {
    throw Error(sql_state::kWrongObjectType,
                "logical replication target relation \"{}.{}\" is not a table", name.schema_name,
                name.name);
  }
  return *relation.table;
}

}  // namespace walshift::server
