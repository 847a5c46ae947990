#include "sql/executor/join.h"

#include "runtime/task.h"
#include "sql/executor/evaluator.h"
#include "sql/executor/join_table.h"
#include "sql/executor/parallel_scan.h"
#include "sql/executor/partitioner.h"

namespace walshift::sql {
namespace {

using Chain = JoinTable::Chain;

// Returns the leader's table in a worker. Otherwise builds `own_table`.
const JoinTable& prepare_table(const HashJoin& join, Execution& execution,
                               std::optional<JoinTable>& own_table, Partitioner& partitioner) {
  ParallelScan* parallel_scan = execution.get_parallel_scan();
  if (execution.get_leader() != nullptr) {
    return parallel_scan->get_table(join);
  }
  JoinTable& table = own_table.emplace(join.right_keys, join.right_variables, execution,
                                       !join.unhashed_conditions.empty());
  for (RowStream rows = join.right.open_stream(execution); rows.advance();) {
    if (partitioner.has_spilled() || table.is_full()) {
      partitioner.add_right_row(table.pack_row());
    } else {
      table.add_row();
    }
  }
  // Workers start only if they have all right rows.
  if (parallel_scan != nullptr && !partitioner.has_spilled()) {
    parallel_scan->share_table(join, table);
  }
  return table;
}

void load_partition(Partitioner& partitioner, JoinTable& table) {
  for (SpillQueue& rows = partitioner.get_right_rows(); rows.has_rows() && !table.is_full();) {
    runtime::yield_if_due();
    table.add_packed_row(rows.read_row());
  }
  partitioner.add_unread_right_rows();
}

// The left row of a hash join, which can meet right rows in several passes.
class Probe {
 public:
  Probe(const HashJoin& join, Partitioner& partitioner, Execution& execution)
      : join_(join), partitioner_(partitioner), execution_(execution) {}

  // Returns the candidates for the row that the left stream has just produced.
  Chain find_rows(const JoinTable& table) {
    if (!is_spilled_) {
      has_match = false;
      const std::optional<bool> has_key =
          table.has_failed_key() ? std::nullopt
                                 : try_evaluate_key(join_.left_keys, execution_, key_,
                                                    !join_.unhashed_conditions.empty());
      has_key_ = has_key.value_or(true);
      if (!has_key.has_value()) {
        key_.clear();
        partitioner_.merge_partitions();
      }
    }
    return !has_key_ ? Chain() : is_unhashed() ? table.get_all_rows() : table.find_rows(key_);
  }

  // Returns what the candidates of find_rows must satisfy.
  const Expressions& get_conditions() const {
    return is_unhashed() ? join_.unhashed_conditions : join_.conditions;
  }

  // True if further matches cannot change the result.
  bool is_decided() const {
    return has_match && join_.output != HashJoin::Output::kPairs && join_.preserves_left();
  }

  // Returns false if no later pass needs the row.
  bool try_spill_row() {
    if (!partitioner_.has_spilled() || !has_key_ || is_decided() ||
        !partitioner_.may_have_right_key(key_)) {
      return false;
    }
    execution_.save_variables(join_.left_variables, values_);
    values_.push_back(types::Value::from_bool(has_match));
    partitioner_.add_left_row(PackedRow(key_, values_, buffer_));
    return true;
  }

  // Returns the left stream of a later pass.
  RowStream open_spilled_stream() {
    is_spilled_ = has_key_ = true;
    for (SpillQueue& rows = partitioner_.get_left_rows(); rows.has_rows();) {
      runtime::yield_if_due();
      const PackedRow row = rows.read_row();
      key_ = row.get_key();
      row.unpack_values(values_);
      has_match = values_.back().get_bool();
      execution_.restore_variables(join_.left_variables, values_);
      co_yield RowReady{};
    }
  }

  bool has_match = false;  // In any pass so far.

 private:
  // True if a key has failed, so that the row must meet every right row.
  bool is_unhashed() const { return key_.empty() && !join_.left_keys.empty(); }

  const HashJoin& join_;
  Partitioner& partitioner_;
  Execution& execution_;
  bool is_spilled_ = false;
  bool has_key_ = false;  // False if the key has a NULL.
  std::string key_;
  types::Row values_;
  std::string buffer_;
};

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

void HashJoin::swap_sides() {
  std::swap(left, right);
  std::swap(left_keys, right_keys);
  std::swap(left_variables, right_variables);
  kind = kind == JoinKind::kLeft ? JoinKind::kRight : kind;
}

RowStream HashJoin::open_stream(Execution& execution) const {
  execution.check_stack_depth();
  RowStream left_rows = left.open_stream(execution);
  bool has_left_row = left_rows.advance();
  if (!has_left_row && !preserves_right()) {
    co_return;
  }
  std::optional<JoinTable> own_table;
  Partitioner partitioner(execution);
  const JoinTable* table = &prepare_table(*this, execution, own_table, partitioner);
  Probe probe(*this, partitioner, execution);
  while (true) {
    std::vector<bool> is_matched(preserves_right() ? table->get_row_count() : 0);
    for (; has_left_row; has_left_row = left_rows.advance()) {
      for (Chain chain = probe.find_rows(*table); chain.has_rows() && !probe.is_decided();) {
        const size_t index = table->pop_row(chain);
        if (output != Output::kPairs && preserves_right() && is_matched[index]) {
          // Without conditions, the rest of the chain has matched too.
          chain = probe.get_conditions().empty() ? Chain() : chain;
          runtime::yield_if_due();
          continue;
        }
        table->restore_row(index, execution);
        if (!evaluate_conditions(probe.get_conditions(), execution)) {
          continue;
        }
        probe.has_match = true;
        if (preserves_right()) {
          is_matched[index] = true;
        }
        if (output == Output::kPairs) {
          co_yield RowReady{};
        }
      }
      if (!probe.try_spill_row() && preserves_left() &&
          probe.has_match == (output == Output::kMatched)) {
        execution.clear_variables(right_variables);
        co_yield RowReady{};
      }
    }
    for (size_t index = 0; index < is_matched.size(); ++index) {
      runtime::yield_if_due();
      if (is_matched[index] == (output == Output::kMatched)) {
        execution.clear_variables(left_variables);
        table->restore_row(index, execution);
        co_yield RowReady{};
      }
    }
    do {
      if (!partitioner.start_next_pass()) {
        co_return;
      }
    } while (!partitioner.get_left_rows().has_rows() && !preserves_right());
    table = &own_table.emplace(right_keys, right_variables, execution, /*defers_key_errors=*/false);
    load_partition(partitioner, *own_table);
    left_rows = probe.open_spilled_stream();
    has_left_row = left_rows.advance();
  }
}

}  // namespace walshift::sql
