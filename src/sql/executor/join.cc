#include "sql/executor/join.h"

#include "runtime/task.h"
#include "sql/executor/evaluator.h"

namespace walshift::sql {
namespace {

struct JoinTable {
  explicit JoinTable(Execution& execution) : rows(execution), row_indexes(execution) {}

  // Returns false as soon as the rows exceed `max_memory_size`.
  bool add_rows(const Operator& input, const Expressions& keys, const Variables& variables,
                Execution& execution, size_t max_memory_size = SIZE_MAX) {
    std::string key;
    for (RowStream stream = input.open_stream(execution); stream.advance();) {
      if (evaluate_key(keys, execution, key)) {
        row_indexes.insert_key(key).first.push_back(rows.size());
      }
      rows.add_row(execution.save_variables(variables));
      if (rows.get_memory_size() > max_memory_size) {
        return false;
      }
    }
    return true;
  }

  std::span<const size_t> find_rows(const Expressions& keys, Execution& execution,
                                    std::string& key) {
    const auto* indexes = evaluate_key(keys, execution, key) ? row_indexes.find_key(key) : nullptr;
    return indexes != nullptr ? std::span<const size_t>(*indexes) : std::span<const size_t>();
  }

  RowBuffer rows;
  KeyMap<absl::InlinedVector<size_t, 2>> row_indexes;
};

struct LookupState {
  size_t scan_count = 0;
  std::optional<JoinTable> table;
};

RowStream open_lookup_stream(const CachedLookup& lookup, JoinTable& table, Execution& execution) {
  std::string key;
  for (const size_t index : table.find_rows(lookup.probes, execution, key)) {
    runtime::yield_if_due();
    execution.restore_variables(lookup.saved_variables, table.rows[index]);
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
  JoinTable table(execution);
  table.add_rows(right, right_keys, right_variables, execution);
  std::vector<bool> is_matched(table.rows.size());
  std::string key;
  for (; has_left_row; has_left_row = left_rows.advance()) {
    bool has_match = false;
    for (const size_t index : table.find_rows(left_keys, execution, key)) {
      runtime::yield_if_due();
      execution.restore_variables(right_variables, table.rows[index]);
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
  for (size_t index = 0; index < table.rows.size(); ++index) {
    runtime::yield_if_due();
    if (!is_matched[index]) {
      execution.restore_variables(right_variables, table.rows[index]);
      co_yield RowReady{};
    }
  }
}

RowStream CachedLookup::open_stream(Execution& execution) const {
  constexpr size_t kUncachedScanCount = 2;
  LookupState& state = execution.get_state(this, [] { return LookupState(); });
  if (state.scan_count++ == kUncachedScanCount &&
      !state.table.emplace(execution).add_rows(input, keys, saved_variables, execution,
                                               kMaxExecutionMemory / 8)) {
    state.table.reset();
  }
  return state.table ? open_lookup_stream(*this, *state.table, execution)
                     : input.open_stream(execution);
}

}  // namespace walshift::sql
