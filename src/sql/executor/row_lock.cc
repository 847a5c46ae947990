#include "sql/executor/row_lock.h"

#include "common/activity_counters.h"
#include "sql/executor/enclosing_write.h"
#include "sql/executor/evaluator.h"
#include "sql/executor/partition_writer.h"
#include "sql/executor/update_reserver.h"
#include "transaction/keys.h"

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

// `leaf` is null unless the table of `item` is partitioned.
void store_locked_row(const FromItem& item, const catalog::PartitionNode* leaf,
                      const LockedRow& row, Execution& execution) {
  leaf != nullptr ? copy_partition_row(*leaf, row.values, item.variables.first, execution)
                  : execution.copy_to_variables(item.variables, row.values);
}

// Like evaluate_row_key, and locks the row's `leaf`. A primary key includes all partition keys.
std::optional<std::string> evaluate_partition_row_key(const LockByKey& step,
                                                      PartitionLocker& locker,
                                                      const catalog::PartitionNode*& leaf,
                                                      Execution& execution) {
  const std::vector<catalog::AttributeNumber>& columns = step.path.index->columns;
  absl::InlinedVector<types::Value, 4> values(columns.size());
  if (!evaluate_equalities(step.path.ranges[0], execution, values)) {
    return std::nullopt;
  }
  const std::span<types::Value> row = execution.get_variables(step.item->variables);
  for (size_t position = 0; position < columns.size(); ++position) {
    row[columns[position] - 1] = values[position];
  }
  leaf = &locker.lock_routed_leaf(row);
  return leaf->is_leaf() ? std::optional(transaction::make_row_key(*leaf->table, values))
                         : std::nullopt;
}

RowStream open_key_stream(const LockByKey& step, Execution& execution) {
  const FromItem* item = step.item;
  PartitionLocker locker(item->partitions, execution.get_transaction());
  const catalog::PartitionNode* leaf = nullptr;
  const std::optional<std::string> key =
      item->partitions.tree != nullptr ? evaluate_partition_row_key(step, locker, leaf, execution)
                                       : evaluate_row_key(*item->table, step.path, execution);
  if (!key) {
    co_return;
  }
  const catalog::Table& table = leaf != nullptr ? *leaf->table : *item->table;
  ScanCounter counter(table.oid, /*uses_index=*/true);
  if (const auto outcome =
          UpdateReserver::try_reserve_row(*item, leaf, *key, /*is_scanned=*/false, execution);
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
      table, *key, item->wait_policy, item->lock_mode);
  counter.count_scan();
  if (!row && leaf != nullptr && item->wait_policy != transaction::WaitPolicy::kSkip) {
    locker.check_route_unchanged(*leaf, execution.get_variables(item->variables));
  }
  if (!row || row->is_written_by_statement) {
    EnclosingWrite::check_skipped_row(execution.get_session(), *key);
    co_return;
  }
  counter.count_row();
  store_locked_row(*item, leaf, *row, execution);
  // The confirmed version may fail the conditions, so the row count tells about this one.
  if (!step.conditions.empty()) {
    execution.get_transaction().get_row_locker().reveal_row(*row);
  }
  if (keep_row_if(row->key == *key && evaluate_conditions(step.conditions, execution), row,
                  execution)) {
    co_yield RowReady{};
  }
}

// Returns whether the input row still qualifies. Sets `snapshot_values` if it changed the frame.
bool lock_targets(const LockRows& step, Execution& execution,
                  std::optional<types::Row>& snapshot_values) {
  std::optional<LockedRow> row;
  for (const auto& [item, row_key_variable] : step.targets) {
    const std::string_view key = execution.get_variable(row_key_variable).get_bytes();
    PartitionLocker locker(item->partitions, execution.get_transaction());
    const catalog::PartitionNode* leaf = nullptr;
    if (item->partitions.tree != nullptr && (leaf = locker.lock_scanned_leaf(key)) == nullptr) {
      return false;
    }
    if (step.targets.size() == 1) {
      if (const auto outcome =
              UpdateReserver::try_reserve_row(*item, leaf, key, /*is_scanned=*/true, execution);
          outcome != kRefused) {
        return outcome == kReserved;
      }
    }
    row = execution.get_transaction().get_row_locker().lock_scanned_row(
        leaf != nullptr ? *leaf->table : *item->table, key, item->wait_policy, item->lock_mode);
    if (!row && leaf != nullptr && item->wait_policy != transaction::WaitPolicy::kSkip) {
      locker.check_bounds_unchanged(*leaf);
    }
    if (!row || row->is_written_by_statement) {
      EnclosingWrite::check_skipped_row(execution.get_session(), key);
      return false;
    }
    if (row->is_newer_than_snapshot) {
      if (!snapshot_values) {
        execution.save_variables(step.recheck.variables, snapshot_values.emplace());
      }
      store_locked_row(*item, leaf, *row, execution);
    }
  }
  return keep_row_if(!snapshot_values || step.recheck.evaluate_steps(*snapshot_values, execution),
                     row, execution);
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
      execution.restore_variables(recheck.variables, *snapshot_values);
    }
  }
}

}  // namespace walshift::sql
