#include "sql/executor/join_table.h"

#include "runtime/task.h"
#include "sql/executor/evaluator.h"

namespace walshift::sql {

JoinTable::JoinTable(const Expressions& keys, const Variables& variables, Execution& execution,
                     bool defers_key_errors)
    : keys_(keys),
      variables_(variables),
      execution_(execution),
<<<<<<< HEAD
      defers_key_errors_(defers_key_errors),
      memory_(execution, "a hash join"),
      rows_(execution, "a hash join"),
||||||| f3cb858 (Restore the tree of 0.2.0)
      memory_(execution, "a hash join"),
      rows_(execution, "a hash join"),
=======
      memory_(execution),
      rows_(execution),
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)
      chains_(execution) {}

bool JoinTable::is_too_large() const {
  return get_memory_size() > get_statement_memory_limit() / 4 || memory_.is_scarce();
}

// Sets key_ and values_. A key with a NULL becomes empty, which no probe of its width equals.
void JoinTable::evaluate_row() {
  if (!evaluate_key(keys_, execution_, key_)) {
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

std::optional<bool> JoinTable::try_evaluate_key(const Expressions& expressions,
                                                Execution& execution, std::string& key) const {
  if (has_failed_key_) {
    return std::nullopt;
  }
  try {
    return evaluate_key(expressions, execution, key);
  } catch (const Error& error) {
    if (!defers_key_errors_ ||
        !error.get_state().starts_with(sql_state::kDataException.substr(0, 2))) {
      throw;
    }
    return std::nullopt;
  }
}

void JoinTable::add_row() {
<<<<<<< HEAD
  memory_.add_bytes(2 * sizeof(size_t));
  next_indexes_.push_back(kNoRow);
  const std::optional<bool> has_key = try_evaluate_key(keys_, execution_, key_);
  has_failed_key_ = !has_key.has_value();
  if (has_key.value_or(false)) {
    const auto [chain, is_new] = chains_.insert_key(key_);
    (is_new ? chain.first_index : next_indexes_[chain.last_index]) = rows_.size();
    chain.last_index = rows_.size();
  }
  rows_.add_row(execution_.save_variables(variables_, values_));
||||||| f3cb858 (Restore the tree of 0.2.0)
  memory_.add_bytes(2 * sizeof(size_t));
  next_indexes_.push_back(kNoRow);
  if (evaluate_key(keys_, execution_, key_)) {
    const auto [chain, is_new] = chains_.insert_key(key_);
    (is_new ? chain.first_index : next_indexes_[chain.last_index]) = rows_.size();
    chain.last_index = rows_.size();
  }
  rows_.add_row(execution_.save_variables(variables_, values_));
=======
  evaluate_row();
  add_values(key_);
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)
}

<<<<<<< HEAD
JoinTable::Chain JoinTable::find_rows(const Expressions& probes, Execution& execution,
                                      std::string& key_buffer) const {
  const std::optional<bool> has_key = try_evaluate_key(probes, execution, key_buffer);
  if (!has_key.has_value()) {
    return rows_.size() == 0 ? Chain() : Chain{0, rows_.size() - 1, /*has_all_rows=*/true};
  }
  const Chain* chain = *has_key ? chains_.find_key(key_buffer) : nullptr;
  return chain != nullptr ? *chain : Chain();
||||||| f3cb858 (Restore the tree of 0.2.0)
JoinTable::Chain JoinTable::find_rows(const Expressions& probes, Execution& execution,
                                      std::string& key_buffer) const {
  const Chain* chain =
      evaluate_key(probes, execution, key_buffer) ? chains_.find_key(key_buffer) : nullptr;
  return chain != nullptr ? *chain : Chain();
=======
PackedRow JoinTable::pack_row() {
  evaluate_row();
  return {key_, values_, buffer_};
}

void JoinTable::add_packed_row(PackedRow row) {
  row.unpack_values(values_);
  add_values(row.get_key());
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)
}

void JoinTable::restore_row(size_t index, Execution& execution) const {
  runtime::yield_if_due();
  execution.restore_variables(variables_, rows_[index]);
}

}  // namespace walshift::sql
