#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "sql/executor/row_lock.h"
#include "sql/executor/subquery.h"
#include "sql/planner/access_path.h"
#include "sql/planner/stored_scans.h"

namespace walshift::sql {

// Turns the parts of one bound statement into operators, which point into that statement.
// planner.cc has the clauses of a query, and join_planner.cc has FROM. Not thread-safe.
class Planner {
 public:
  using FromItems = std::vector<const FromItem*>;

  explicit Planner(const BoundStatement& statement)
      : usage_(statement),
        variable_count_(statement.variable_types.size()),
        body_(statement.body) {}

  const Usage& get_usage() const { return usage_; }

  // Includes the variables that planning has added.
  size_t get_variable_count() const { return variable_count_; }
  VariableRange allocate_variables(size_t count);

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
  std::optional<VariableIndex> get_row_key_variable(const FromItem& item);
  // See LockRows::presence_variables.
  std::optional<VariableIndex> get_presence_variable(const FromItem& item);
  Operator mark_presence(Operator input, const FromItem& item);

  // Returns the variables that `item` sets and something reads.
  VariableSet collect_live_variables(const FromItem& item);

  StackGuard stack_guard_;
  const Usage usage_;
  const StoredScans stored_scans_ = find_stored_scans(usage_);
  size_t variable_count_;
  const decltype(BoundStatement::body)& body_;
  absl::flat_hash_map<const FromItem*, VariableIndex> row_key_variables_;
  absl::flat_hash_map<const FromItem*, std::optional<VariableIndex>> presence_variables_;
};

bool has_row_locks(const FromItem& item);

// Returns `input` itself if there are no conditions.
Operator add_filter(Operator input, Expressions conditions);

}  // namespace walshift::sql
