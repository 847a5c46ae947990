#include <absl/cleanup/cleanup.h>

#include "sql/executor/foreign_key_reference.h"
#include "sql/executor/foreign_keys.h"
#include "sql/executor/partition_references.h"
#include "transaction/access/row_reader.h"
#include "transaction/database.h"
#include "transaction/transaction.h"

namespace walshift::sql {

void validate_foreign_key(const catalog::Table& child, const catalog::ForeignKey& key,
                          SessionContext& session) {
  transaction::Transaction& transaction = session.get_transaction();
  const catalog::Catalog& catalog = *transaction.get_catalog();
  const KeyReference reference{catalog.share_table(child.oid), &key,
                               catalog.share_table(key.parent_oid)};
  // Writers may be running, so both tables are read in one snapshot: the newest, at any isolation
  // level.
  transaction::Visibility& visibility = transaction.get_visibility();
  const absl::Cleanup restore_view = [&, view = visibility.get_view()] {
    visibility.restore_view(view);
  };
  visibility.restore_view(
      {transaction.get_database().get_snapshot(), transaction.create_savepoint().write_count});
  auto&& reader = transaction.get_reader();
  const auto has_key = [&](const catalog::Table& parent, const catalog::Index& index,
                           const types::Row& parent_row) {
    transaction::ScanRange range{.index = &index};
    // This lookup is faster, and the removal of a key that it finds obeys the constraint.
    if (reader.has_latest_key(parent, index, parent_row)) {
      return true;
    }
    for (const catalog::AttributeNumber number : range.index->columns) {
      range.equal_values.push_back(parent_row[number - 1]);
    }
    transaction::TableRow row;
    return reader.open_scan(parent, range)->read_row(row);
  };
  const auto has_parent = [&](const types::Row& parent_row) {
    return reference.parent->is_partitioned()
               ? test_referenced_leaf(*reference.parent, key.parent_index_oid, parent_row,
                                      /*should_lock=*/false, transaction, has_key)
               : has_key(*reference.parent, reference.get_parent_index(), parent_row);
  };
  const auto scan = reader.open_scan(child);
  for (transaction::TableRow row; scan->read_row(row);) {
    if (!is_valid_child(reference, row.values, has_parent)) {
      throw make_child_error(reference, row.values, session);
    }
  }
}

}  // namespace walshift::sql
