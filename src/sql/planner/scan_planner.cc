#include "sql/planner/scan_planner.h"

#include "sql/executor/join.h"
#include "sql/executor/table_scan.h"
#include "sql/planner/access_path.h"
#include "sql/planner/filter_planner.h"
#include "sql/planner/partition_planner.h"

namespace walshift::sql {
namespace {

// The hash table of a larger table would not fit in memory, or not pay off.
constexpr double kMaxHashedRowCount = 200'000;
// A consumer that needs at most this many rows depends on where in the scan the matches are.
constexpr double kMaxEarlyRowCount = 1000;
constexpr double kMaxEarlyStartupCost = 100;

// True if `narrow` skips rows that `wide` would read and discard, and `wide` skips no others.
bool is_narrower(const AccessChoice& narrow, const AccessChoice& wide) {
  const auto uses_all = [](const AccessChoice& choice, const AccessChoice& other) {
    return std::ranges::all_of(other.used_conditions, [&](const Expression* condition) {
      return choice.uses_condition(condition);
    });
  };
  return narrow.estimate.startup_cost <= wide.estimate.startup_cost + kMaxEarlyStartupCost &&
         narrow.ordered_key_count >= wide.ordered_key_count && uses_all(narrow, wide) &&
         !uses_all(wide, narrow);
}

class ScanPlanner {
 public:
  ScanPlanner(const FromItem& item, const Conjuncts& conjuncts, const Goal& goal, Planner& planner)
      : item_(item), conjuncts_(conjuncts), goal_(goal), planner_(planner) {
    for (uint32_t i = 0; i < item.variables.count && i < types::kColumnMaskSize; ++i) {
      unused_columns_ |= types::ColumnMask{!variables_.contains(item.variables.first + i)} << i;
    }
  }

  Candidate choose_plan() {
    const catalog::PartitionTreePtr& tree = item_.partitions.tree;
    Candidate plan = tree != nullptr && !tree->get_leaves().empty() ? plan_partitions(*tree)
                                                                    : choose_access(item_).second;
    if (!plan.has_at_most_one_row) {
      planner_.record_table_scan();
    }
    return plan;
  }

 private:
  // Returns the cheapest way to read `item`, which is item_ or has one of its shapes, and its plan.
  std::pair<AccessChoice, Candidate> choose_access(const FromItem& item) {
    std::vector<AccessChoice> choices =
        list_access_choices(item, conjuncts_, goal_, variables_, estimator_);
    // Statistics cannot tell that a queue's pending rows are all at one end of its primary key.
    const bool stops_early = goal_.fraction < 1 && goal_.fraction * row_count_ <= kMaxEarlyRowCount;
    AccessChoice* best_choice = nullptr;
    Candidate best;
    for (AccessChoice& choice : choices) {
      if (stops_early && std::ranges::any_of(choices, [&](const AccessChoice& other) {
            return is_narrower(other, choice);
          })) {
        continue;
      }
      Candidate plan = plan_choice(choice);
      if (!best.root ||
          plan.estimate.get_cost(goal_.fraction) < best.estimate.get_cost(goal_.fraction)) {
        best = std::move(plan);
        best_choice = &choice;
      }
    }
    return {best_choice != nullptr ? std::move(*best_choice) : AccessChoice(), std::move(best)};
  }

  // Each shape gets its own access paths. One filter follows, with the conditions that any lacks.
  Candidate plan_partitions(const catalog::PartitionTree& tree) {
    PlannedPruning pruning = plan_pruning(item_, conjuncts_, estimator_);
    PartitionScan scan{&item_, std::move(pruning.pruning)};
    std::optional<AccessChoice> combined;
    for (const catalog::TablePtr& shape : tree.get_shapes()) {
      AccessChoice choice = choose_access(planner_.get_shape_item(item_, shape)).first;
      if (choice.paths.empty()) {
        return {};
      }
      scan.shape_scans.push_back(choice.paths.size() > 1 ? IndexUnion{make_scan({}), choice.paths}
                                                         : IndexUnion{make_scan(choice.paths[0])});
      combined = combined ? combine_choices(*std::move(combined), choice) : std::move(choice);
    }
    if (!pruning.selects_one_leaf) {
      plan_merge(scan, std::span(goal_.order).first(combined->ordered_key_count), variables_);
      combined->ordered_key_count = scan.merge_keys.size();
      combined->has_at_most_one_row = false;
    }
    add_partition_costs(*combined, pruning, scan);
    return finish_plan(*combined, std::move(scan), /*ascending_variable=*/std::nullopt);
  }

  TableScan make_scan(AccessPath path) const {
    return {&item_, std::move(path), planner_.get_row_key_variable(item_), unused_columns_};
  }

  bool has_outer_key(const AccessChoice& choice) const {
    return std::ranges::any_of(conjuncts_, [&](const Conjunct& conjunct) {
      return choice.uses_condition(conjunct.expression) &&
             Usage(*conjunct.expression).is_correlated(variables_);
    });
  }

  std::optional<VariableIndex> find_ascending_variable(const AccessChoice& choice) const {
    const AccessPath& path = choice.paths[0];
    const std::optional<catalog::Index>& key = item_.table->primary_key;
    if (!key || key->get_order(0).is_descending || path.is_backward ||
        (path.index != nullptr && !path.index->is_primary_key())) {
      return std::nullopt;
    }
    return item_.variables.first + key->columns[0] - 1;
  }

  // Lets lookups by equality change to a hash table if there are many more than estimated.
  Operator make_adaptive_lookup(const AccessPath& path, Operator index_lookup) const {
    const IndexRange& range = path.ranges[0];
    if (table_row_count_ > kMaxHashedRowCount || !path.has_single_range() ||
        !range.bounds.empty() || path.index->has_expressions() ||
        std::ranges::count(range.equalities, nullptr, &KeyCondition::value) > 0) {
      return index_lookup;
    }
    CachedLookup lookup{.input = make_scan({}),
                        .saved_variables = list_variables(variables_),
                        .index_lookup = std::move(index_lookup)};
    for (const KeyCondition& equality : range.equalities) {
      lookup.probes.push_back(equality.value);
      lookup.keys.push_back(equality.operand);
    }
    return lookup;
  }

  Candidate plan_choice(const AccessChoice& choice) const {
    Operator scan = choice.paths.size() > 1 ? Operator(IndexUnion{make_scan({}), choice.paths})
                                            : make_scan(choice.paths[0]);
    // The hash table would return the rows in the order of the primary key.
    if (choice.paths.size() == 1 && goal_.order.empty() && has_outer_key(choice) &&
        !item_.table->is_partitioned()) {
      scan.set_estimate(choice.estimate);
      scan = make_adaptive_lookup(choice.paths[0], std::move(scan));
    }
    return finish_plan(choice, std::move(scan), find_ascending_variable(choice));
  }

  Candidate finish_plan(const AccessChoice& choice, Operator scan,
                        std::optional<VariableIndex> ascending_variable) const {
    Candidate plan{.estimate = choice.estimate,
                   .ordered_key_count = choice.ordered_key_count,
                   .has_at_most_one_row = choice.has_at_most_one_row,
                   .has_outer_key = has_outer_key(choice)};
    plan.set_root(std::move(scan));
    add_conditions(plan, choice.remove_enforced(conjuncts_), variables_, goal_, planner_,
                   ascending_variable);
    Estimate& estimate = plan.estimate;
    estimate.row_count = std::min(row_count_, choice.estimate.row_count);
    if (goal_.fraction < 1 && estimate.row_count < 0.99 * choice.estimate.row_count) {
      // The matches of a filter are rarely spread evenly.
      estimate.startup_cost = estimate.get_cost(goal_.fraction);
    }
    plan.root.set_estimate(estimate);
    return plan;
  }

  const FromItem& item_;
  const Conjuncts& conjuncts_;
  const Goal& goal_;
  Planner& planner_;
  Estimator& estimator_ = planner_.get_estimator();
  const VariableSet variables_ = planner_.collect_live_variables(item_);
  const double table_row_count_ = estimator_.get_table_size(item_).row_count;
  const double row_count_ =
      table_row_count_ * estimator_.estimate_selectivity(conjuncts_, variables_);
  types::ColumnMask unused_columns_ = 0;
};

}  // namespace

Candidate plan_table(const FromItem& item, const Conjuncts& conjuncts, const Goal& goal,
                     Planner& planner) {
  return ScanPlanner(item, conjuncts, goal, planner).choose_plan();
}

}  // namespace walshift::sql
