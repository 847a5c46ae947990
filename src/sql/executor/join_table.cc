#include "sql/executor/join_table.h"

#include "runtime/task.h"
#include "sql/executor/evaluator.h"

namespace walshift::sql {

std::optional<bool> try_evaluate_key(const Expressions& expressions, Execution& execution,
                                     std::string& key, bool defers_errors) {
  try {
    return evaluate_key(expressions, execution, key);
  } catch (const Error& error) {
    if (!defers_errors || !error.get_state().starts_with(sql_state::kDataException.substr(0, 2))) {
      throw;
    }
    return std::nullopt;
  }
}

JoinTable::JoinTable(const Expressions& keys, const Variables& variables, Execution& execution,
                     bool defers_key_errors)
    : keys_(keys),
      variables_(variables),
      execution_(execution),
      defers_key_errors_(defers_key_errors),
      memory_(execution),
      rows_(execution),
      chains_(execution) {}

bool JoinTable::is_too_large() const {
  return get_memory_size() > get_statement_memory_limit() / 4 || memory_.is_memory_low();
}

// Sets key_ and values_. A key with a NULL becomes empty, which no probe of its width equals.
void JoinTable::evaluate_row() {
  const std::optional<bool> has_key =
      has_failed_key_ ? std::nullopt
                      : try_evaluate_key(keys_, execution_, key_, defers_key_errors_);
  has_failed_key_ = !has_key.has_value();
  if (!has_key.value_or(false)) {
    key_.clear();
  }
  execution_.save_variables(variables_, values_);
}

void JoinTable::add_values(std::string_view key) {
  memory_.add_spillable_bytes(2 * sizeof(size_t));
  next_indexes_.push_back(kNoRow);
  const auto [chain, is_new] = chains_.insert_key(key);
  (is_new ? chain.first_index : next_indexes_[chain.last_index]) = rows_.size();
  chain.last_index = rows_.size();
  rows_.add_row(values_);
}

void JoinTable::add_row() {
  evaluate_row();
  add_values(key_);
}

PackedRow JoinTable::pack_row() {
  evaluate_row();
  return {key_, values_, buffer_};
}

void JoinTable::add_packed_row(PackedRow row) {
  row.unpack_values(values_);
  add_values(row.get_key());
}

void JoinTable::restore_row(size_t index, Execution& execution) const {
  runtime::yield_if_due();
  execution.restore_variables(variables_, rows_[index]);
}

}  // namespace walshift::sql
