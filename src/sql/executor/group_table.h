#pragma once

#include "sql/executor/aggregate.h"
#include "sql/executor/evaluator.h"
#include "sql/executor/partitioner.h"
#include "sql/executor/sorter.h"

namespace walshift::sql {

// The groups of one pass of an aggregation, in order of first appearance. Once the table is full,
// the rows of new groups go to `partitioner`. The constructor's arguments must outlive it. Not
// thread-safe.
class GroupTable {
 public:
  GroupTable(const Aggregate& aggregate, Partitioner& partitioner, Execution& execution);

  size_t get_group_count() const { return key_rows_.size(); }
  // Stays true, so that no group has rows both here and in a partition.
  bool is_full() const { return is_full_; }

  // Adds the row that is in the frame.
  void add_row();

  // Evaluates what the aggregation needs from the row in the frame. The result is valid until the
  // next call of a method.
  PackedRow pack_row();
  void add_packed_row(PackedRow row);

  // Adds all groups, even to a full table, which must not have spilled yet. Requires mergeable
  // accumulators and no ORDER BY. Leaves the frame unchanged, because workers read it.
  void merge_groups(GroupTable& other);

  // Call once for each group, in order.
  void store_results(size_t group_index);

 private:
  struct CallState {
    const AggregateCall& aggregate;
    bool retains_rows = false;
    // The arguments wait in deferred_arguments_, because they need a sort or because the
    // accumulators have kept growing in a full table.
    bool is_deferred = false;
  };

  void evaluate_group_key();
  void encode_group_key(std::span<const types::Value> key_values);
  PackedRow pack_evaluated_row();
  // Returns the index of the group's first accumulator, or nullopt if its rows must spill.
  std::optional<size_t> find_or_add_group(std::string_view key,
                                          std::span<const types::Value> key_values, bool may_add);
  void add_group(std::span<const types::Value> key_values);
  void update_fullness();

  void add_call_row(CallState& call, size_t index);
  void add_arguments(CallState& call, size_t index, const CallArguments& arguments,
                     std::string_view sort_key);
  void charge_growth(CallState& call, size_t size);
  void defer_arguments(const AggregateCall& aggregate, size_t index,
                       std::span<const types::Value> values, std::string_view sort_key);
  void read_deferred_arguments(const CallState& call, size_t index, const auto& visit);

  const Aggregate& aggregate_;
  Partitioner& partitioner_;
  Execution& execution_;
  OperatorMemory memory_;
  bool is_full_ = false;
  std::vector<CallState> calls_;
  Variables key_variables_;
  KeyMap<size_t> first_indexes_;
  RowBuffer key_rows_;
  std::vector<std::unique_ptr<Accumulator>> accumulators_;  // By group, and then by call.

  // Ordered by the index of their accumulator.
  Sorter deferred_arguments_;
  std::optional<PackedRow> next_deferred_row_;
  // Some keys of deferred_arguments_, which spares it most duplicates of a DISTINCT call.
  KeyMap<bool> distinct_keys_;

  types::Row values_;
  std::string key_;
  std::string buffer_;
};

}  // namespace walshift::sql
