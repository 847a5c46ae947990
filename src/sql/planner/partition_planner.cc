#include "sql/planner/partition_planner.h"

#include <algorithm>
#include <cmath>

#include "sql/binder/equality.h"
#include "sql/planner/index_matcher.h"
#include "sql/planner/infallible.h"
#include "sql/planner/restrictions.h"

namespace walshift::sql {
namespace {

// A scan repeats what pruning evaluates, which must therefore run no subquery.
void remove_subquery_tests(Restrictions& restrictions) {
  std::erase_if(restrictions, [](const Restriction& restriction) {
    return restriction.driver != nullptr && restriction.driver->array == nullptr;
  });
}

void append_range(KeyRanges& condition, const RangeMatch& match) {
  condition.ranges.push_back(match.range);
  for (const Restriction* restriction : match.restrictions) {
    const Expression* value =
        restriction->driver != nullptr ? restriction->driver->array : restriction->condition.value;
    condition.is_known &= value == nullptr || is_known_before_execution(*value);
  }
}

class KeyPlanner {
 public:
  KeyPlanner(const FromItem& item, const catalog::PartitionKey& key,
             const TableRestrictions& restrictions)
      : key_(key), matcher_(item, key.definition), restrictions_(restrictions) {}

  void add_conditions(PlannedPruning& result) const {
    std::vector<KeyRanges>& conditions = result.pruning.conditions.emplace_back();
    const RangeMatch match = matcher_.match_range(restrictions_.common, {}, kMaxDriverCount);
    if (can_prune(match)) {
      append_range(conditions.emplace_back(), match);
    }
    if (has_whole_key(match) && match.drivers.empty()) {
      return;
    }
    result.selects_one_leaf = false;
    for (const Disjunction& disjunction : restrictions_.disjunctions) {
      if (KeyRanges condition = match_alternatives(disjunction); !condition.ranges.empty()) {
        conditions.push_back(std::move(condition));
      }
    }
  }

 private:
  static constexpr size_t kMaxDriverCount = 2;

  bool has_whole_key(const RangeMatch& match) const {
    return match.range.equalities.size() == key_.definition.columns.size();
  }

  bool can_prune(const RangeMatch& match) const {
    return key_.strategy == catalog::PartitionStrategy::kHash ? has_whole_key(match)
                                                              : !match.restrictions.empty();
  }

  // The result is empty unless each alternative restricts the key.
  KeyRanges match_alternatives(const Disjunction& disjunction) const {
    KeyRanges ranges;
    for (const Alternative& alternative : disjunction.alternatives) {
      const RangeMatch match =
          matcher_.match_range(alternative.restrictions, restrictions_.common, 1);
      if (!can_prune(match)) {
        return {};
      }
      append_range(ranges, match);
    }
    return ranges;
  }

  const catalog::PartitionKey& key_;
  const IndexMatcher matcher_;
  const TableRestrictions& restrictions_;
};

// A merge computes its keys before the filter.
bool can_merge_by(const Expression& key, const FromItem& item, const VariableSet& variables) {
  const auto is_index_key = [&](const BoundIndex& bound) {
    return item.table->find_index(bound.index->oid) != nullptr && bound.index->is_valid &&
           !bound.predicate && std::ranges::any_of(bound.keys, [&](const Expression& index_key) {
             return is_same_key(index_key, key);
           });
  };
  const Usage usage(key);
  return !usage.is_volatile && usage.subqueries.empty() && !usage.is_correlated(variables) &&
         (is_infallible(key) || std::ranges::any_of(item.indexes, is_index_key));
}

}  // namespace

PlannedPruning plan_pruning(const FromItem& item, const Conjuncts& conjuncts,
                            Estimator& estimator) {
  TableRestrictions restrictions =
      collect_restrictions(conjuncts, make_variable_set(item.variables), estimator);
  remove_subquery_tests(restrictions.common);
  for (Disjunction& disjunction : restrictions.disjunctions) {
    for (Alternative& alternative : disjunction.alternatives) {
      remove_subquery_tests(alternative.restrictions);
    }
  }
  PlannedPruning result;
  const catalog::PartitionTree& tree = *item.partitions.tree;
  for (const catalog::PartitionKey& key : tree.get_keys()) {
    KeyPlanner(item, key, restrictions).add_conditions(result);
  }
  if (!result.selects_one_leaf) {
    const auto leaf_count = static_cast<double>(tree.get_leaves().size());
    result.leaf_count = result.pruning.conditions[0].empty() ? leaf_count : std::sqrt(leaf_count);
  }
  return result;
}

void plan_merge(PartitionScan& scan, std::span<const OrderKey> order,
                const VariableSet& variables) {
  const FromItem& item = *scan.item;
  for (const auto& [expression, is_descending, nulls_first] : order) {
    if (!can_merge_by(*expression, item, variables)) {
      break;
    }
    scan.merge_keys.push_back({expression, {is_descending, nulls_first}});
  }
  const auto& [strategy, definition] = *item.table->partition_key;
  scan.is_ordered_by_bounds =
      !scan.merge_keys.empty() && strategy == catalog::PartitionStrategy::kRange &&
      definition.columns.size() == 1 && definition.columns[0] != 0 &&
      is_variable_reference(*order[0].expression, item.variables.first + definition.columns[0] - 1);
  scan.saved_variables = list_variables(variables);
}

AccessChoice combine_choices(AccessChoice left, const AccessChoice& right) {
  std::erase_if(left.used_conditions,
                [&](const Expression* condition) { return !right.uses_condition(condition); });
  std::erase_if(left.enforced_conditions, [&](const Expression* condition) {
    return std::ranges::count(right.enforced_conditions, condition) == 0;
  });
  left.ordered_key_count = std::min(left.ordered_key_count, right.ordered_key_count);
  left.has_at_most_one_row &= right.has_at_most_one_row;
  if (right.estimate.total_cost > left.estimate.total_cost) {
    left.estimate = right.estimate;
  }
  return left;
}

void add_partition_costs(AccessChoice& choice, const PlannedPruning& pruning,
                         const PartitionScan& scan) {
  Estimate& estimate = choice.estimate;
  if (choice.used_conditions.empty()) {
    // Otherwise the index range is likely to account for the same conditions.
    const double fraction =
        pruning.leaf_count / static_cast<double>(scan.item->partitions.tree->get_leaves().size());
    estimate.total_cost = estimate.get_cost(fraction);
  }
  const double opening_cost = (pruning.leaf_count - 1) * cost::kSeek;
  estimate.total_cost += opening_cost;
  if (!scan.merge_keys.empty() && !scan.is_ordered_by_bounds) {
    estimate.startup_cost += opening_cost;
    estimate.total_cost += estimate.row_count * cost::kHashProbe;
  }
}

}  // namespace walshift::sql
