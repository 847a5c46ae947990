#include "sql/executor/join_table.h"

#include "runtime/task.h"
#include "sql/executor/evaluator.h"

namespace walshift::sql {

JoinTable::JoinTable(const Expressions& keys, const Variables& variables, Execution& execution)
    : keys_(keys),
      variables_(variables),
      execution_(execution),
      memory_(execution, "a hash join"),
      rows_(execution, "a hash join"),
      chains_(execution) {}

bool JoinTable::is_too_large() const {
  const size_t size = rows_.get_memory_size() + chains_.get_memory_size() + memory_.get_size();
  return size > get_statement_memory_limit() / 4 || memory_.is_scarce();
}

void JoinTable::add_row() {
  memory_.add_bytes(2 * sizeof(size_t));
  next_indexes_.push_back(kNoRow);
  if (evaluate_key(keys_, execution_, key_)) {
    const auto [chain, is_new] = chains_.insert_key(key_);
    (is_new ? chain.first_index : next_indexes_[chain.last_index]) = rows_.size();
    chain.last_index = rows_.size();
  }
  rows_.add_row(execution_.save_variables(variables_, values_));
}

JoinTable::Chain JoinTable::find_rows(const Expressions& probes, Execution& execution,
                                      std::string& key_buffer) const {
  const Chain* chain =
      evaluate_key(probes, execution, key_buffer) ? chains_.find_key(key_buffer) : nullptr;
  return chain != nullptr ? *chain : Chain();
}

void JoinTable::restore_row(size_t index, Execution& execution) const {
  runtime::yield_if_due();
  execution.restore_variables(variables_, rows_[index]);
}

}  // namespace walshift::sql
