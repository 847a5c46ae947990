#include "sql/executor/partition_pruning.h"

#include <algorithm>

#include "sql/executor/evaluator.h"
#include "sql/executor/execution.h"
#include "sql/executor/partition_routing.h"
#include "sql/session_context.h"

namespace walshift::sql {
namespace {

using catalog::KeyInterval;
using catalog::PartitionNode;
using catalog::PartitionStrategy;

// Follows every encoded value (types/key_codec.h).
constexpr char kKeyEnd = '\xFF';

// `values` are those of the equalities of `range`. Returns nullopt if no key can be in it.
std::optional<KeyInterval> evaluate_interval(const catalog::Table& table, const IndexRange& range,
                                             std::span<const types::Value> values,
                                             Execution& execution) {
  const auto extend_key = [&](std::string key, const types::Value& value, size_t position) {
    types::append_key(key, value,
                      table.get_key_type(table.partition_key->definition, position).oid);
    return key;
  };
  std::string prefix;
  for (size_t position = 0; position < values.size(); ++position) {
    prefix = extend_key(std::move(prefix), values[position], position);
  }
  // NULL sorts last, and satisfies no bound.
  KeyInterval interval{
      prefix, range.bounds.empty() ? prefix + kKeyEnd : extend_key(prefix, {}, values.size())};
  for (const KeyCondition& bound : range.bounds) {
    const types::Value value =
        bound.value != nullptr ? evaluate_expression(*bound.value, execution) : types::Value();
    if (bound.value != nullptr && value.is_null()) {
      return std::nullopt;
    }
    const auto [lower, upper] =
        make_value_range(bound, value, execution.get_session().get_format_options());
    if (lower) {
      const std::string key = extend_key(prefix, lower->value, values.size());
      interval.begin = std::max(interval.begin, lower->is_inclusive ? key : key + kKeyEnd);
    }
    if (upper) {
      const std::string key = extend_key(prefix, upper->value, values.size());
      interval.end = std::min(interval.end, upper->is_inclusive ? key + kKeyEnd : key);
    }
  }
  return interval.begin < interval.end ? std::optional(std::move(interval)) : std::nullopt;
}

// Appends the direct partitions of `node` that can have a key of `range`, whose drivers are set.
void append_partitions(const PartitionNode& node, const IndexRange& range, Execution& execution,
                       PartitionList& partitions) {
  const auto append_partition = [&](const PartitionNode* partition) {
    if (partition != nullptr && (partitions.empty() || partitions.back() != partition)) {
      partitions.push_back(partition);
    }
  };
  PartitionKeyValues values(range.equalities.size());
  if (!evaluate_equalities(range, execution, {values.data(), values.size()})) {
    return;
  }
  const auto& [strategy, definition] = *node.table->partition_key;
  if (values.size() == definition.columns.size()) {
    return append_partition(find_partition(node, values));
  }
  if (std::ranges::any_of(values, &types::Value::is_null)) {
    return append_partition(node.default_node);
  }
  const std::optional<KeyInterval> interval =
      evaluate_interval(*node.table, range, values, execution);
  if (!interval) {
    return;
  }
  // A range partition has no row with NULL in any key column.
  bool has_gap = range.bounds.empty() || values.size() + 1 < definition.columns.size();
  std::string_view covered_end = interval->begin;
  for (auto entry = node.find_next_entry(interval->begin);
       entry != node.entries.end() && entry->begin < interval->end; ++entry) {
    has_gap |= covered_end < entry->begin;
    covered_end = entry->end;
    append_partition(entry->node);
  }
  if (has_gap || covered_end < interval->end) {
    append_partition(node.default_node);
  }
}

void remove_duplicates(PartitionList& partitions) {
  if (partitions.size() > 1) {
    std::ranges::sort(partitions, {}, &PartitionNode::position);
    partitions.erase(std::unique(partitions.begin(), partitions.end()), partitions.end());
  }
}

PartitionList select_partitions(const PartitionNode& node, const KeyRanges& condition,
                                Execution& execution) {
  PartitionList partitions;
  for (const IndexRange& range : condition.ranges) {
    visit_driver_rows(range.drivers, execution, [&] {
      append_partitions(node, range, execution, partitions);
      if (partitions.size() > 2 * (node.entries.size() + 1)) {
        runtime::yield_if_due();
        remove_duplicates(partitions);
      }
    });
  }
  remove_duplicates(partitions);
  return partitions;
}

PartitionList select_partitions(const PartitionNode& node, const std::vector<KeyRanges>& conditions,
                                Execution& execution) {
  PartitionList partitions;
  if (conditions.empty()) {
    for (const PartitionNode::Entry& entry : node.entries) {
      partitions.push_back(entry.node);
    }
    if (node.default_node != nullptr) {
      partitions.push_back(node.default_node);
    }
    remove_duplicates(partitions);
    return partitions;
  }
  partitions = select_partitions(node, conditions.front(), execution);
  for (const KeyRanges& ranges : std::span(conditions).subspan(1)) {
    std::ranges::set_intersection(
        std::exchange(partitions, {}), select_partitions(node, ranges, execution),
        std::back_inserter(partitions), {}, &PartitionNode::position, &PartitionNode::position);
  }
  return partitions;
}

void append_leaves(const PartitionPruning& pruning, const PartitionNode& node, Execution& execution,
                   PartitionList& leaves) {
  for (const PartitionNode* partition :
       select_partitions(node, pruning.conditions[node.key_index], execution)) {
    partition->is_leaf() ? leaves.push_back(partition)
                         : append_leaves(pruning, *partition, execution, leaves);
  }
}

}  // namespace

PartitionList PartitionPruning::select_leaves(const catalog::PartitionTree& tree,
                                              Execution& execution) const {
  PartitionList leaves;
  append_leaves(*this, tree.get_root(), execution, leaves);
  return leaves;
}

}  // namespace walshift::sql
