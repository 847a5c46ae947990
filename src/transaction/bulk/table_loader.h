#pragma once

#include <functional>

#include "transaction/access/row_reader.h"

namespace walshift::transaction {

// The rewrite of a locked table into new storage, for SchemaWriter::rewrite_table.
struct TableRewrite {
  const catalog::Table& old_table;
  const catalog::Table& new_table;
  const std::function<void(RowValues&)>& convert_row;
  // Each row keeps its primary key, or the new table has none. The rows then need no sort.
  bool keeps_row_order = false;
};

// Performs a rewrite with loads: first of the rows, and then of each index. Only external values
// enter the transaction's write set. Not thread-safe.
class TableLoader {
 public:
  // All arguments must outlive it.
  TableLoader(TransactionContext& context, Visibility& visibility, RowReader& reader,
              const TableRewrite& rewrite)
      : context_(context), visibility_(visibility), reader_(reader), rewrite_(rewrite) {}

  // Throws 23505.
  void load_table();

 private:
  using VisitRow = std::function<void(std::string_view key, std::string_view row)>;

  void convert_rows(const VisitRow& visit);
  void load_sorted_rows();
  void load_index(const catalog::Index& index);
  bool has_long_old_key(const catalog::Index& index) const;

  TransactionContext& context_;
  Visibility& visibility_;
  RowReader& reader_;
  const TableRewrite& rewrite_;
  const catalog::Table& table_ = rewrite_.new_table;
};

}  // namespace walshift::transaction
