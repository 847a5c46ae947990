#include "sql/executor/row_lock.h"

#include <absl/functional/function_ref.h>

#include <algorithm>

#include "common/activity_counters.h"
#include "sql/executor/evaluator.h"
#include "sql/executor/subquery.h"
#include "sql/executor/update_reserver.h"

namespace walshift::sql {
namespace {

using transaction::LockedRow;
using enum UpdateReserver::Outcome;

bool is_read_committed(const Execution& execution) {
  return execution.get_transaction().get_options().isolation_level ==
         transaction::IsolationLevel::kReadCommitted;
}

// Publishes `row` if `is_match`, and otherwise releases its lock. Returns `is_match`.
bool keep_row_if(bool is_match, std::optional<LockedRow>& row, Execution& execution) {
  if (is_match) {
    execution.get_locked_row() = std::move(row);
  } else {
    execution.get_transaction().get_row_locker().unlock_row(*row);
  }
  return is_match;
}

RowStream open_key_stream(const LockByKey& step, Execution& execution) {
  const FromItem* item = step.item;
  const std::optional<std::string> key = evaluate_row_key(*item->table, step.path, execution);
  if (!key) {
    co_return;
  }
  ScanCounter counter(item->table->oid, /*uses_index=*/true);
  if (const auto outcome =
          UpdateReserver::try_reserve_row(*item, *key, /*is_scanned=*/false, execution);
      outcome != kRefused) {
    counter.count_scan();
    if (outcome == kReserved) {
      counter.count_row();
      co_yield RowReady{};
    }
    co_return;
  }
  // A guard that fails on the snapshot must not wait for the row's other reservations.
  if (execution.get_reserver() != nullptr && !step.conditions.empty()) {
    for (RowStream rows = step.snapshot_plan.open_stream(execution); rows.advance();) {
      co_yield RowReady{};
    }
    co_return;
  }
  std::optional<LockedRow> row = execution.get_transaction().get_row_locker().lock_scanned_row(
      *item->table, *key, item->wait_policy, item->lock_mode);
  counter.count_scan();
  if (!row || row->is_written_by_statement) {
    co_return;
  }
  counter.count_row();
  execution.copy_to_variables(item->variables, row->values);
  // The confirmed version may fail the conditions, so the row count tells about this one.
  if (!step.conditions.empty()) {
    execution.get_transaction().get_row_locker().reveal_row(*row);
  }
  if (keep_row_if(row->key == *key && evaluate_conditions(step.conditions, execution), row,
                  execution)) {
    co_yield RowReady{};
  }
}

void append_variables(const FromItem& item, Variables& variables) {
  std::ranges::copy(list_variables(item.variables), std::back_inserter(variables));
  for (const FromItem& child : item.children) {
    append_variables(child, variables);
  }
}

bool recheck_condition(const LockRows& step, const Expression& condition, Execution& execution) {
  if (condition.kind == ExpressionKind::kAnd) {
    return std::ranges::all_of(condition.arguments, [&](const Expression& argument) {
      return recheck_condition(step, argument, execution);
    });
  }
  return step.joined_tests.contains(&condition) ||
         evaluate_expression(condition, execution).is_true();
}

bool recheck_condition(const LockRows& step, const std::optional<Expression>& condition,
                       Execution& execution) {
  return !condition || recheck_condition(step, *condition, execution);
}

// Produces the rows that FROM items have in a recheck. Each function calls `accept_row` with them,
// and returns true as soon as that does.
struct ItemRecheck {
  using AcceptRow = absl::FunctionRef<bool()>;

  const LockRows& step;
  Execution& execution;
  bool ignores_presence = false;

  bool recheck_items(std::span<const FromItem* const> items, AcceptRow accept_row) const {
    return items.empty() ? accept_row() : recheck_item(*items[0], [&] {
      return recheck_items(items.subspan(1), accept_row);
    });
  }

  bool recheck_item(const FromItem& item, AcceptRow accept_row) const {
    execution.check_stack_depth();
    if (const auto entry = step.rescans.find(&item); entry != step.rescans.end()) {
      const auto is_null = [&](VariableIndex each) {
        return execution.get_variable(each).is_null();
      };
      if (!std::ranges::all_of(entry->second.columns, is_null) && accept_row()) {
        return true;
      }
      for (RowStream rows = entry->second.plan.open_stream(execution); rows.advance();) {
        if (accept_row()) {
          return true;
        }
      }
      return false;
    }
    if (const auto entry = step.presence_variables.find(&item);
        entry != step.presence_variables.end()) {
      if (!ignores_presence && execution.get_variable(entry->second).is_null()) {
        return false;
      }
      const auto accept_input = [&] { return recompute_row(item) && accept_row(); };
      return item.query && item.query->from ? recheck_item(*item.query->from, accept_input)
                                            : accept_input();
    }
    if (item.kind != FromKind::kJoin || item.join_kind == JoinKind::kFull) {
      return accept_row();
    }
    const size_t first_index = item.join_kind == JoinKind::kRight ? 1 : 0;
    return recheck_item(item.children[first_index], [&] {
      return recheck_join(item, item.children[1 - first_index], accept_row);
    });
  }

  // Computes the row of `item` from the current rows of its FROM list, if they qualify.
  bool recompute_row(const FromItem& item) const {
    const Query* query = item.query.get();
    if (query != nullptr && !(recheck_condition(step, query->where, execution) &&
                              evaluate_condition(query->late_filter, execution))) {
      return false;
    }
    for (uint32_t i = 0; i < item.variables.count; ++i) {
      execution.get_variable(item.variables.first + i) = evaluate_expression(
          query != nullptr ? query->outputs[i].expression : item.rows[0][i], execution);
    }
    return true;
  }

  // An outer join whose condition has become false produces NULL for its `second` side, which
  // never has a locked table.
  bool recheck_join(const FromItem& join, const FromItem& second, AcceptRow accept_row) const {
    const bool is_outer = join.join_kind != JoinKind::kInner;
    const ItemRecheck recheck{step, execution,
                              is_outer ? can_start_to_match(second) : ignores_presence};
    bool has_match = false;
    const bool is_accepted = recheck.recheck_item(second, [&] {
      const bool is_match = recheck_condition(step, join.condition, execution);
      has_match |= is_match;
      return is_match && accept_row();
    });
    if (has_match || !is_outer) {
      return is_accepted;
    }
    Variables variables;
    append_variables(second, variables);
    types::Row values;
    execution.save_variables(variables, values);
    execution.clear_variables(variables);
    if (accept_row()) {
      return true;
    }
    execution.restore_variables(variables, values);  // For the next row of a rescan.
    return false;
  }

  // True if `item` needs no row that the snapshot's version has matched.
  bool can_start_to_match(const FromItem& item) const {
    if (item.kind == FromKind::kJoin) {
      return item.join_kind != JoinKind::kFull && can_start_to_match(item.children[0]) &&
             can_start_to_match(item.children[1]);
    }
    return step.rescans.contains(&item) ||
           (step.presence_variables.contains(&item) &&
            (!item.query || !item.query->from || can_start_to_match(*item.query->from)));
  }
};

// Evaluates the bindings of `join`. For a hashed test, also appends its probe key to `keys` and
// returns true: such a test leaves no row in the frame, but equal keys match the same row.
bool evaluate_probe(const SemiJoin& join, Execution& execution, std::vector<std::string>& keys) {
  for (const Expression* binding : join.bindings) {
    execution.get_variable(binding->index) = evaluate_expression(binding->arguments[0], execution);
  }
  const auto& hashed_tests = execution.get_subplans().hashed_tests;
  const auto entry = hashed_tests.find(join.test);
  if (entry == hashed_tests.end()) {
    return false;
  }
  evaluate_key(entry->second.probes, execution, keys.emplace_back());
  return true;
}

// Leaves the first matching row of each semi-join in the frame. Returns the probe keys.
std::vector<std::string> find_semi_join_rows(const LockRows& step, Execution& execution) {
  std::vector<std::string> probe_keys;
  for (const SemiJoin& join : step.semi_joins) {
    if (!evaluate_probe(join, execution, probe_keys)) {
      evaluate_expression(*join.test, execution);
    }
  }
  return probe_keys;
}

bool recheck_semi_joins(const LockRows& step, const std::vector<std::string>& snapshot_probe_keys,
                        Execution& execution) {
  std::vector<std::string> probe_keys;
  for (const SemiJoin& join : step.semi_joins) {
    if (!evaluate_probe(join, execution, probe_keys) &&
        !evaluate_conditions(join.conditions, execution)) {
      return false;
    }
  }
  return probe_keys == snapshot_probe_keys;
}

bool recheck_conditions(const LockRows& step, const std::vector<std::string>& snapshot_probe_keys,
                        Execution& execution) {
  return ItemRecheck{step, execution}.recheck_items(step.items, [&] {
    return recheck_condition(step, *step.where, execution) &&
           recheck_semi_joins(step, snapshot_probe_keys, execution);
  });
}

// Returns whether the input row still qualifies. Sets `snapshot_values` if it changed the frame.
bool lock_targets(const LockRows& step, Execution& execution,
                  std::optional<types::Row>& snapshot_values) {
  std::optional<LockedRow> row;
  std::vector<std::string> probe_keys;
  for (const auto& [item, row_key_variable] : step.targets) {
    const std::string_view key = execution.get_variable(row_key_variable).get_bytes();
    if (step.targets.size() == 1) {
      if (const auto outcome =
              UpdateReserver::try_reserve_row(*item, key, /*is_scanned=*/true, execution);
          outcome != kRefused) {
        return outcome == kReserved;
      }
    }
    row = execution.get_transaction().get_row_locker().lock_scanned_row(
        *item->table, key, item->wait_policy, item->lock_mode);
    if (!row || row->is_written_by_statement) {
      return false;
    }
    if (row->is_newer_than_snapshot) {
      if (!snapshot_values) {
        execution.save_variables(step.input_variables, snapshot_values.emplace());
        probe_keys = find_semi_join_rows(step, execution);
      }
      execution.copy_to_variables(item->variables, row->values);
    }
  }
  return keep_row_if(!snapshot_values || recheck_conditions(step, probe_keys, execution), row,
                     execution);
}

}  // namespace

RowStream LockByKey::open_stream(Execution& execution) const {
  const transaction::StatementView& view = execution.get_transaction().get_visibility().get_view();
  const bool would_read_wait = view.snapshot->lsn < view.dependency_lsn;
  return conditions.empty() || (would_read_wait && is_read_committed(execution))
             ? open_key_stream(*this, execution)
             : snapshot_plan.open_stream(execution);
}

RowStream LockRows::open_stream(Execution& execution) const {
  for (RowStream rows = input.open_stream(execution); rows.advance();) {
    std::optional<types::Row> snapshot_values;
    if (lock_targets(*this, execution, snapshot_values)) {
      co_yield RowReady{};
    }
    // A join continues with the row that it read.
    if (snapshot_values) {
      execution.restore_variables(input_variables, *snapshot_values);
    }
  }
}

}  // namespace walshift::sql
