#include "sql/executor/table_scan.h"

#include <algorithm>

#include "runtime/task.h"
#include "sql/executor/evaluator.h"
#include "sql/executor/parallel_scan.h"
#include "sql/executor/sorter.h"
#include "sql/executor/subquery.h"
#include "types/column_mask.h"
#include "types/key_codec.h"

namespace walshift::sql {
namespace {

using transaction::ScanRange;

// The evaluate functions return false if a value is NULL, which no row matches.

// Leaves the element of an equality with several values NULL.
bool evaluate_equalities(const AccessPath& path, Execution& execution,
                         std::span<types::Value> values) {
  for (size_t i = 0; i < values.size(); ++i) {
    if (path.equalities[i].has_single_value()) {
      values[i] = evaluate_expression(*path.equalities[i].sources[0].value, execution);
      if (values[i].is_null()) {
        return false;
      }
    }
  }
  return true;
}

bool evaluate_bound(const std::optional<KeyBound>& bound, Execution& execution,
                    std::optional<transaction::ScanBound>& result) {
  if (bound) {
    result = {evaluate_expression(*bound->value, execution), bound->is_inclusive};
  }
  return !bound || !result->value.is_null();
}

// Stores in `value` each distinct value that is not NULL, in scan order.
RowStream open_key_stream(const KeyEquality& equality, bool is_backward, types::Value& value,
                          Execution& execution) {
  Sorter sorter(execution);
  std::string key;
  const auto add_value = [&](const Expression& expression) {
    value = evaluate_expression(expression, execution);
    key.clear();
    types::append_key(key, value, expression.type.oid, {.is_descending = is_backward});
    if (!value.is_null()) {
      sorter.add_row(key, {&value, 1});
    }
  };
  for (const KeySource& source : equality.sources) {
    if (source.any_test == nullptr) {
      add_value(*source.value);
      continue;
    }
    for (RowStream candidates = open_candidate_stream(*source.any_test, execution);
         candidates.advance();) {
      add_value(*source.value);
    }
  }
  key.clear();
  types::Row values;
  while (const std::optional<PackedRow> row = sorter.read_row()) {
    if (row->get_key() != key) {
      key = row->get_key();
      row->unpack_values(values);
      value = std::move(values[0]);
      co_yield RowReady{};
    }
  }
}

void store_row(const TableScan& scan, transaction::TableRow& row, Execution& execution) {
  const std::span<types::Value> variables = execution.get_variables(scan.item->variables);
  const auto move_value = [&](size_t index) { variables[index] = std::move(row.values[index]); };
  types::visit_unskipped_columns(variables.size(), scan.unused_columns, move_value);
  if (scan.row_key_variable) {
    execution.get_variable(*scan.row_key_variable) = types::Value::from_bytes(row.key);
  }
}

}  // namespace

std::optional<std::string> evaluate_row_key(const catalog::Table& table, const AccessPath& path,
                                            Execution& execution) {
  absl::InlinedVector<types::Value, 4> values(path.equalities.size());
  if (!evaluate_equalities(path, execution, values)) {
    return std::nullopt;
  }
  return transaction::make_row_key(table, values);
}

RowStream TableScan::open_stream(Execution& execution) const {
  ScanRange range{
      .index = path.index,
      .equal_values = types::Row(path.equalities.size()),
      .direction = path.is_backward ? storage::Direction::kBackward : storage::Direction::kForward,
      .unused_columns = unused_columns};
  if (!evaluate_equalities(path, execution, range.equal_values) ||
      !evaluate_bound(path.lower_bound, execution, range.lower_bound) ||
      !evaluate_bound(path.upper_bound, execution, range.upper_bound)) {
    co_return;
  }
  const auto list = std::ranges::find_if_not(path.equalities, &KeyEquality::has_single_value);
  const size_t list_position = list - path.equalities.begin();
  const bool has_list = list != path.equalities.end();
  RowStream list_values;
  if (has_list) {
    list_values = open_key_stream(
        *list, path.is_backward != path.index->get_order(list_position).is_descending,
        range.equal_values[list_position], execution);
  }

  transaction::Transaction& transaction = execution.get_transaction();
  const catalog::Table& table = *item->table;
  transaction::TableRow row;
  if (ParallelScan* parallel_scan = execution.get_parallel_scan();
      parallel_scan != nullptr && parallel_scan->is_driven_by(*this) &&
      !path.has_whole_primary_key) {
    ParallelScan::Reader reader(*parallel_scan, execution.get_leader() == nullptr
                                                    ? transaction.open_scan(table, range)
                                                    : nullptr);
    while (reader.read_row(row)) {
      store_row(*this, row, execution);
      co_yield RowReady{};
    }
    co_return;
  }
  for (bool has_key = !has_list || list_values.advance(); has_key;
       has_key = list_values.advance()) {
    runtime::yield_if_due();
    if (path.has_whole_primary_key) {
      row.key = transaction::make_row_key(table, range.equal_values);
      if (transaction.read_row(table, row.key, row.values)) {
        store_row(*this, row, execution);
        co_yield RowReady{};
      }
      continue;
    }
    for (const auto scan = transaction.open_scan(table, range); scan->read_row(row);) {
      store_row(*this, row, execution);
      co_yield RowReady{};
    }
  }
}

}  // namespace walshift::sql
