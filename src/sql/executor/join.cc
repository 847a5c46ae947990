#include "sql/executor/join.h"

#include "runtime/task.h"
#include "sql/executor/buffers.h"
#include "sql/executor/evaluator.h"

namespace walshift::sql {
namespace {

constexpr size_t kNoRow = SIZE_MAX;

// The rows with one key.
struct Chain {
  size_t first_index = kNoRow;
  size_t last_index = kNoRow;
};

// The rows of each key are linked in input order.
class JoinTable {
 public:
  JoinTable(const Expressions& keys, const Variables& variables, Execution& execution)
      : keys_(keys),
        variables_(variables),
        execution_(execution),
        memory_(execution, "a hash join"),
        rows_(execution, "a hash join"),
        chains_(execution) {}

  size_t get_row_count() const { return rows_.size(); }

  // True if a table that only saves time should be abandoned.
  bool is_too_large() const {
    const size_t size = rows_.get_memory_size() + chains_.get_memory_size() + memory_.get_size();
    return size > get_statement_memory_limit() / 4 || memory_.is_scarce();
  }

  // Adds the row that is in the frame.
  void add_row() {
    memory_.add_bytes(2 * sizeof(size_t));
    next_indexes_.push_back(kNoRow);
    if (evaluate_key(keys_, execution_, key_)) {
      const auto [chain, is_new] = chains_.insert_key(key_);
      (is_new ? chain.first_index : next_indexes_[chain.last_index]) = rows_.size();
      chain.last_index = rows_.size();
    }
    rows_.add_row(execution_.save_variables(variables_, values_));
  }

  Chain find_rows(const Expressions& probes) {
    const Chain* chain = evaluate_key(probes, execution_, key_) ? chains_.find_key(key_) : nullptr;
    return chain != nullptr ? *chain : Chain();
  }

  // Removes the first row from `chain`, and returns its index.
  size_t pop_row(Chain& chain) const {
    const size_t index = chain.first_index;
    chain.first_index = index == chain.last_index ? kNoRow : next_indexes_[index];
    return index;
  }

  void restore_row(size_t index) const {
    runtime::yield_if_due();
    execution_.restore_variables(variables_, rows_[index]);
  }

 private:
  const Expressions& keys_;
  const Variables& variables_;
  Execution& execution_;
  OperatorMemory memory_;
  RowBuffer rows_;
  KeyMap<Chain> chains_;
  std::vector<size_t> next_indexes_;
  std::string key_;
  types::Row values_;
};

struct LookupState {
  size_t scan_count = 0;
  std::optional<JoinTable> table;
  std::optional<RowStream> unhashed_rows;  // Set while `table` is incomplete.

  void hash_rows(size_t max_row_count) {
    while (unhashed_rows && max_row_count-- > 0) {
      if (table->is_too_large()) {
        table.reset();
        unhashed_rows.reset();
      } else if (unhashed_rows->advance()) {
        table->add_row();
      } else {
        unhashed_rows.reset();
      }
    }
  }
};

RowStream open_lookup_stream(const CachedLookup& lookup, JoinTable& table) {
  for (Chain chain = table.find_rows(lookup.probes); chain.first_index != kNoRow;) {
    table.restore_row(table.pop_row(chain));
    co_yield RowReady{};
  }
}

}  // namespace

RowStream NestedLoopJoin::open_stream(Execution& execution) const {
  execution.check_stack_depth();
  for (RowStream left_rows = left.open_stream(execution); left_rows.advance();) {
    bool has_match = false;
    for (RowStream right_rows = right.open_stream(execution); right_rows.advance();) {
      has_match = true;
      co_yield RowReady{};
    }
    if (!has_match && keeps_unmatched_left) {
      execution.clear_variables(right_variables);
      co_yield RowReady{};
    }
  }
}

RowStream HashJoin::open_stream(Execution& execution) const {
  execution.check_stack_depth();
  RowStream left_rows = left.open_stream(execution);
  bool has_left_row = left_rows.advance();
  if (!has_left_row && kind != JoinKind::kFull) {
    co_return;
  }
  JoinTable table(right_keys, right_variables, execution);
  for (RowStream right_rows = right.open_stream(execution); right_rows.advance();) {
    table.add_row();
  }
  std::vector<bool> is_matched(table.get_row_count());
  for (; has_left_row; has_left_row = left_rows.advance()) {
    bool has_match = false;
    for (Chain chain = table.find_rows(left_keys); chain.first_index != kNoRow;) {
      const size_t index = table.pop_row(chain);
      table.restore_row(index);
      if (evaluate_conditions(conditions, execution)) {
        has_match = true;
        is_matched[index] = true;
        co_yield RowReady{};
      }
    }
    if (!has_match && kind != JoinKind::kInner) {
      execution.clear_variables(right_variables);
      co_yield RowReady{};
    }
  }
  if (kind != JoinKind::kFull) {
    co_return;
  }
  execution.clear_variables(left_variables);
  for (size_t index = 0; index < table.get_row_count(); ++index) {
    runtime::yield_if_due();
    if (!is_matched[index]) {
      table.restore_row(index);
      co_yield RowReady{};
    }
  }
}

RowStream CachedLookup::open_stream(Execution& execution) const {
  constexpr size_t kUncachedScanCount = 2;
  constexpr size_t kUncachedLookupCount = 2048;
  constexpr size_t kHashedRowsPerLookup = 4;
  LookupState& state = execution.get_state(this, [] { return LookupState(); });
  if (state.scan_count++ == (index_lookup ? kUncachedLookupCount : kUncachedScanCount)) {
    state.table.emplace(keys, saved_variables, execution);
    state.unhashed_rows = input.open_stream(execution);
  }
  state.hash_rows(index_lookup ? kHashedRowsPerLookup : SIZE_MAX);
  if (state.table && !state.unhashed_rows) {
    return open_lookup_stream(*this, *state.table);
  }
  return (index_lookup ? index_lookup : input).open_stream(execution);
}

}  // namespace walshift::sql
