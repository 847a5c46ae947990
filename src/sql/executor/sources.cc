#include "sql/executor/sources.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "common/check.h"
#include "runtime/task.h"
#include "sql/executor/evaluator.h"
#include "sql/executor/spill_queue.h"
#include "sql/virtual_table.h"
#include "types/cast.h"

namespace walshift::sql {
namespace {

// A NULL result has only NULL fields.
void store_record_fields(const types::Value& result, const RowFunction& function,
                         Execution& execution) {
  const std::span<types::Value> variables = execution.get_variables(function.variables);
  if (result.is_null()) {
    return static_cast<void>(std::ranges::fill(variables, types::Value()));
  }
  constexpr auto kContext = types::CastContext::kAssignment;
  const types::Record& record = result.get_record();
  const std::vector<RecordField>& fields = *function.call.record_fields;
  if (!std::ranges::equal(record.field_types, fields, [](Oid source, const RecordField& field) {
        return types::can_cast(source, field.type.oid, kContext);
      })) {
    throw Error(sql_state::kDatatypeMismatch,
                "function return row and query-specified return row do not match");
  }
  for (size_t i = 0; i < fields.size(); ++i) {
    variables[i] = types::cast_value(record.fields[i], record.field_types[i], fields[i].type,
                                     kContext, execution.get_session().get_format_options());
  }
}

RowStream open_function_stream(const RowFunction& function, Execution& execution) {
  const Expression& call = function.call;
  if (call.kind != ExpressionKind::kCall || !call.function->is_set_returning()) {
    if (function.expands_record) {
      store_record_fields(evaluate_expression(call, execution), function, execution);
    } else {
      execution.get_variable(function.variables.first) = evaluate_expression(call, execution);
    }
    co_yield RowReady{};
    co_return;
  }
  const CallArguments arguments(call, execution);
  if (arguments.skips_call()) {
    co_return;
  }
  const RowGenerator generate_row = call.function->generate(arguments.get_call());
  for (types::Row row; generate_row(row);) {
    if (function.expands_record) {
      store_record_fields(row[0], function, execution);
    } else {
      WALSHIFT_CHECK(row.size() == function.variables.count);
      execution.move_to_variables(function.variables, row);
    }
    co_yield RowReady{};
  }
}

using VirtualRowsPtr = std::shared_ptr<const VirtualRows>;

// The recent results of one scan, by encoded key values.
struct LookupCache {
  static constexpr size_t kMaxRowCount = 16384;

  absl::flat_hash_map<std::string, VirtualRowsPtr> results;
  size_t row_count = 0;  // Each result counts as one more row.
};

// The transaction's catalog can change between two fetches of a cursor, but this one does not.
const catalog::Catalog& get_lookup_catalog(Execution& execution) {
  static constexpr char kStateKey = 0;
  return *execution.get_state(&kStateKey,
                              [&] { return execution.get_transaction().get_catalog(); });
}

VirtualRowsPtr read_virtual_rows(const VirtualTableScan& scan, Execution& execution) {
  const VirtualTable& table = *scan.item->virtual_table;
  const catalog::Catalog& catalog = get_lookup_catalog(execution);
  if (scan.keys.empty()) {
    return execution.get_state(&table, [&] {
      return std::make_shared<const VirtualRows>(table.read_rows(execution.get_session()));
    });
  }
  std::vector<VirtualKey> keys;
  std::string encoded_keys;
  for (const VirtualTableScan::Key& key : scan.keys) {
    const types::Value value = evaluate_expression(*key.value, execution);
    std::vector<types::Value> values =
        key.is_list && !value.is_null() ? value.get_array().elements : std::vector{value};
    std::erase_if(values, std::mem_fn(&types::Value::is_null));
    ByteWriter writer(encoded_keys);
    writer.write_varint(values.size());
    for (const types::Value& element : values) {
      key.has_names ? writer.write_string(element.get_text())
                    : writer.write_fixed(element.get_integer());
    }
    keys.push_back({key.role, key.has_names, std::move(values)});
  }
  LookupCache& cache = execution.get_state(scan.keys.data(), [] { return LookupCache(); });
  if (const auto entry = cache.results.find(encoded_keys); entry != cache.results.end()) {
    return entry->second;
  }
  if (cache.row_count >= LookupCache::kMaxRowCount) {
    cache = {};
  }
  auto rows = std::make_shared<const VirtualRows>(
      table.read_rows_by_keys(execution.get_session(), catalog, keys));
  cache.row_count += rows->size() + 1;
  return cache.results[encoded_keys] = std::move(rows);
}

}  // namespace

RowStream SingleRow::open_stream(Execution&) const { co_yield RowReady{}; }

RowStream ValuesScan::open_stream(Execution& execution) const {
  for (const std::vector<Expression>& row : item->rows) {
    runtime::yield_if_due();
    for (uint32_t i = 0; i < item->variables.count; ++i) {
      execution.get_variable(item->variables.first + i) = evaluate_expression(row[i], execution);
    }
    co_yield RowReady{};
  }
}

RowStream VirtualTableScan::open_stream(Execution& execution) const {
  const VirtualRowsPtr rows = read_virtual_rows(*this, execution);
  for (const types::Row& row : *rows) {
    runtime::yield_if_due();
    const std::span<types::Value> variables = execution.get_variables(item->variables);
    WALSHIFT_CHECK(row.size() + 1 == variables.size());
    std::ranges::copy(row, variables.begin());
    variables.back() = types::Value::from_integer(item->virtual_table->oid);  // tableoid
    co_yield RowReady{};
  }
}

RowStream FunctionScan::open_stream(Execution& execution) const {
  std::vector<RowStream> streams;
  for (const RowFunction& function : functions) {
    streams.push_back(open_function_stream(function, execution));
  }
  for (int64_t row_number = 1;; ++row_number) {
    runtime::yield_if_due();
    bool has_row = false;
    for (size_t i = 0; i < streams.size(); ++i) {
      if (streams[i].advance()) {
        has_row = true;
      } else {
        std::ranges::fill(execution.get_variables(functions[i].variables), types::Value());
      }
    }
    if (!has_row) {
      co_return;
    }
    if (ordinality_variable) {
      execution.get_variable(*ordinality_variable) = types::Value::from_integer(row_number);
    }
    co_yield RowReady{};
  }
}

RowStream StoredScan::open_stream(Execution& execution) const {
  types::Row values;
  // Reading consumes a queue, so each scan has a copy.
  SpillQueue queue = execution.get_state(item, [&] {
    SpillQueue result;
    for (RowStream rows = input.open_stream(execution); rows.advance();) {
      result.add_values(execution.save_variables(saved_variables, values), execution);
    }
    // Only a large row makes the block this large, and the result can outlive many other scans.
    if (result.get_last_block_capacity() > 2 * SpillQueue::kBlockSize) {
      result.release_memory(execution);
    }
    return result;
  });
  while (queue.has_rows()) {
    runtime::yield_if_due();
    queue.read_row().unpack_values(values);
    execution.restore_variables(saved_variables, values);
    co_yield RowReady{};
  }
  execution.clear_variables(saved_variables);
}

RowStream StoredScanScope::open_stream(Execution& execution) const {
  for (const FromItem* item : items) {
    execution.discard_state(item);
  }
  for (RowStream rows = input.open_stream(execution); rows.advance();) {
    co_yield RowReady{};
  }
}

}  // namespace walshift::sql
