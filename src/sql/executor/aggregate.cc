#include "sql/executor/aggregate.h"

#include <algorithm>

#include "runtime/task.h"
<<<<<<< HEAD
#include "sql/executor/computed_key.h"
#include "sql/executor/evaluator.h"
||||||| f3cb858 (Restore the tree of 0.2.0)
#include "sql/executor/evaluator.h"
=======
#include "sql/executor/group_table.h"
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)
#include "sql/executor/parallel_scan.h"
<<<<<<< HEAD
#include "sql/executor/sorter.h"
||||||| f3cb858 (Restore the tree of 0.2.0)
#include "sql/executor/sorter.h"
#include "types/key_codec.h"
=======
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)

namespace walshift::sql {
namespace {

<<<<<<< HEAD
constexpr size_t kEstimatedAccumulatorSize = 192;

// One aggregate call within one group.
class AggregateState {
 public:
  AggregateState(const AggregateCall& aggregate, Execution& execution)
      : aggregate_(aggregate), accumulator_(aggregate.call.function->make_accumulator()) {
    if (aggregate.is_distinct) {
      seen_arguments_ = std::make_unique<KeySet>(execution);
    }
    // PostgreSQL passes DISTINCT arguments in sorted order, which array_agg exposes.
    if (aggregate.is_distinct || !aggregate.order_by.empty()) {
      sorter_ = std::make_unique<Sorter>(execution);
    }
  }

  size_t get_initial_size() const {
    return kEstimatedAccumulatorSize + (sorter_ ? 2 * (sizeof(Sorter) + sizeof(KeySet)) : 0);
  }

  void add_row(Execution& execution, OperatorMemory& memory) {
    if (!evaluate_condition(aggregate_.filter, execution)) {
      return;
    }
    // Most aggregates have at most one argument, which then needs no CallArguments.
    const Expression& call = aggregate_.call;
    if (sorter_ || retains_rows_ || call.arguments.size() > 1) {
      add_arguments(CallArguments(call, execution), execution, memory);
    } else if (call.arguments.empty()) {
      accumulator_->add_row({execution.get_session(), {}, {}, call.type});
    } else if (const types::Value value = evaluate_expression(call.arguments[0], execution);
               !value.is_null() || !call.function->is_strict) {
      accumulator_->add_row(
          {execution.get_session(), {&value, 1}, {&call.arguments[0].type, 1}, call.type});
    }
  }

  void add_arguments(const CallArguments& arguments, Execution& execution, OperatorMemory& memory) {
    if (arguments.skips_call()) {
      return;
    }
    if (retains_rows_) {
      memory.add_row(arguments.get_values());
    }
    if (sorter_) {
      buffer_arguments(arguments.get_values(), execution);
      // A small sort never fails, but there is one for each group.
      memory.check_limit();
    } else {
      accumulator_->add_row(arguments.get_call());
    }
  }

  // Requires can_run_in_parallel.
  void merge_state(AggregateState& other, Execution& execution, OperatorMemory& memory) {
    if (sorter_) {
      other.read_buffered_arguments(execution, [&](const CallArguments& arguments) {
        add_arguments(arguments, execution, memory);
      });
    } else {
      static_cast<MergeableAccumulator&>(*accumulator_).merge_state(*other.accumulator_);
    }
  }

  void reserve_state_memory(OperatorMemory& memory) {
    if (const size_t size = accumulator_->take_size_increase(); size > 0) {
      memory.add_bytes(size);
    }
  }

  void store_result(Execution& execution) {
    if (sorter_) {
      read_buffered_arguments(execution, [&](const CallArguments& arguments) {
        accumulator_->add_row(arguments.get_call());
      });
      sorter_.reset();
    }
    execution.get_variable(aggregate_.variable) = accumulator_->get_result();
    accumulator_.reset();
  }

 private:
  void read_buffered_arguments(Execution& execution, const auto& visit) {
    types::Row values;
    while (const std::optional<PackedRow> row = sorter_->read_row()) {
      row->unpack_values(values);
      visit(CallArguments(aggregate_.call, execution, values));
    }
  }

  void buffer_arguments(std::span<const types::Value> values, Execution& execution) {
    std::string distinct_key;
    if (seen_arguments_) {
      for (size_t i = 0; i < values.size(); ++i) {
        append_computed_key(distinct_key, values[i], aggregate_.call.arguments[i].type.oid);
      }
      if (!seen_arguments_->insert_key(distinct_key).second) {
        return;
      }
    }
    std::string key;
    append_sort_key(key, aggregate_.order_by, execution);
    sorter_->add_row(key + distinct_key, values);
  }

  const AggregateCall& aggregate_;
  std::unique_ptr<Accumulator> accumulator_;
  bool retains_rows_ = accumulator_->retains_rows();
  std::unique_ptr<KeySet> seen_arguments_;
  std::unique_ptr<Sorter> sorter_;
};

// The groups in order of first appearance.
class GroupTable {
 public:
  GroupTable(const Aggregate& aggregate, Execution& execution)
      : aggregate_(aggregate),
        execution_(execution),
        memory_(execution, "an aggregation"),
        group_indexes_(execution),
        key_rows_(execution, "an aggregation") {
    key_values_.resize(aggregate.group_keys.size());
    for (const GroupKey& group_key : aggregate.group_keys) {
      key_variables_.push_back(group_key.variable);
    }
    if (key_variables_.empty()) {
      add_group({});
    }
  }

  size_t get_group_count() const { return key_rows_.size(); }

  void add_row() {
    for (size_t i = 0; i < key_values_.size(); ++i) {
      key_values_[i] = evaluate_expression(aggregate_.group_keys[i].expression, execution_);
    }
    for (AggregateState& state : find_or_add_group(key_values_)) {
      state.add_row(execution_, memory_);
      state.reserve_state_memory(memory_);
    }
  }

  // True if a worker should merge its groups into the leader's before it adds more.
  bool is_full() const {
    return execution_.get_memory_size() > ParallelScan::get_worker_memory_limit() ||
           memory_.is_scarce();
  }

  // Leaves the frame unchanged, because workers read it.
  void merge_groups(GroupTable& other) {
    for (size_t group_index = 0; group_index < other.get_group_count(); ++group_index) {
      const std::span<AggregateState> states = find_or_add_group(other.key_rows_[group_index]);
      for (size_t i = 0; i < states.size(); ++i) {
        states[i].merge_state(other.get_states(group_index)[i], execution_, memory_);
        states[i].reserve_state_memory(memory_);
      }
    }
  }

  void store_results(size_t group_index) {
    execution_.restore_variables(key_variables_, key_rows_[group_index]);
    for (AggregateState& state : get_states(group_index)) {
      state.store_result(execution_);
    }
  }

 private:
  std::span<AggregateState> get_states(size_t group_index) {
    return std::span(states_).subspan(group_index * aggregate_.calls.size(),
                                      aggregate_.calls.size());
  }

  std::span<AggregateState> find_or_add_group(std::span<const types::Value> key_values) {
    if (key_values.empty()) {
      return states_;
    }
    key_.clear();
    for (size_t i = 0; i < key_values.size(); ++i) {
      append_computed_key(key_, key_values[i], aggregate_.group_keys[i].expression.type.oid);
    }
    auto [group_index, is_new] = group_indexes_.insert_key(key_);
    if (is_new) {
      group_index = get_group_count();
      add_group(key_values);
    }
    return get_states(group_index);
  }

  void add_group(std::span<const types::Value> key_values) {
    key_rows_.add_row(key_values);
    for (const AggregateCall& call : aggregate_.calls) {
      memory_.add_bytes(states_.emplace_back(call, execution_).get_initial_size());
    }
  }

  const Aggregate& aggregate_;
  Execution& execution_;
  OperatorMemory memory_;
  Variables key_variables_;
  types::Row key_values_;
  std::string key_;
  KeyMap<size_t> group_indexes_;
  RowBuffer key_rows_;
  std::vector<AggregateState> states_;
};

||||||| f3cb858 (Restore the tree of 0.2.0)
constexpr size_t kEstimatedAccumulatorSize = 192;

// One aggregate call within one group.
class AggregateState {
 public:
  AggregateState(const AggregateCall& aggregate, Execution& execution)
      : aggregate_(aggregate), accumulator_(aggregate.call.function->make_accumulator()) {
    if (aggregate.is_distinct) {
      seen_arguments_ = std::make_unique<KeySet>(execution);
    }
    // PostgreSQL passes DISTINCT arguments in sorted order, which array_agg exposes.
    if (aggregate.is_distinct || !aggregate.order_by.empty()) {
      sorter_ = std::make_unique<Sorter>(execution);
    }
  }

  size_t get_initial_size() const {
    return kEstimatedAccumulatorSize + (sorter_ ? 2 * (sizeof(Sorter) + sizeof(KeySet)) : 0);
  }

  void add_row(Execution& execution, OperatorMemory& memory) {
    if (!evaluate_condition(aggregate_.filter, execution)) {
      return;
    }
    // Most aggregates have at most one argument, which then needs no CallArguments.
    const Expression& call = aggregate_.call;
    if (sorter_ || retains_rows_ || call.arguments.size() > 1) {
      add_arguments(CallArguments(call, execution), execution, memory);
    } else if (call.arguments.empty()) {
      accumulator_->add_row({execution.get_session(), {}, {}, call.type});
    } else if (const types::Value value = evaluate_expression(call.arguments[0], execution);
               !value.is_null() || !call.function->is_strict) {
      accumulator_->add_row(
          {execution.get_session(), {&value, 1}, {&call.arguments[0].type, 1}, call.type});
    }
  }

  void add_arguments(const CallArguments& arguments, Execution& execution, OperatorMemory& memory) {
    if (arguments.skips_call()) {
      return;
    }
    if (retains_rows_) {
      memory.add_row(arguments.get_values());
    }
    if (sorter_) {
      buffer_arguments(arguments.get_values(), execution);
      // A small sort never fails, but there is one for each group.
      memory.check_limit();
    } else {
      accumulator_->add_row(arguments.get_call());
    }
  }

  // Requires can_run_in_parallel.
  void merge_state(AggregateState& other, Execution& execution, OperatorMemory& memory) {
    if (sorter_) {
      other.read_buffered_arguments(execution, [&](const CallArguments& arguments) {
        add_arguments(arguments, execution, memory);
      });
    } else {
      static_cast<MergeableAccumulator&>(*accumulator_).merge_state(*other.accumulator_);
    }
  }

  void reserve_state_memory(OperatorMemory& memory) {
    if (const size_t size = accumulator_->take_size_increase(); size > 0) {
      memory.add_bytes(size);
    }
  }

  void store_result(Execution& execution) {
    if (sorter_) {
      read_buffered_arguments(execution, [&](const CallArguments& arguments) {
        accumulator_->add_row(arguments.get_call());
      });
      sorter_.reset();
    }
    execution.get_variable(aggregate_.variable) = accumulator_->get_result();
    accumulator_.reset();
  }

 private:
  void read_buffered_arguments(Execution& execution, const auto& visit) {
    types::Row values;
    while (const std::optional<PackedRow> row = sorter_->read_row()) {
      row->unpack_values(values);
      visit(CallArguments(aggregate_.call, execution, values));
    }
  }

  void buffer_arguments(std::span<const types::Value> values, Execution& execution) {
    std::string distinct_key;
    if (seen_arguments_) {
      for (size_t i = 0; i < values.size(); ++i) {
        types::append_key(distinct_key, values[i], aggregate_.call.arguments[i].type.oid);
      }
      if (!seen_arguments_->insert_key(distinct_key).second) {
        return;
      }
    }
    std::string key;
    append_sort_key(key, aggregate_.order_by, execution);
    sorter_->add_row(key + distinct_key, values);
  }

  const AggregateCall& aggregate_;
  std::unique_ptr<Accumulator> accumulator_;
  bool retains_rows_ = accumulator_->retains_rows();
  std::unique_ptr<KeySet> seen_arguments_;
  std::unique_ptr<Sorter> sorter_;
};

// The groups in order of first appearance.
class GroupTable {
 public:
  GroupTable(const Aggregate& aggregate, Execution& execution)
      : aggregate_(aggregate),
        execution_(execution),
        memory_(execution, "an aggregation"),
        group_indexes_(execution),
        key_rows_(execution, "an aggregation") {
    key_values_.resize(aggregate.group_keys.size());
    for (const GroupKey& group_key : aggregate.group_keys) {
      key_variables_.push_back(group_key.variable);
    }
    if (key_variables_.empty()) {
      add_group({});
    }
  }

  size_t get_group_count() const { return key_rows_.size(); }

  void add_row() {
    for (size_t i = 0; i < key_values_.size(); ++i) {
      key_values_[i] = evaluate_expression(aggregate_.group_keys[i].expression, execution_);
    }
    for (AggregateState& state : find_or_add_group(key_values_)) {
      state.add_row(execution_, memory_);
      state.reserve_state_memory(memory_);
    }
  }

  // True if a worker should merge its groups into the leader's before it adds more.
  bool is_full() const {
    return execution_.get_memory_size() > ParallelScan::get_worker_memory_limit() ||
           memory_.is_scarce();
  }

  // Leaves the frame unchanged, because workers read it.
  void merge_groups(GroupTable& other) {
    for (size_t group_index = 0; group_index < other.get_group_count(); ++group_index) {
      const std::span<AggregateState> states = find_or_add_group(other.key_rows_[group_index]);
      for (size_t i = 0; i < states.size(); ++i) {
        states[i].merge_state(other.get_states(group_index)[i], execution_, memory_);
        states[i].reserve_state_memory(memory_);
      }
    }
  }

  void store_results(size_t group_index) {
    execution_.restore_variables(key_variables_, key_rows_[group_index]);
    for (AggregateState& state : get_states(group_index)) {
      state.store_result(execution_);
    }
  }

 private:
  std::span<AggregateState> get_states(size_t group_index) {
    return std::span(states_).subspan(group_index * aggregate_.calls.size(),
                                      aggregate_.calls.size());
  }

  std::span<AggregateState> find_or_add_group(std::span<const types::Value> key_values) {
    if (key_values.empty()) {
      return states_;
    }
    key_.clear();
    for (size_t i = 0; i < key_values.size(); ++i) {
      types::append_key(key_, key_values[i], aggregate_.group_keys[i].expression.type.oid);
    }
    auto [group_index, is_new] = group_indexes_.insert_key(key_);
    if (is_new) {
      group_index = get_group_count();
      add_group(key_values);
    }
    return get_states(group_index);
  }

  void add_group(std::span<const types::Value> key_values) {
    key_rows_.add_row(key_values);
    for (const AggregateCall& call : aggregate_.calls) {
      memory_.add_bytes(states_.emplace_back(call, execution_).get_initial_size());
    }
  }

  const Aggregate& aggregate_;
  Execution& execution_;
  OperatorMemory memory_;
  Variables key_variables_;
  types::Row key_values_;
  std::string key_;
  KeyMap<size_t> group_indexes_;
  RowBuffer key_rows_;
  std::vector<AggregateState> states_;
};

=======
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)
bool can_run_in_parallel(const AggregateCall& aggregate) {
  return aggregate.order_by.empty() && is_parallel_safe(aggregate.call) &&
         (!aggregate.filter || is_parallel_safe(*aggregate.filter)) &&
         dynamic_cast<MergeableAccumulator*>(aggregate.call.function->make_accumulator().get()) !=
             nullptr;
}

// Aggregates a worker's rows from the current one on, as far as its memory allows, and merges the
// results into the leader's `groups`. Returns true if those are full afterward.
bool merge_worker_rows(const Aggregate& aggregate, RowStream& rows, GroupTable& groups,
                       Execution& worker) {
  Partitioner unused_partitioner(worker);  // A full table gets no more rows.
  GroupTable partial_groups(aggregate, unused_partitioner, worker);
  size_t memory_size = 0;
  const auto should_merge = [&] {
    return std::exchange(memory_size, worker.get_memory_size()) < worker.get_memory_size() &&
           (memory_size > ParallelScan::get_worker_memory_limit() ||
            OperatorMemory(worker).is_scarce());
  };
  do {
    partial_groups.add_row();
  } while (!partial_groups.is_full() && !should_merge() && rows.advance());
  bool is_full = false;
  worker.get_parallel_scan()->update_result([&] {
    groups.merge_groups(partial_groups);
    is_full = groups.is_full();
  });
  return is_full;
}

// Adds a worker's remaining rows to the leader's `packed_rows`, because accumulators cannot spill.
void pack_worker_rows(const Aggregate& aggregate, RowStream& rows, SpillQueue& packed_rows,
                      Execution& leader, Execution& worker) {
  Partitioner unused_partitioner(worker);
  GroupTable packer(aggregate, unused_partitioner, worker);
  for (std::string batch; rows.advance(); batch.clear()) {
    do {
      ByteWriter(batch).write_string(packer.pack_row().get_bytes());
    } while (batch.size() < SpillQueue::kBlockSize && rows.advance());
    worker.get_parallel_scan()->update_result([&] {
      for (ByteReader reader(batch); !reader.is_at_end();) {
        packed_rows.add_row(PackedRow(reader.read_string()), leader);
      }
    });
  }
}

void add_packed_rows(SpillQueue& rows, GroupTable& groups) {
  while (rows.has_rows()) {
    runtime::yield_if_due();
    groups.add_packed_row(rows.read_row());
  }
}

void add_input_rows(const Aggregate& aggregate, GroupTable& groups, Execution& execution) {
  SpillQueue packed_rows;
  const auto consume_input = [&](Execution& worker) {
    for (RowStream rows = aggregate.input.open_stream(worker); rows.advance();) {
      if (merge_worker_rows(aggregate, rows, groups, worker)) {
        pack_worker_rows(aggregate, rows, packed_rows, execution, worker);
      }
    }
  };
  ParallelScan parallel_scan(aggregate.pipeline, execution, consume_input);
  for (RowStream rows = aggregate.input.open_stream(execution); rows.advance();) {
    groups.add_row();
    if (groups.is_full()) {
      parallel_scan.disable_workers();
    }
  }
  add_packed_rows(packed_rows, groups);
}

}  // namespace

std::optional<Pipeline> Aggregate::find_parallel_input() const {
  return std::ranges::all_of(group_keys, is_parallel_safe, &GroupKey::expression) &&
                 std::ranges::all_of(calls, can_run_in_parallel)
             ? find_pipeline(input)
             : std::nullopt;
}

RowStream Aggregate::open_stream(Execution& execution) const {
  Partitioner partitioner(execution);
  bool is_first_pass = true;
  do {
    GroupTable groups(*this, partitioner, execution);
    if (std::exchange(is_first_pass, false)) {
      add_input_rows(*this, groups, execution);
    } else {
      add_packed_rows(partitioner.get_left_rows(), groups);
    }
    for (size_t i = 0; i < groups.get_group_count(); ++i) {
      runtime::yield_if_due();
      groups.store_results(i);
      co_yield RowReady{};
    }
  } while (partitioner.start_next_pass());
}

}  // namespace walshift::sql
