#include "sql/executor/relational.h"

#include "runtime/task.h"
#include "sql/executor/computed_key.h"
#include "sql/executor/deferred_values.h"
#include "sql/executor/evaluator.h"
#include "sql/executor/key_filter.h"
#include "sql/executor/parallel_scan.h"
#include "sql/executor/sorter.h"

namespace walshift::sql {
namespace {

std::optional<int64_t> evaluate_row_count(const std::optional<Expression>& expression,
                                          std::string_view clause, SqlState state,
                                          Execution& execution) {
  const types::Value count =
      expression ? evaluate_expression(*expression, execution) : types::Value();
  if (count.is_null()) {
    return std::nullopt;
  }
  if (count.get_integer() < 0) {
    throw Error(state, "{} must not be negative", clause);
  }
  return count.get_integer();
}

RowStream open_concatenated_stream(const SetOperation& operation, Execution& execution) {
  for (const Operator* input : {&operation.left, &operation.right}) {
    for (RowStream rows = input->open_stream(execution); rows.advance();) {
      co_yield RowReady{};
    }
  }
}

// For every set operation but UNION ALL.
RowStream open_matching_stream(const SetOperation& operation, Execution& execution) {
  const FromItem& item = *operation.item;
  const std::vector<KeyColumn> columns = list_output_columns(*item.query, item.variables);
  const Variables variables = list_variables(item.variables);
  KeyFilter filter(variables,
                   {.is_intersection = item.set_operator == SetOperator::kIntersect,
                    .keeps_duplicates = item.keeps_duplicates},
                   execution);
  std::string key;
  RowStream rows;
  if (item.set_operator == SetOperator::kUnion) {
    rows = open_concatenated_stream(operation, execution);
  } else {
    for (RowStream right_rows = operation.right.open_stream(execution); right_rows.advance();) {
      filter.add_right_row(encode_key(columns, execution, key));
    }
    rows = operation.left.open_stream(execution);
  }
  while (rows.advance()) {
    if (filter.add_left_row(encode_key(columns, execution, key))) {
      co_yield RowReady{};
    }
  }
  for (rows = filter.open_spilled_stream(); rows.advance();) {
    co_yield RowReady{};
  }
}

RowStream open_sorted_distinct_stream(const Distinct& distinct, Execution& execution) {
  std::string key;
  std::string previous_key;  // No key is empty.
  for (RowStream rows = distinct.input.open_stream(execution); rows.advance();) {
    if (encode_key(distinct.keys, execution, key) != previous_key) {
      key.swap(previous_key);
      co_yield RowReady{};
    }
  }
}

RowStream open_hashed_distinct_stream(const Distinct& distinct, Execution& execution) {
  KeyFilter filter(distinct.saved_variables,
                   {.keeps_order = distinct.input_order != Distinct::InputOrder::kNone}, execution);
  std::string key;
  for (RowStream rows = distinct.input.open_stream(execution); rows.advance();) {
    if (filter.add_left_row(encode_key(distinct.keys, execution, key))) {
      co_yield RowReady{};
    }
  }
  for (RowStream rows = filter.open_spilled_stream(); rows.advance();) {
    co_yield RowReady{};
  }
}

// Encodes a worker's rows, and adds them in batches to the leader's `sorter`.
void add_worker_rows(const Sort& sort, Sorter& sorter, DeferredValues& deferred_values,
                     Execution& worker) {
  constexpr size_t kBatchSize = size_t{32} << 10;
  std::string batch;
  std::optional<std::string> cutoff_key;
  const auto flush_batch = [&] {
    worker.get_parallel_scan()->update_result([&] {
      for (ByteReader reader(batch); !reader.is_at_end();) {
        sorter.add_row(PackedRow(reader.read_string()));
      }
      cutoff_key = sorter.get_cutoff_key();
    });
    batch.clear();
  };
  flush_batch();
  std::string key;
  std::string buffer;
  types::Row values;
  for (RowStream rows = sort.input.open_stream(worker); rows.advance();) {
    if (encode_key(sort.keys, worker, key); cutoff_key && key >= *cutoff_key) {
      continue;
    }
    worker.save_variables(sort.saved_variables, values);
    deferred_values.detach_values(values);
    const PackedRow row(key, values, buffer);
    ByteWriter(batch).write_string(row.get_bytes());
    if (batch.size() >= kBatchSize) {
      flush_batch();
    }
  }
  flush_batch();
}

void add_input_rows(const Sort& sort, Sorter& sorter, DeferredValues& deferred_values,
                    Execution& execution) {
  const auto consume_input = [&](Execution& worker) {
    add_worker_rows(sort, sorter, deferred_values, worker);
  };
  ParallelScan parallel_scan(sort.pipeline, execution, consume_input);
  std::string key;
  types::Row values;
  for (RowStream rows = sort.input.open_stream(execution); rows.advance();) {
    if (sorter.accepts_key(encode_key(sort.keys, execution, key))) {
      execution.save_variables(sort.saved_variables, values);
      deferred_values.detach_values(values);
      sorter.add_row(key, values);
    }
  }
}

}  // namespace

std::vector<KeyColumn> list_output_columns(const Query& query, VariableRange outputs) {
  std::vector<KeyColumn> columns;
  for (uint32_t i = 0; i < outputs.count; ++i) {
    columns.push_back({outputs.first + i, query.outputs[i].expression.type.oid});
  }
  return columns;
}

const std::string& encode_key(const std::vector<KeyColumn>& columns, Execution& execution,
                              std::string& key) {
  key.clear();
  for (const KeyColumn& column : columns) {
    append_computed_key(key, execution.get_variable(column.variable), column.type, column.order);
  }
  return key;
}

RowStream Filter::open_stream(Execution& execution) const {
  for (RowStream rows = input.open_stream(execution); rows.advance();) {
    if (evaluate_conditions(conditions, execution)) {
      co_yield RowReady{};
    }
  }
}

RowStream Project::open_stream(Execution& execution) const {
  for (RowStream rows = input.open_stream(execution); rows.advance();) {
    for (size_t i = 0; i < outputs.size(); ++i) {
      execution.get_variable(outputs[i]) = evaluate_expression(*expressions[i], execution);
    }
    co_yield RowReady{};
  }
}

RowStream Sort::open_stream(Execution& execution) const {
  Sorter sorter(execution, row_count_variable
                               ? execution.get_variable(*row_count_variable).get_integer()
                               : SIZE_MAX);
  DeferredValues deferred_values;
  add_input_rows(*this, sorter, deferred_values, execution);
  types::Row values;
  while (const std::optional<PackedRow> row = sorter.read_row()) {
    row->unpack_values(values);
    deferred_values.attach_values(values, saved_variables.size());
    for (size_t i = 0; i < values.size(); ++i) {
      execution.get_variable(saved_variables[i]) = std::move(values[i]);
    }
    co_yield RowReady{};
  }
}

RowStream Distinct::open_stream(Execution& execution) const {
  return input_order == InputOrder::kByKeys ? open_sorted_distinct_stream(*this, execution)
                                            : open_hashed_distinct_stream(*this, execution);
}

RowStream Limit::open_stream(Execution& execution) const {
  const int64_t offset =
      evaluate_row_count(query->offset, "OFFSET", sql_state::kInvalidRowCountInResultOffsetClause,
                         execution)
          .value_or(0);
  const int64_t limit =
      evaluate_row_count(query->limit, "LIMIT", sql_state::kInvalidRowCountInLimitClause, execution)
          .value_or(INT64_MAX);
  if (limit == 0) {
    co_return;
  }
  const int64_t end = offset + std::min(limit, INT64_MAX - offset);
  execution.get_variable(row_count_variable) = types::Value::from_integer(end);
  RowStream rows = input.open_stream(execution);
  for (int64_t index = 0; index < end && rows.advance(); ++index) {
    if (index >= offset) {
      co_yield RowReady{};
    }
  }
}

RowStream FirstNonNull::open_stream(Execution& execution) const {
  for (RowStream rows = input.open_stream(execution); rows.advance();) {
    if (!evaluate_expression(*expression, execution).is_null()) {
      co_yield RowReady{};
      break;
    }
  }
}

RowStream SetOperation::open_stream(Execution& execution) const {
  return item->set_operator == SetOperator::kUnion && item->keeps_duplicates
             ? open_concatenated_stream(*this, execution)
             : open_matching_stream(*this, execution);
}

}  // namespace walshift::sql
