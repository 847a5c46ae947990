#pragma once

#include "sql/executor/buffers.h"
#include "sql/executor/spill_queue.h"

namespace walshift::sql {

// Like evaluate_key, but with `defers_errors` returns nullopt for a data exception.
std::optional<bool> try_evaluate_key(const Expressions& expressions, Execution& execution,
                                     std::string& key, bool defers_errors);

// The buffered side of a join. The rows of each key are linked in input order. The const methods
// are thread-safe. The constructor's arguments must outlive it.
class JoinTable {
 public:
  static constexpr size_t kNoRow = SIZE_MAX;

  // The rows with one key.
  struct Chain {
    size_t first_index = kNoRow;
    size_t last_index = kNoRow;
    bool has_all_rows = false;  // Instead, because a key or a probe has failed.

    bool has_rows() const { return first_index != kNoRow; }
  };

  // With `defers_key_errors`, a data exception in a key only sets has_failed_key.
  JoinTable(const Expressions& keys, const Variables& variables, Execution& execution,
            bool defers_key_errors);

  size_t get_row_count() const { return rows_.size(); }

  // If true, find_rows can miss rows, also those that pack_row has returned.
  bool has_failed_key() const { return has_failed_key_; }

  // True if a table that only saves time should be abandoned.
  bool is_too_large() const;

  // True if a hash join should spill its remaining rows.
  bool is_full() const { return exceeds_memory_share(get_memory_size(), execution_); }

  // Adds the row that is in the frame.
  void add_row();

  // Returns the row that is in the frame, valid until the next call.
  PackedRow pack_row();
  void add_packed_row(PackedRow row);

  // `key` is from a call of evaluate_key that returned true.
  Chain find_rows(std::string_view key) const {
    const Chain* chain = chains_.find_key(key);
    return chain != nullptr ? *chain : Chain();
  }

  Chain get_all_rows() const {
    return rows_.size() == 0 ? Chain() : Chain{0, rows_.size() - 1, /*has_all_rows=*/true};
  }

  // Removes the first row from `chain`, and returns its index.
  size_t pop_row(Chain& chain) const {
    const size_t index = chain.first_index;
    chain.first_index = index == chain.last_index ? kNoRow
                        : chain.has_all_rows      ? index + 1
                                                  : next_indexes_[index];
    return index;
  }

  void restore_row(size_t index, Execution& execution) const;

 private:
  size_t get_memory_size() const {
    return rows_.get_memory_size() + chains_.get_memory_size() + memory_.get_size();
  }
  void evaluate_row();
  void add_values(std::string_view key);

  const Expressions& keys_;
  const Variables& variables_;
  Execution& execution_;
  const bool defers_key_errors_;
  bool has_failed_key_ = false;
  OperatorMemory memory_;
  RowBuffer rows_;
  KeyMap<Chain> chains_;
  std::vector<size_t> next_indexes_;
  std::string key_;
  types::Row values_;
  std::string buffer_;
};

}  // namespace walshift::sql
