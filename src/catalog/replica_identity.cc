#include <absl/algorithm/container.h>

#include <algorithm>

#include "catalog/catalog.h"
#include "catalog/column_map.h"

namespace walshift::catalog {
namespace {

bool has_replica_identity(const Table& table) {
  return table.replica_identity == ReplicaIdentity::kFull ||
         table.find_replica_identity_index() != nullptr;
}

// Returns the error detail if `publication` conflicts with the replica identity of `table`.
const char* find_identity_conflict(const Table& table, const Table& published_table,
                                   const Publication& publication) {
  const PublicationTable* listed_entry = publication.find_table(published_table.oid);
  PublicationTable entry = listed_entry != nullptr ? *listed_entry : PublicationTable();
  if (published_table.oid != table.oid && !entry.columns.empty()) {
    entry.columns = ColumnMap(published_table, table).map_columns(entry.columns);
  }
  for (const Column& column : table.columns) {
    if (entry.columns.empty() && column.is_generated() && !publication.has_generated_columns &&
        table.is_replica_identity_column(column.number)) {
      return "Replica identity must not contain unpublished generated columns.";
    }
  }
  // A rich record has the whole old row, so unlike in PostgreSQL a filter can use any column.
  if (!entry.row_filter_columns.empty() && !has_replica_identity(table)) {
    return "The table of a publication WHERE expression has no replica identity.";
  }
  const auto is_omitted = [&](AttributeNumber number) {
    return !absl::c_linear_search(entry.columns, number);
  };
  const Index* index = table.find_replica_identity_index();
  if (!entry.columns.empty() &&
      (table.replica_identity == ReplicaIdentity::kFull ||
       (index != nullptr && std::ranges::any_of(index->columns, is_omitted)))) {
    return "Column list used by the publication does not cover the replica identity.";
  }
  return nullptr;
}

}  // namespace

void check_replica_identity(const Catalog& catalog, const Table& table, RowOperation operation) {
  if (!table.has_rows()) {
    return;
  }
  const bool is_update = operation == RowOperation::kUpdate;
  const std::string_view verb = is_update ? "update" : "delete from";
  bool is_published = false;
  for (const auto& [oid, publication] : catalog.get_publications()) {
    const PublishedActions& actions = publication->actions;
    const Table* published_table = (is_update ? actions.has_update : actions.has_delete)
                                       ? find_published_table(catalog, *publication, table)
                                       : nullptr;
    if (published_table == nullptr) {
      continue;
    }
    is_published = true;
    if (const char* detail = find_identity_conflict(table, *published_table, *publication)) {
      throw Error(sql_state::kInvalidColumnReference, "cannot {} table \"{}\"", verb, table.name)
          .with_detail(detail);
    }
  }
  if (is_published && !has_replica_identity(table)) {
    throw Error(
        sql_state::kObjectNotInPrerequisiteState,
        "cannot {} table \"{}\" because it does not have a replica identity and publishes {}", verb,
        table.name, is_update ? "updates" : "deletes")
        .with_hint(fmt::format("To enable {} the table, set REPLICA IDENTITY using ALTER TABLE.",
                               is_update ? "updating" : "deleting from"));
  }
}

}  // namespace walshift::catalog
