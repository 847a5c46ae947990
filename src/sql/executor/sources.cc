#include "sql/executor/sources.h"

#include <absl/container/node_hash_map.h>

#include <algorithm>

#include "common/check.h"
#include "runtime/task.h"
#include "sql/executor/evaluator.h"
#include "sql/executor/spill_queue.h"
#include "sql/virtual_table.h"

namespace walshift::sql {
namespace {

RowStream open_function_stream(const RowFunction& function, Execution& execution) {
  const Expression& call = function.call;
  if (call.kind != ExpressionKind::kCall || !call.function->is_set_returning()) {
    execution.get_variable(function.variables.first) = evaluate_expression(call, execution);
    co_yield RowReady{};
    co_return;
  }
  const CallArguments arguments(call, execution);
  if (arguments.skips_call()) {
    co_return;
  }
  const RowGenerator generate_row = call.function->generate(arguments.get_call());
  for (types::Row row; generate_row(row);) {
    WALSHIFT_CHECK(row.size() == function.variables.count);
    execution.move_to_variables(function.variables, row);
    co_yield RowReady{};
  }
}

// Reads the rows of each combination of key values once per execution.
const VirtualRows& read_virtual_rows(const VirtualTableScan& scan, Execution& execution) {
  const VirtualTable& table = *scan.item->virtual_table;
  if (scan.keys.empty()) {
    return execution.get_state(&table, [&] { return table.read_rows(execution.get_session()); });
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
  auto& results = execution.get_state(
      scan.keys.data(), [] { return absl::node_hash_map<std::string, VirtualRows>(); });
  if (const auto entry = results.find(encoded_keys); entry != results.end()) {
    return entry->second;
  }
  return results.emplace(encoded_keys, table.read_rows_by_keys(execution.get_session(), keys))
      .first->second;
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
  for (const types::Row& row : read_virtual_rows(*this, execution)) {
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
