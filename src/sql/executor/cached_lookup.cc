#include "common/check.h"
#include "runtime/task.h"
#include "sql/executor/evaluator.h"
#include "sql/executor/join.h"
#include "sql/executor/join_table.h"
#include "sql/executor/spilled_map.h"

namespace walshift::sql {
namespace {

// Number 0 holds the count of the spilled rows with `key`, which are numbered from 1.
std::string make_spill_key(std::string_view key, size_t number) {
  return fmt::format("{}:{}", key, number);
}

size_t count_spilled_rows(const SpilledMap& rows, std::string_view key) {
  std::string count;
  return rows.read_value(make_spill_key(key, 0), count) ? std::stoul(count) : 0;
}

void spill_row(SpilledMap& rows, PackedRow row) {
  const size_t number = count_spilled_rows(rows, row.get_key()) + 1;
  rows.put_value(make_spill_key(row.get_key(), 0), std::to_string(number));
  rows.put_value(make_spill_key(row.get_key(), number), row.get_bytes());
}

struct LookupState {
  size_t scan_count = 0;
  std::optional<JoinTable> table;
  std::optional<RowStream> unhashed_rows;    // Set while `table` is incomplete.
  std::unique_ptr<SpilledMap> spilled_rows;  // They follow those of `table`.

  bool is_complete() const { return table && !unhashed_rows; }

  void hash_all_rows(Execution& execution) {
    while (unhashed_rows && !table->has_failed_key() && unhashed_rows->advance()) {
      if (!spilled_rows && table->is_full()) {
        spilled_rows = make_spilled_map(execution);
      }
      spilled_rows ? spill_row(*spilled_rows, table->pack_row()) : table->add_row();
    }
    unhashed_rows.reset();
    if (table && table->has_failed_key()) {
      table.reset();
      spilled_rows.reset();
    }
  }

  // Abandons a table that becomes too large.
  void hash_rows(size_t max_row_count) {
    while (unhashed_rows && max_row_count-- > 0) {
      if (table->is_too_large() || table->has_failed_key()) {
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

RowStream open_lookup_stream(const CachedLookup& lookup, const LookupState& state,
                             Execution& execution) {
  std::string key;
  const std::optional<bool> has_key =
      try_evaluate_key(lookup.probes, execution, key, lookup.defers_key_errors);
  if (!has_key.has_value()) {
    for (RowStream rows = lookup.input.open_stream(execution); rows.advance();) {
      co_yield RowReady{};
    }
  }
  if (!has_key.value_or(false)) {
    co_return;
  }
  const JoinTable& table = *state.table;
  for (JoinTable::Chain chain = table.find_rows(key); chain.has_rows();) {
    table.restore_row(table.pop_row(chain), execution);
    co_yield RowReady{};
  }
  const size_t count = state.spilled_rows ? count_spilled_rows(*state.spilled_rows, key) : 0;
  std::string bytes;
  types::Row values;
  for (size_t number = 1; number <= count; ++number) {
    runtime::yield_if_due();
    WALSHIFT_CHECK(state.spilled_rows->read_value(make_spill_key(key, number), bytes));
    PackedRow(bytes).unpack_values(values);
    execution.restore_variables(lookup.saved_variables, values);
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
  lookup.index_lookup ? state.hash_rows(kHashedRowsPerLookup) : state.hash_all_rows(execution);
  return state;
}

}  // namespace

bool CachedLookup::is_hashing(const Execution& execution) const {
  const auto* state = execution.find_state<LookupState>(this);
  return state != nullptr && state->unhashed_rows;
}

RowStream CachedLookup::open_stream(Execution& execution) const {
  const Execution* leader = execution.get_leader();
  const LookupState* state = leader != nullptr ? leader->find_state<LookupState>(this)
                                               : &advance_lookup_state(*this, execution);
  if (state != nullptr && state->is_complete()) {
    return open_lookup_stream(*this, *state, execution);
  }
  return (index_lookup ? index_lookup : input).open_stream(execution);
}

}  // namespace walshift::sql
