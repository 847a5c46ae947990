#include "sql/executor/table_scan.h"

#include "catalog/partition_tree.h"
#include "common/activity_counters.h"
#include "runtime/task.h"
#include "sql/executor/evaluator.h"
#include "sql/executor/parallel_scan.h"
#include "sql/executor/sorter.h"
#include "types/column_mask.h"

namespace walshift::sql {
namespace {

using transaction::TableRow;

// A scan with the table that it reads, which can be a partition.
struct Source {
  const TableScan& scan;
  ScannedPartition partition;
  const catalog::Table& table =
      partition.leaf != nullptr ? *partition.leaf->table : *scan.item->table;

  const catalog::Index* get_index(const AccessPath& path) const {
    if (partition.leaf == nullptr || path.index == nullptr) {
      return path.index;
    }
    return path.index->is_primary_key()
               ? &*table.primary_key
               : partition.leaf->indexes[path.index - partition.shape->indexes.data()];
  }

  bool has_planned_columns() const {
    return partition.leaf == nullptr || partition.leaf->from_root.is_identity();
  }

  // The mask cannot tell which further columns are unused.
  bool can_read_index_only() const {
    return has_planned_columns() ||
           std::max(table.columns.size(), scan.item->table->columns.size()) <=
               types::kColumnMaskSize;
  }

  types::ColumnMask get_unused_columns() const {
    if (has_planned_columns()) {
      return scan.unused_columns;
    }
    types::ColumnMask mask = ~types::ColumnMask{0};
    visit_used_columns([&](size_t, size_t index) {
      mask &= index < types::kColumnMaskSize ? ~(types::ColumnMask{1} << index) : mask;
    });
    return mask;
  }

  // Calls `visit` with the index of each in the root and in the partition.
  void visit_used_columns(const auto& visit) const {
    const auto visit_column = [&](size_t index) {
      if (const size_t number = partition.leaf->from_root.map_column(
              static_cast<catalog::AttributeNumber>(index + 1))) {
        visit(index, number - 1);
      }
    };
    types::visit_unskipped_columns(scan.item->table->columns.size(), scan.unused_columns,
                                   visit_column);
  }
};

ScanCounter make_counter(const Source& source) {
  return {source.table.oid, source.scan.path.index != nullptr};
}

void store_row(const Source& source, TableRow& row, ScanCounter& counter, Execution& execution) {
  const TableScan& scan = source.scan;
  counter.count_row();
  const std::span<types::Value> variables = execution.get_variables(scan.item->variables);
  if (source.partition.leaf == nullptr) {
    const auto move_value = [&](size_t index) { variables[index] = std::move(row.values[index]); };
    types::visit_unskipped_columns(variables.size(), scan.unused_columns, move_value);
  } else {
    source.visit_used_columns([&](size_t root_index, size_t index) {
      variables[root_index] = std::move(row.values[index]);
    });
    variables.back() = types::Value::from_integer(source.table.oid);
  }
  if (scan.row_key_variable) {
    execution.get_variable(*scan.row_key_variable) = types::Value::from_bytes(row.key);
  }
}

// Returns false if no row has `row.key`.
bool load_row(const Source& source, TableRow& row, ScanCounter& counter, Execution& execution) {
  runtime::yield_if_due();
  counter.count_scan();
  if (!execution.get_transaction().get_reader().read_row(source.table, row.key, row.values,
                                                         source.get_unused_columns())) {
    return false;
  }
  store_row(source, row, counter, execution);
  return true;
}

std::unique_ptr<transaction::Scan> open_scan(const Source& source, storage::KeyRange keys,
                                             ScanCounter& counter, Execution& execution) {
  using storage::Direction;
  counter.count_scan();
  return execution.get_transaction().get_reader().open_scan(
      source.table,
      {.index = source.get_index(source.scan.path),
       .direction = source.scan.path.is_backward ? Direction::kBackward : Direction::kForward,
       .unused_columns = source.get_unused_columns(),
       .keys = std::move(keys),
       .is_index_only = source.scan.path.is_index_only && source.can_read_index_only(),
       .needs_row_keys = source.scan.row_key_variable.has_value()});
}

RowStream open_single_row(const Source source, Execution& execution) {
  ScanCounter counter = make_counter(source);
  if (auto key = evaluate_row_key(source.table, source.scan.path, execution)) {
    if (TableRow row{*std::move(key)}; load_row(source, row, counter, execution)) {
      co_yield RowReady{};
    }
  }
}

RowStream open_single_range(const Source source, Execution& execution) {
  auto keys = evaluate_range(source.table, source.get_index(source.scan.path),
                             source.scan.path.ranges[0], execution);
  if (!keys) {
    co_return;
  }
  TableRow row;
  ScanCounter counter = make_counter(source);
  if (ParallelScan* parallel_scan = execution.get_parallel_scan();
      parallel_scan != nullptr && parallel_scan->is_driven_by(source.scan)) {
    const bool is_leader = execution.get_leader() == nullptr;
    ParallelScan::Reader reader(
        *parallel_scan,
        is_leader ? open_scan(source, *std::move(keys), counter, execution) : nullptr);
    while (reader.read_row(row)) {
      store_row(source, row, counter, execution);
      co_yield RowReady{};
    }
    co_return;
  }
  for (const auto rows = open_scan(source, *std::move(keys), counter, execution);
       rows->read_row(row);) {
    store_row(source, row, counter, execution);
    co_yield RowReady{};
  }
}

RowStream open_ranges(const Source source, Execution& execution) {
  TableRow row;
  ScanCounter counter = make_counter(source);
  storage::KeyRange keys;
  for (RowStream ranges = open_range_stream(source.table, source.get_index(source.scan.path),
                                            source.scan.path, keys, execution);
       ranges.advance();) {
    if (!source.scan.path.has_whole_primary_key) {
      for (const auto rows = open_scan(source, keys, counter, execution); rows->read_row(row);) {
        store_row(source, row, counter, execution);
        co_yield RowReady{};
      }
    } else if (row.key = keys.begin; load_row(source, row, counter, execution)) {
      co_yield RowReady{};
    }
  }
}

void add_row_keys(const Source& source, const AccessPath& path, Sorter& sorter,
                  Execution& execution) {
  const catalog::Table& table = source.table;
  transaction::ScanRange range{.index = source.get_index(path),
                               .unused_columns = ~types::ColumnMask{0},
                               .keys = storage::KeyRange(),
                               .is_index_only = table.columns.size() <= types::kColumnMaskSize};
  TableRow row;
  for (RowStream ranges = open_range_stream(table, range.index, path, *range.keys, execution);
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

RowStream TableScan::open_stream(Execution& execution, ScannedPartition partition) const {
  if (!path.has_single_range()) {
    return open_ranges({*this, partition}, execution);
  }
  return path.has_whole_primary_key ? open_single_row({*this, partition}, execution)
                                    : open_single_range({*this, partition}, execution);
}

RowStream IndexUnion::open_stream(Execution& execution, ScannedPartition partition) const {
  const Source source{table_scan, partition};
  Sorter row_keys(execution);
  for (const AccessPath& path : paths) {
    add_row_keys(source, path, row_keys, execution);
  }
  TableRow row;
  ScanCounter counter(source.table.oid, /*uses_index=*/true);
  while (const std::optional<PackedRow> entry = row_keys.read_row()) {
    if (entry->get_key() == row.key) {
      continue;
    }
    if (row.key = entry->get_key(); load_row(source, row, counter, execution)) {
      co_yield RowReady{};
    }
  }
}

}  // namespace walshift::sql
