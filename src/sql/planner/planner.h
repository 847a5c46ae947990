#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <vector>

<<<<<<< HEAD
#include "sql/executor/row_lock.h"
#include "sql/executor/subquery.h"
#include "sql/planner/access_path.h"
#include "sql/planner/stored_scans.h"
||||||| f3cb858 (Restore the tree of 0.2.0)
#include "sql/executor/row_lock.h"
#include "sql/executor/subquery.h"
#include "sql/planner/access_path.h"
=======
#include "sql/planner/estimator.h"
#include "sql/planner/physical_plan.h"
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)

namespace walshift::sql {

using FromItems = std::vector<const FromItem*>;

// What the steps of planning one statement share. Each step has a header of its own, and returns
// its cheapest Candidate for a Goal. Not thread-safe. See journal/cost-based-planner.md.
class Planner {
 public:
<<<<<<< HEAD
  using FromItems = std::vector<const FromItem*>;

  explicit Planner(const BoundStatement& statement)
      : usage_(statement),
        variable_count_(statement.variable_types.size()),
        body_(statement.body) {}
||||||| f3cb858 (Restore the tree of 0.2.0)
  using FromItems = std::vector<const FromItem*>;

  explicit Planner(const BoundStatement& statement)
      : usage_(statement), variable_count_(statement.variable_types.size()) {}
=======
  // The arguments are those of plan_statement, and must outlive this object.
  Planner(const BoundStatement& statement, const FromItem* target, PlanInputs* inputs,
          PhysicalPlan& plan);
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)

  const Usage& get_usage() const { return usage_; }
  Estimator& get_estimator() { return estimator_; }
  bool locks_rows() const { return has_target_ || !usage_.row_locked_tables.empty(); }
  void record_table_scan() { plan_.scans_tables = true; }
  void check_stack_depth() const { stack_guard_.check_depth(kMaxPlannerStackSize); }

  VariableRange allocate_variables(size_t count);
<<<<<<< HEAD

  // The operator stores each result row in `outputs`.
  Operator plan_query(const Query& query, VariableRange outputs);

  // For UPDATE and DELETE. Joins `items`, applies `where`, and locks the rows of the tables that
  // have locks_rows set.
  Operator plan_locking_scan(const FromItems& items, const std::optional<Expression>& where);

  Subplans plan_subplans();

 private:
  struct JoinInput;

  Operator plan_grouping(const Query& query);
  Operator plan_extremum_lookups(const Query& query);
  Operator plan_input(const Query& query, Variables& input_variables, bool& is_ordered);
  Operator plan_outputs(const Query& query, const Variables& outputs,
                        std::optional<VariableIndex> row_count_variable);

  Operator plan_from(const FromItems& items, const std::optional<Expression>& where);
  Operator plan_item(const FromItem& item, Conjuncts conjuncts);
  Operator plan_source(const FromItem& item, Conjuncts conjuncts);
  Operator add_stored_scan(Operator input, const FromItem& item);
  Operator plan_cached_lookup(const FromItem& item, const Conjuncts& conjuncts);
  Operator plan_index_join(const FromItem& item, const Conjuncts& conjuncts);
  Operator plan_barrier(const FromItem& barrier, Conjuncts conjuncts, bool is_index_join);
  Operator plan_table(const FromItem& item, AccessChoice choice);
  Operator plan_inner_join(const FromItems& items, Conjuncts conjuncts);
  Operator join_inputs(std::vector<JoinInput> inputs, VariableSet pending_variables,
                       Conjuncts conjuncts);
  bool join_group(Operator& plan, const JoinInput& source, std::vector<JoinInput>& inputs,
                  Conjuncts& conjuncts, VariableSet& joined_variables,
                  VariableSet& pending_variables);
  Operator reset_results(Operator input, Conjuncts& conjuncts, const VariableSet& input_variables,
                         const VariableSet& pending_variables);
  Operator plan_outer_join(const FromItem& join, Conjuncts conjuncts);
  Operator add_join(Operator left, const VariableSet& left_variables, const JoinInput& right,
                    Conjuncts conjuncts, JoinKind kind);
  Operator add_row_locks(Operator input, const FromItems& items,
                         const std::optional<Expression>& where);
  void plan_rescans(const FromItem& item, LockRows& step);
  void collect_lock_targets(const FromItem& item, std::vector<LockTarget>& targets);

  JoinInput describe_input(const FromItem& item);
||||||| f3cb858 (Restore the tree of 0.2.0)

  // The operator stores each result row in `outputs`.
  Operator plan_query(const Query& query, VariableRange outputs);

  // Joins `items`, applies `where`, and locks the rows of the tables that have locks_rows set.
  Operator plan_locking_scan(const FromItems& items, const std::optional<Expression>& where);

  Subplans plan_subplans();

 private:
  struct JoinInput;

  Operator plan_grouping(const Query& query);
  Operator plan_extremum_lookups(const Query& query);
  Operator plan_input(const Query& query, Variables& input_variables, bool& is_ordered);
  Operator plan_outputs(const Query& query, const Variables& outputs,
                        std::optional<VariableIndex> row_count_variable);

  Operator plan_from(const FromItems& items, const std::optional<Expression>& where);
  Operator plan_item(const FromItem& item, Conjuncts conjuncts);
  Operator plan_source(const FromItem& item, Conjuncts conjuncts);
  Operator plan_cached_lookup(const FromItem& item, const Conjuncts& conjuncts);
  Operator plan_index_join(const FromItem& item, const Conjuncts& conjuncts);
  Operator plan_barrier(const FromItem& barrier, Conjuncts conjuncts, bool is_index_join);
  Operator plan_table(const FromItem& item, AccessChoice choice);
  Operator plan_inner_join(const FromItems& items, Conjuncts conjuncts);
  Operator plan_outer_join(const FromItem& join, Conjuncts conjuncts);
  Operator add_join(Operator left, const VariableSet& left_variables, const JoinInput& right,
                    Conjuncts conjuncts, JoinKind kind);
  Operator add_row_locks(Operator input, const FromItems& items,
                         const std::optional<Expression>& where);
  void collect_lock_targets(const FromItem& item, std::vector<LockTarget>& targets);

  JoinInput describe_input(const FromItem& item);
=======
  // Returns nullopt unless `item` is a table whose rows are locked.
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)
  std::optional<VariableIndex> get_row_key_variable(const FromItem& item);
<<<<<<< HEAD
  // See LockRows::presence_variables.
  std::optional<VariableIndex> get_presence_variable(const FromItem& item);
  Operator mark_presence(Operator input, const FromItem& item);

||||||| f3cb858 (Restore the tree of 0.2.0)

=======
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)
  // Returns the variables that `item` sets and something reads.
  VariableSet collect_live_variables(const FromItem& item);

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
<<<<<<< HEAD
  const Usage usage_;
  const StoredScans stored_scans_ = find_stored_scans(usage_);
  size_t variable_count_;
  const decltype(BoundStatement::body)& body_;
||||||| f3cb858 (Restore the tree of 0.2.0)
  const Usage usage_;
  size_t variable_count_;
=======
  Usage usage_;
  Estimator estimator_;
  bool is_rescanned_ = false;
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)
  absl::flat_hash_map<const FromItem*, VariableIndex> row_key_variables_;
<<<<<<< HEAD
  absl::flat_hash_map<const FromItem*, std::optional<VariableIndex>> presence_variables_;
||||||| f3cb858 (Restore the tree of 0.2.0)
=======
  absl::flat_hash_map<std::string, Candidate> item_plans_;
  absl::flat_hash_map<const Query*, Estimate> subplan_estimates_;
  absl::node_hash_map<const Expression*, std::optional<MembershipTest>> membership_tests_;
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)
};

}  // namespace walshift::sql
