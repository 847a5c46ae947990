#include "sql/executor/execution.h"

#include <algorithm>

namespace walshift::sql {
namespace {

size_t estimate_size(std::span<const types::Value> values) {
  size_t size = sizeof(types::Row) + values.size_bytes();
  for (const types::Value& value : values) {
    if (value.get_kind() == types::Value::Kind::kBytes) {
      size += value.get_bytes().size();
    } else if (value.get_kind() == types::Value::Kind::kArray) {
      size += estimate_size(value.get_array().elements);
    } else if (value.get_kind() == types::Value::Kind::kRecord) {
      size += estimate_size(value.get_record().fields);
    }
  }
  return size;
}

}  // namespace

void Execution::copy_to_variables(VariableRange range, std::span<const types::Value> values) {
  std::copy_n(values.begin(), range.count, get_variables(range).begin());
}

void Execution::move_to_variables(VariableRange range, std::span<types::Value> values) {
  std::move(values.begin(), values.begin() + range.count, get_variables(range).begin());
}

types::Row Execution::save_variables(VariableRange range) {
  const auto values = get_variables(range);
  return {values.begin(), values.end()};
}

types::Row Execution::save_variables(const Variables& variables) const {
  types::Row values;
  values.reserve(variables.size());
  for (const VariableIndex variable : variables) {
    values.push_back(frame_[variable]);
  }
  return values;
}

void Execution::restore_variables(const Variables& variables, const types::Row& values) {
  for (size_t i = 0; i < variables.size(); ++i) {
    frame_[variables[i]] = values[i];
  }
}

void Execution::clear_variables(const Variables& variables) {
  for (const VariableIndex variable : variables) {
    frame_[variable] = {};
  }
}

void MemoryReservation::add_bytes(size_t size) {
  size_ += size;
  execution_.reserved_size_ += size;
  if (execution_.reserved_size_ > kMaxExecutionMemory) {
    throw Error(sql_state::kOutOfMemory, "statement buffers more than {} MiB of rows",
                kMaxExecutionMemory >> 20)
        .with_hint("Sort, group or join fewer rows, or use an index that provides the order.");
  }
}

void MemoryReservation::add_row(std::span<const types::Value> row) {
  add_bytes(estimate_size(row));
}

}  // namespace walshift::sql
