#include "sql/executor/table_scan.h"

#include "common/activity_counters.h"
#include "runtime/task.h"
#include "sql/executor/evaluator.h"
#include "sql/executor/parallel_scan.h"
#include "sql/executor/sorter.h"
#include "types/column_mask.h"

namespace walshift::sql {
namespace {

using transaction::TableRow;

ScanCounter make_counter(const TableScan& scan) {
  return {scan.item->table->oid, scan.path.index != nullptr};
}

void store_row(const TableScan& scan, TableRow& row, ScanCounter& counter, Execution& execution) {
  counter.count_row();
  const std::span<types::Value> variables = execution.get_variables(scan.item->variables);
  const auto move_value = [&](size_t index) { variables[index] = std::move(row.values[index]); };
  types::visit_unskipped_columns(variables.size(), scan.unused_columns, move_value);
  if (scan.row_key_variable) {
    execution.get_variable(*scan.row_key_variable) = types::Value::from_bytes(row.key);
  }
}

// Returns false if no row has `row.key`.
bool load_row(const TableScan& scan, TableRow& row, ScanCounter& counter, Execution& execution) {
  runtime::yield_if_due();
  counter.count_scan();
  if (!execution.get_transaction().get_reader().read_row(*scan.item->table, row.key, row.values,
                                                         scan.unused_columns)) {
    return false;
  }
  store_row(scan, row, counter, execution);
  return true;
}

std::unique_ptr<transaction::Scan> open_scan(const TableScan& scan, storage::KeyRange keys,
                                             ScanCounter& counter, Execution& execution) {
  using storage::Direction;
  counter.count_scan();
  return execution.get_transaction().get_reader().open_scan(
      *scan.item->table,
      {.index = scan.path.index,
       .direction = scan.path.is_backward ? Direction::kBackward : Direction::kForward,
       .unused_columns = scan.unused_columns,
       .keys = std::move(keys),
       .is_index_only = scan.path.is_index_only,
       .needs_row_keys = scan.row_key_variable.has_value()});
}

RowStream open_single_row(const TableScan& scan, Execution& execution) {
  ScanCounter counter = make_counter(scan);
  if (auto key = evaluate_row_key(*scan.item->table, scan.path, execution)) {
    if (TableRow row{*std::move(key)}; load_row(scan, row, counter, execution)) {
      co_yield RowReady{};
    }
  }
}

RowStream open_single_range(const TableScan& scan, Execution& execution) {
  auto keys = evaluate_range(*scan.item->table, scan.path.index, scan.path.ranges[0], execution);
  if (!keys) {
    co_return;
  }
  TableRow row;
  ScanCounter counter = make_counter(scan);
  if (ParallelScan* parallel_scan = execution.get_parallel_scan();
      parallel_scan != nullptr && parallel_scan->is_driven_by(scan)) {
    const bool is_leader = execution.get_leader() == nullptr;
    ParallelScan::Reader reader(
        *parallel_scan,
        is_leader ? open_scan(scan, *std::move(keys), counter, execution) : nullptr);
    while (reader.read_row(row)) {
      store_row(scan, row, counter, execution);
      co_yield RowReady{};
    }
    co_return;
  }
  for (const auto rows = open_scan(scan, *std::move(keys), counter, execution);
       rows->read_row(row);) {
    store_row(scan, row, counter, execution);
    co_yield RowReady{};
  }
}

RowStream open_ranges(const TableScan& scan, Execution& execution) {
  TableRow row;
  ScanCounter counter = make_counter(scan);
  storage::KeyRange keys;
  for (RowStream ranges = open_range_stream(*scan.item->table, scan.path, keys, execution);
       ranges.advance();) {
    if (!scan.path.has_whole_primary_key) {
      for (const auto rows = open_scan(scan, keys, counter, execution); rows->read_row(row);) {
        store_row(scan, row, counter, execution);
        co_yield RowReady{};
      }
    } else if (row.key = keys.begin; load_row(scan, row, counter, execution)) {
      co_yield RowReady{};
    }
  }
}

void add_row_keys(const catalog::Table& table, const AccessPath& path, Sorter& sorter,
                  Execution& execution) {
  transaction::ScanRange range{.index = path.index,
                               .unused_columns = ~types::ColumnMask{0},
                               .keys = storage::KeyRange(),
                               .is_index_only = table.columns.size() <= types::kColumnMaskSize};
  TableRow row;
  for (RowStream ranges = open_range_stream(table, path, *range.keys, execution);
       ranges.advance();) {
    if (path.has_whole_primary_key) {
      sorter.add_row(range.keys->begin, {});
      continue;
    }
    for (const auto rows = execution.get_transaction().get_reader().open_scan(table, range);
         rows->read_row(row);) {
      sorter.add_row(row.key, {});
    }
  }
}

}  // namespace

std::optional<std::string> evaluate_row_key(const catalog::Table& table, const AccessPath& path,
                                            Execution& execution) {
  absl::InlinedVector<types::Value, 4> values(path.ranges[0].equalities.size());
  if (!evaluate_equalities(path.ranges[0], execution, values)) {
    return std::nullopt;
  }
  return transaction::make_row_key(table, values);
}

RowStream TableScan::open_stream(Execution& execution) const {
  if (!path.has_single_range()) {
    return open_ranges(*this, execution);
  }
  return path.has_whole_primary_key ? open_single_row(*this, execution)
                                    : open_single_range(*this, execution);
}

RowStream IndexUnion::open_stream(Execution& execution) const {
  Sorter row_keys(execution);
  for (const AccessPath& path : paths) {
    add_row_keys(*table_scan.item->table, path, row_keys, execution);
  }
  TableRow row;
  ScanCounter counter(table_scan.item->table->oid, /*uses_index=*/true);
  while (const std::optional<PackedRow> entry = row_keys.read_row()) {
    if (entry->get_key() == row.key) {
      continue;
    }
    if (row.key = entry->get_key(); load_row(table_scan, row, counter, execution)) {
      co_yield RowReady{};
    }
  }
}

}  // namespace walshift::sql
