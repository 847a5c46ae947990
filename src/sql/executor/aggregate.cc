#include "sql/executor/aggregate.h"

#include "runtime/task.h"
#include "sql/executor/evaluator.h"
#include "sql/executor/sorter.h"
#include "types/key_codec.h"

namespace walshift::sql {
namespace {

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

  void store_result(Execution& execution) {
    if (sorter_) {
      types::Row values;
      while (const std::optional<PackedRow> row = sorter_->read_row()) {
        row->unpack_values(values);
        accumulator_->add_row(CallArguments(aggregate_.call, execution, values).get_call());
      }
      sorter_.reset();
    }
    execution.get_variable(aggregate_.variable) = accumulator_->get_result();
  }

 private:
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
    for (const GroupKey& group_key : aggregate.group_keys) {
      key_variables_.push_back(group_key.variable);
    }
    if (key_variables_.empty()) {
      add_group();
    }
  }

  size_t get_group_count() const { return key_rows_.size(); }

  void add_row() {
    for (AggregateState& state : get_states(key_variables_.empty() ? 0 : find_or_add_group())) {
      state.add_row(execution_, memory_);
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

  size_t find_or_add_group() {
    key_.clear();
    for (const auto& [expression, variable] : aggregate_.group_keys) {
      execution_.get_variable(variable) = evaluate_expression(expression, execution_);
      types::append_key(key_, execution_.get_variable(variable), expression.type.oid);
    }
    auto [group_index, is_new] = group_indexes_.insert_key(key_);
    if (is_new) {
      group_index = get_group_count();
      add_group();
    }
    return group_index;
  }

  void add_group() {
    key_rows_.add_row(execution_.save_variables(key_variables_, key_values_));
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

}  // namespace

RowStream Aggregate::open_stream(Execution& execution) const {
  GroupTable groups(*this, execution);
  for (RowStream rows = input.open_stream(execution); rows.advance();) {
    groups.add_row();
  }
  for (size_t i = 0; i < groups.get_group_count(); ++i) {
    runtime::yield_if_due();
    groups.store_results(i);
    co_yield RowReady{};
  }
}

}  // namespace walshift::sql
