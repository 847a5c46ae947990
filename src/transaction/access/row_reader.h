#pragma once

#include "transaction/scan.h"
#include "transaction/visibility.h"

namespace walshift::transaction {

// Reads rows without locking them, with the transaction's own writes and reservations.
class RowReader {
 public:
  RowReader(TransactionContext& context, Visibility& visibility)
      : context_(context), visibility_(visibility) {}

  // Reads of the statement's view. `key` is from make_row_key.
  bool read_row(const catalog::Table& table, std::string_view key, RowValues& values,
                types::ColumnMask unused_columns = 0);
  std::unique_ptr<Scan> open_scan(const catalog::Table& table, const ScanRange& range = {});

  // These read the newest visible rows and all own writes, under a lock that excludes writers.
  // `index` is unique, and `values` is a whole row without nulls in its columns.
  std::unique_ptr<Scan> open_latest_scan(const catalog::Table& table, const ScanRange& range = {});
  bool has_latest_key(const catalog::Table& table, const catalog::Index& index,
                      const RowValues& values);

  // Reads the rows of `snapshot`, without the transaction's own writes.
  std::unique_ptr<Scan> open_snapshot_scan(const catalog::Table& table, SnapshotPtr snapshot,
                                           const ScanRange& range = {}) const;

 private:
  TransactionContext& context_;
  Visibility& visibility_;
};

}  // namespace walshift::transaction
