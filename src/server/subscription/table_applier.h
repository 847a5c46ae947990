#pragma once

#include <memory>
#include <span>

#include "server/subscription/published_tables.h"
#include "sql/executor/modify.h"

namespace walshift::server {

// A table as the publisher sends it.
struct SourceTable {
  TableName name;
  std::vector<std::string> column_names;
  std::vector<size_t> identity_indexes;  // In `column_names`.
};

struct SourceField {
  // The values are those of pgoutput.
  enum class Kind : char { kNull = 'n', kUnchanged = 'u', kText = 't' };

  Kind kind = Kind::kNull;
  std::string_view text;
};

// Has one field for each column of the SourceTable.
using SourceRow = std::span<const SourceField>;

// Locks the local table for writing, and returns its current definition.
const catalog::Table& lock_target_table(transaction::Transaction& transaction,
                                        const TableName& name);

// Writes a publisher's rows to the local table of the same name, whose columns are matched by name.
// Other columns get their defaults. All constraints but foreign keys apply, and expressions have
// the privileges of the table's owner. Not thread-safe.
class TableApplier {
 public:
  // The arguments must outlive the applier. The table must be locked here and in each call.
  TableApplier(const SourceTable& source, sql::SessionContext& session);

  // False once the session's catalog has changed.
  bool is_current() const { return transaction_.get_catalog() == catalog_; }

  void insert_row(SourceRow row);
  // Both change one row that has the identity columns of `old_row`, or return false.
  bool update_row(SourceRow old_row, SourceRow new_row);
  bool delete_row(SourceRow old_row);

 private:
  void fire_after_triggers();
  types::Value parse_field(SourceRow row, size_t index) const;
  std::optional<transaction::LockedRow> lock_row(SourceRow old_row,
                                                 catalog::RowOperation operation);
  // `table` is the target or a partition, and `identity_row` has its columns.
  std::optional<transaction::LockedRow> lock_matching_row(
      const catalog::Table& table, const std::vector<catalog::AttributeNumber>& identity_columns,
      const types::Row& identity_row, catalog::RowOperation operation);

  const SourceTable& source_;
  sql::SessionContext& session_;
  transaction::Transaction& transaction_;
  const catalog::CatalogPtr catalog_;
  const catalog::Table& table_;
  const Oid owner_oid_;
  const std::vector<const catalog::Column*> columns_;  // One per source column.
  const sql::BoundStatement statement_;  // An INSERT with one parameter per source column.
  const sql::Insert& insert_;
  sql::Execution execution_;
  sql::TableWriter writer_;
  std::vector<sql::Assignment> assignments_;

  std::vector<catalog::AttributeNumber> identity_columns_;
  types::Row identity_row_;                     // Only the identity columns are set.
  std::array<bool, 2> is_operation_checked_{};  // By RowOperation.
};

}  // namespace walshift::server
