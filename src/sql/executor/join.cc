#include "sql/executor/join.h"

#include "runtime/task.h"
#include "sql/executor/evaluator.h"
#include "sql/executor/join_table.h"
#include "sql/executor/parallel_scan.h"

namespace walshift::sql {
namespace {

using Chain = JoinTable::Chain;

struct LookupState {
  size_t scan_count = 0;
  std::optional<JoinTable> table;
  std::optional<RowStream> unhashed_rows;  // Set while `table` is incomplete.
  bool has_failed = false;  // A Prefilter can ignore the error, and the table then lacks rows.

  bool is_complete() const { return table && !unhashed_rows; }

  void hash_rows(size_t max_row_count) {
    while (unhashed_rows && max_row_count-- > 0) {
      if (has_failed || table->is_too_large()) {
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

RowStream open_lookup_stream(const CachedLookup& lookup, const JoinTable& table,
                             Execution& execution) {
  std::string key;
  for (Chain chain = table.find_rows(lookup.probes, execution, key); chain.has_rows();) {
    table.restore_row(table.pop_row(chain), execution);
    co_yield RowReady{};
  }
}

// Counts one scan of `lookup`, and hashes its share of the rows.
const LookupState& advance_lookup_state(const CachedLookup& lookup, Execution& execution) {
  constexpr size_t kUncachedScanCount = 2;
  constexpr size_t kUncachedLookupCount = 2048;
  constexpr size_t kHashedRowsPerLookup = 4;
  LookupState& state = execution.get_state(&lookup, [] { return LookupState(); });
  if (state.scan_count++ == (lookup.index_lookup ? kUncachedLookupCount : kUncachedScanCount)) {
    state.table.emplace(lookup.keys, lookup.saved_variables, execution, lookup.defers_key_errors);
    state.unhashed_rows = lookup.input.open_stream(execution);
  }
  try {
    state.hash_rows(lookup.index_lookup ? kHashedRowsPerLookup : SIZE_MAX);
  } catch (const Error&) {
    state.has_failed = true;
    throw;
  }
  return state;
}

// Returns the leader's table in a worker. Otherwise builds `own_table`.
const JoinTable& prepare_table(const HashJoin& join, Execution& execution,
                               std::optional<JoinTable>& own_table) {
  ParallelScan* parallel_scan = execution.get_parallel_scan();
  if (execution.get_leader() != nullptr) {
    return parallel_scan->get_table(join);
  }
  JoinTable& table = own_table.emplace(join.right_keys, join.right_variables, execution,
                                       !join.unhashed_conditions.empty());
  for (RowStream rows = join.right.open_stream(execution); rows.advance();) {
    table.add_row();
  }
  if (parallel_scan != nullptr) {
    parallel_scan->share_table(join, table);
  }
  return table;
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
  std::optional<JoinTable> own_table;
  const JoinTable& table = prepare_table(*this, execution, own_table);
  std::vector<bool> is_matched(kind == JoinKind::kFull ? table.get_row_count() : 0);
  std::string key;
  for (; has_left_row; has_left_row = left_rows.advance()) {
    bool has_match = false;
    for (Chain chain = table.find_rows(left_keys, execution, key); chain.has_rows();) {
      const size_t index = table.pop_row(chain);
      table.restore_row(index, execution);
      if (evaluate_conditions(chain.has_all_rows ? unhashed_conditions : conditions, execution)) {
        has_match = true;
        if (kind == JoinKind::kFull) {
          is_matched[index] = true;
        }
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
      table.restore_row(index, execution);
      co_yield RowReady{};
    }
  }
}

bool CachedLookup::is_hashing(const Execution& execution) const {
  const auto* state = execution.find_state<LookupState>(this);
  return state != nullptr && state->unhashed_rows;
}

RowStream CachedLookup::open_stream(Execution& execution) const {
  const Execution* leader = execution.get_leader();
  const LookupState* state = leader != nullptr ? leader->find_state<LookupState>(this)
                                               : &advance_lookup_state(*this, execution);
  if (state != nullptr && state->is_complete()) {
    return open_lookup_stream(*this, *state->table, execution);
  }
  return (index_lookup ? index_lookup : input).open_stream(execution);
}

}  // namespace walshift::sql
