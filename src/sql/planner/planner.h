#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <vector>

#include "sql/planner/estimator.h"
#include "sql/planner/physical_plan.h"
#include "sql/planner/stored_scans.h"

namespace walshift::sql {

using FromItems = std::vector<const FromItem*>;

// What the steps of planning one statement share. Each step has a header of its own, and returns
// its cheapest Candidate for a Goal. Not thread-safe. See journal/cost-based-planner.md.
class Planner {
 public:
  // The arguments are those of plan_statement, and must outlive this object.
  Planner(const BoundStatement& statement, const FromItem* target, PlanInputs* inputs,
          PhysicalPlan& plan);

  const Usage& get_usage() const { return usage_; }
  const StoredScans& get_stored_scans() const { return stored_scans_; }
  Estimator& get_estimator() { return estimator_; }
  bool locks_rows() const { return has_target_ || !usage_.row_locked_tables.empty(); }
  void record_table_scan() { plan_.scans_tables = true; }
  void check_stack_depth() const { stack_guard_.check_depth(kMaxPlannerStackSize); }

  VariableRange allocate_variables(size_t count);
  // Returns nullopt unless `item` is a table whose rows are locked.
  std::optional<VariableIndex> get_row_key_variable(const FromItem& item);
  // Returns the variables that `item` sets and something reads.
  VariableSet collect_live_variables(const FromItem& item);

  // Stores the rows of `plan` if `item` is one of the StoredScans.
  void add_stored_scan(Candidate& plan, const FromItem& item);

  // Splits `condition`, without the alternatives that the parameters rule out.
  Conjuncts list_conjuncts(const std::optional<Expression>& condition);

  // Returns the result of `derive`, which runs once for each `source` and `context`, or null.
  const Expression* derive_condition(const void* source, const void* context, const auto& derive) {
    const auto [entry, is_new] = plan_.derived_conditions.try_emplace({source, context});
    if (is_new) {
      entry->second = derive();
      // Each of its variables is also read where the statement defines or compares it.
      usage_.repeatedly_read_variables.merge(Usage(entry->second).read_variables);
    }
    return entry->second ? &*entry->second : nullptr;
  }

  // Returns a copy of the partitioned `item` with the table `shape`, until the next call. Its index
  // expressions live as long as the plan, whose assumptions can refer to them.
  const FromItem& get_shape_item(const FromItem& item,
                                 std::shared_ptr<const catalog::Table> shape) {
    FromItem& copy = plan_.shape_items.try_emplace(&item, item).first->second;
    copy.table = std::move(shape);
    return copy;
  }

  // The result lives as long as the plan.
  const AggregateCall& add_aggregate(AggregateCall call) {
    return plan_.derived_aggregates.emplace_back(std::move(call));
  }

  // The result applies all of `conjuncts`. Equal calls share their work.
  Candidate plan_item(const FromItem& item, const Conjuncts& conjuncts, const Goal& goal = {});
  // False once so many items have been planned that each should get only its simplest plan.
  bool can_try_alternatives() const;

  // True while planning a query that runs once for each row of another.
  bool is_rescanned() const { return is_rescanned_; }
  void set_rescanned(bool is_rescanned) { is_rescanned_ = is_rescanned; }

  // For a subquery in an expression, or the first term of a WITH query. That of a recursive one can
  // still be unknown to a WITH query inside it.
  Estimate get_subplan_estimate(const Query& query) const {
    const auto entry = subplan_estimates_.find(&query);
    return entry != subplan_estimates_.end() ? entry->second : Estimate();
  }
  bool is_correlated_subplan(const Query& query) const {
    return plan_.subplans.subqueries.at(&query).is_correlated;
  }

  void plan_subplans();

 private:
  void plan_subquery(const Expression& expression);
  void plan_common_table(const CommonTable& table);
  const MembershipTest* find_membership_test(const Expression& condition);

  PhysicalPlan& plan_;
  const bool has_target_;
  StackGuard stack_guard_;
  Usage usage_;
  const StoredScans stored_scans_ = find_stored_scans(usage_);
  Estimator estimator_;
  bool is_rescanned_ = false;
  absl::flat_hash_map<const FromItem*, VariableIndex> row_key_variables_;
  absl::flat_hash_map<std::string, Candidate> item_plans_;
  absl::flat_hash_map<const Query*, Estimate> subplan_estimates_;
  absl::node_hash_map<const Expression*, std::optional<MembershipTest>> membership_tests_;
};

}  // namespace walshift::sql
