#include "sql/executor/group_table.h"

#include "sql/executor/computed_key.h"

namespace walshift::sql {
namespace {

using types::Value;

constexpr size_t kEstimatedAccumulatorSize = 160;

void encode_accumulator_index(size_t index, std::string& key) {
  key.clear();
  types::append_key(key, Value::from_integer(static_cast<int64_t>(index)), types::kInt8);
}

std::string evaluate_sort_key(const AggregateCall& aggregate, Execution& execution) {
  std::string key;
  append_sort_key(key, aggregate.order_by, execution);
  return key;
}

}  // namespace

GroupTable::GroupTable(const Aggregate& aggregate, Partitioner& partitioner, Execution& execution)
    : aggregate_(aggregate),
      partitioner_(partitioner),
      execution_(execution),
      memory_(execution),
      first_indexes_(execution),
      key_rows_(execution),
      deferred_arguments_(execution),
      distinct_keys_(execution) {
  for (const AggregateCall& call : aggregate.calls) {
    // PostgreSQL passes DISTINCT arguments in sorted order, which array_agg exposes.
    calls_.push_back(
        {.aggregate = call, .is_deferred = call.is_distinct || !call.order_by.empty()});
  }
  for (const GroupKey& group_key : aggregate.group_keys) {
    key_variables_.push_back(group_key.variable);
  }
  if (key_variables_.empty()) {
    add_group({});
  }
}

void GroupTable::evaluate_group_key() {
  values_.resize(key_variables_.size());
  for (size_t i = 0; i < values_.size(); ++i) {
    values_[i] = evaluate_expression(aggregate_.group_keys[i].expression, execution_);
  }
  encode_group_key(values_);
}

void GroupTable::encode_group_key(std::span<const Value> key_values) {
  key_.clear();
  for (size_t i = 0; i < key_values.size(); ++i) {
    append_computed_key(key_, key_values[i], aggregate_.group_keys[i].expression.type.oid);
  }
}

std::optional<size_t> GroupTable::find_or_add_group(std::string_view key,
                                                    std::span<const Value> key_values,
                                                    bool may_add) {
  if (key_values.empty()) {
    return 0;
  }
  if (!may_add) {
    const size_t* first_index = first_indexes_.find_key(key);
    return first_index != nullptr ? std::optional(*first_index) : std::nullopt;
  }
  auto [first_index, is_new] = first_indexes_.insert_key(key);
  if (is_new) {
    first_index = accumulators_.size();
    add_group(key_values);
    update_fullness();
  }
  return first_index;
}

void GroupTable::add_group(std::span<const Value> key_values) {
  key_rows_.add_row(key_values);
  memory_.add_spillable_bytes(calls_.size() * kEstimatedAccumulatorSize);
  for (CallState& call : calls_) {
    accumulators_.push_back(call.aggregate.call.function->make_accumulator());
    call.retains_rows = accumulators_.back()->retains_rows();
  }
}

void GroupTable::update_fullness() {
  is_full_ |= exceeds_memory_share(
      memory_.get_size() + first_indexes_.get_memory_size() + key_rows_.get_memory_size(),
      execution_);
}

void GroupTable::add_row() {
  std::optional<size_t> index = 0;
  if (!key_variables_.empty()) {
    evaluate_group_key();
    index = find_or_add_group(key_, values_, !is_full_);
  }
  if (!index) {
    return partitioner_.add_left_row(pack_evaluated_row());
  }
  for (CallState& call : calls_) {
    add_call_row(call, (*index)++);
  }
}

void GroupTable::add_call_row(CallState& call, size_t index) {
  if (!evaluate_condition(call.aggregate.filter, execution_)) {
    return;
  }
  const Expression& expression = call.aggregate.call;
  Accumulator& accumulator = *accumulators_[index];
  // Most aggregates have at most one argument, which then needs no CallArguments.
  if (call.is_deferred || call.retains_rows || expression.arguments.size() > 1) {
    if (const CallArguments arguments(expression, execution_); !arguments.skips_call()) {
      add_arguments(call, index, arguments, evaluate_sort_key(call.aggregate, execution_));
    }
  } else if (expression.arguments.empty()) {
    accumulator.add_row({execution_.get_session(), {}, {}, expression.type});
  } else if (const Value value = evaluate_expression(expression.arguments[0], execution_);
             !value.is_null() || !expression.function->is_strict) {
    accumulator.add_row({execution_.get_session(),
                         {&value, 1},
                         {&expression.arguments[0].type, 1},
                         expression.type});
    charge_growth(call, accumulator.take_size_increase());
  }
}

void GroupTable::add_arguments(CallState& call, size_t index, const CallArguments& arguments,
                               std::string_view sort_key) {
  if (call.is_deferred) {
    return defer_arguments(call.aggregate, index, arguments.get_values(), sort_key);
  }
  accumulators_[index]->add_row(arguments.get_call());
  charge_growth(call, call.retains_rows ? estimate_row_size(arguments.get_values())
                                        : accumulators_[index]->take_size_increase());
}

void GroupTable::charge_growth(CallState& call, size_t size) {
  if (size == 0) [[likely]] {
    return;
  }
  if (key_variables_.empty()) {
    return memory_.add_bytes(size, "the result of an aggregate");
  }
  memory_.add_spillable_bytes(size);
  update_fullness();
  call.is_deferred |= is_full_;
}

void GroupTable::defer_arguments(const AggregateCall& aggregate, size_t index,
                                 std::span<const Value> values, std::string_view sort_key) {
  std::string& key = buffer_;
  encode_accumulator_index(index, key);
  key += sort_key;
  if (aggregate.is_distinct) {
    for (size_t i = 0; i < values.size(); ++i) {
      append_computed_key(key, values[i], aggregate.call.arguments[i].type.oid);
    }
    // The groups and the sort need the memory more.
    constexpr size_t kSizeWeight = 4;
    if (exceeds_memory_share(kSizeWeight * distinct_keys_.get_memory_size(), execution_)
            ? distinct_keys_.find_key(key) != nullptr
            : !distinct_keys_.insert_key(key).second) {
      return;
    }
  }
  deferred_arguments_.add_row(key, values);
}

// Calls must be in ascending `index`.
void GroupTable::read_deferred_arguments(const CallState& call, size_t index, const auto& visit) {
  if (!call.is_deferred) {
    return;
  }
  std::optional<PackedRow>& row = next_deferred_row_;
  if (!row) {
    row = deferred_arguments_.read_row();
  }
  std::string prefix;
  encode_accumulator_index(index, prefix);
  std::string previous_key;
  for (; row && row->get_key().starts_with(prefix); row = deferred_arguments_.read_row()) {
    if (!call.aggregate.is_distinct || row->get_key() != previous_key) {
      previous_key = row->get_key();
      row->unpack_values(values_);
      visit(CallArguments(call.aggregate.call, execution_, values_));
    }
  }
}

PackedRow GroupTable::pack_row() {
  evaluate_group_key();
  return pack_evaluated_row();
}

// After the group key, each call has its sort key and its arguments, or NULL if it skips the row.
PackedRow GroupTable::pack_evaluated_row() {
  for (const AggregateCall& call : aggregate_.calls) {
    values_.emplace_back();
    if (!evaluate_condition(call.filter, execution_)) {
      continue;
    }
    if (const CallArguments arguments(call.call, execution_); !arguments.skips_call()) {
      values_.back() = Value::from_bytes(evaluate_sort_key(call, execution_));
      values_.insert(values_.end(), arguments.get_values().begin(), arguments.get_values().end());
    }
  }
  return {key_, values_, buffer_};
}

void GroupTable::add_packed_row(PackedRow row) {
  row.unpack_values(values_);
  std::span<const Value> remaining = values_;
  const auto take_values = [&](size_t count) {
    return std::exchange(remaining, remaining.subspan(count)).first(count);
  };
  std::optional<size_t> index =
      find_or_add_group(row.get_key(), take_values(key_variables_.size()), !is_full_);
  if (!index) {
    return partitioner_.add_left_row(row);
  }
  for (CallState& call : calls_) {
    if (const Value& sort_key = take_values(1)[0]; !sort_key.is_null()) {
      const Expression& expression = call.aggregate.call;
      add_arguments(call, *index,
                    {expression, execution_, take_values(expression.arguments.size())},
                    sort_key.get_bytes());
    }
    ++*index;
  }
}

void GroupTable::merge_groups(GroupTable& other) {
  size_t other_index = 0;
  for (size_t group_index = 0; group_index < other.get_group_count(); ++group_index) {
    encode_group_key(other.key_rows_[group_index]);
    size_t index = *find_or_add_group(key_, other.key_rows_[group_index], /*may_add=*/true);
    for (size_t i = 0; i < calls_.size(); ++i, ++index, ++other_index) {
      auto& accumulator = static_cast<MergeableAccumulator&>(*accumulators_[index]);
      accumulator.merge_state(*other.accumulators_[other_index]);
      charge_growth(calls_[i], accumulator.take_size_increase());
      other.read_deferred_arguments(other.calls_[i], other_index, [&](const auto& arguments) {
        add_arguments(calls_[i], index, arguments, {});
      });
    }
  }
}

void GroupTable::store_results(size_t group_index) {
  execution_.restore_variables(key_variables_, key_rows_[group_index]);
  size_t index = group_index * calls_.size();
  OperatorMemory result_memory(execution_);
  for (const CallState& call : calls_) {
    const std::unique_ptr<Accumulator> accumulator = std::move(accumulators_[index]);
    read_deferred_arguments(call, index++, [&](const CallArguments& arguments) {
      if (call.retains_rows) {
        result_memory.add_bytes(estimate_row_size(arguments.get_values()),
                                "the result of an aggregate");
      }
      accumulator->add_row(arguments.get_call());
    });
    execution_.get_variable(call.aggregate.variable) = accumulator->get_result();
  }
}

}  // namespace walshift::sql
