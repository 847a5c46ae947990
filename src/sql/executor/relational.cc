#include "sql/executor/relational.h"

#include "runtime/task.h"
#include "sql/executor/computed_key.h"
#include "sql/executor/evaluator.h"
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

// Returns false if `condition` fails because of the values that it reads.
bool rejects_row(const Expression& condition, Execution& execution) {
  constexpr std::string_view kIgnoredClasses[] = {"0A", "21", "22", "3D", "3F", "42", "53", "54"};
  try {
    return !evaluate_expression(condition, execution).is_true();
  } catch (const Error& error) {
    if (std::ranges::count(kIgnoredClasses, error.get_state().substr(0, 2)) == 0) {
      throw;
    }
    return false;
  }
}

RowStream open_union_stream(const SetOperation& operation, Execution& execution) {
  const FromItem& item = *operation.item;
  const std::vector<KeyColumn> columns = list_output_columns(*item.query, item.variables);
  KeySet seen_keys(execution);
  std::string key;
  for (const Operator* input : {&operation.left, &operation.right}) {
    for (RowStream rows = input->open_stream(execution); rows.advance();) {
      if (item.keeps_duplicates ||
          seen_keys.insert_key(encode_key(columns, execution, key)).second) {
        co_yield RowReady{};
      }
    }
  }
}

// INTERSECT keeps the left rows that have a match on the right, and EXCEPT the others.
RowStream open_matching_stream(const SetOperation& operation, Execution& execution) {
  const FromItem& item = *operation.item;
  const std::vector<KeyColumn> columns = list_output_columns(*item.query, item.variables);
  KeyMap<size_t> right_counts(execution);
  KeySet seen_keys(execution);
  std::string key;
  for (RowStream rows = operation.right.open_stream(execution); rows.advance();) {
    ++right_counts.insert_key(encode_key(columns, execution, key)).first;
  }
  for (RowStream rows = operation.left.open_stream(execution); rows.advance();) {
    size_t* count = right_counts.find_key(encode_key(columns, execution, key));
    const bool has_match = count != nullptr && *count > 0;
    if (has_match && item.keeps_duplicates) {
      --*count;
    }
    if (has_match == (item.set_operator == SetOperator::kIntersect) &&
        (item.keeps_duplicates || seen_keys.insert_key(key).second)) {
      co_yield RowReady{};
    }
  }
}

// Encodes a worker's rows, and adds them in batches to the leader's `sorter`.
void add_worker_rows(const Sort& sort, Sorter& sorter, Execution& worker) {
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
    const PackedRow row(key, worker.save_variables(sort.saved_variables, values), buffer);
    ByteWriter(batch).write_string(row.get_bytes());
    if (batch.size() >= kBatchSize) {
      flush_batch();
    }
  }
  flush_batch();
}

void add_input_rows(const Sort& sort, Sorter& sorter, Execution& execution) {
  const auto consume_input = [&](Execution& worker) { add_worker_rows(sort, sorter, worker); };
  ParallelScan parallel_scan(sort.pipeline, execution, consume_input);
  std::string key;
  types::Row values;
  for (RowStream rows = sort.input.open_stream(execution); rows.advance();) {
    if (sorter.accepts_key(encode_key(sort.keys, execution, key))) {
      sorter.add_row(key, execution.save_variables(sort.saved_variables, values));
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

RowStream CachedFilter::open_stream(Execution& execution) const {
  for (RowStream rows = filter.input.open_stream(execution); rows.advance();) {
    bool is_match = true;
    for (size_t i = 0; is_match && i < result_variables.size(); ++i) {
      const std::optional<VariableIndex> variable = result_variables[i];
      types::Value uncached;
      types::Value& result = variable ? execution.get_variable(*variable) : uncached;
      if (result.is_null()) {
        result = types::Value::from_bool(
            evaluate_expression(*filter.conditions[i], execution).is_true());
      }
      is_match = result.is_true();
    }
    if (is_match) {
      co_yield RowReady{};
    }
  }
}

RowStream Prefilter::open_stream(Execution& execution) const {
  if (std::ranges::any_of(conditions, [&](const Expression* condition) {
        return rejects_row(*condition, execution);
      })) {
    co_return;
  }
  for (RowStream rows = input.open_stream(execution); rows.advance();) {
    co_yield RowReady{};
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
  add_input_rows(*this, sorter, execution);
  types::Row values;
  while (const std::optional<PackedRow> row = sorter.read_row()) {
    row->unpack_values(values);
    for (size_t i = 0; i < values.size(); ++i) {
      execution.get_variable(saved_variables[i]) = std::move(values[i]);
    }
    co_yield RowReady{};
  }
}

RowStream Distinct::open_stream(Execution& execution) const {
  KeySet seen_keys(execution);
  std::string key;
  for (RowStream rows = input.open_stream(execution); rows.advance();) {
    if (seen_keys.insert_key(encode_key(keys, execution, key)).second) {
      co_yield RowReady{};
    }
  }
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
  return item->set_operator == SetOperator::kUnion ? open_union_stream(*this, execution)
                                                   : open_matching_stream(*this, execution);
}

}  // namespace walshift::sql
