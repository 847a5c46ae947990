#pragma once

#include <list>
#include <map>

#include "sql/executor/subquery.h"
#include "sql/planner/assumptions.h"

namespace walshift::sql {

// The operators for one statement, which they point into. Immutable once planned.
struct PhysicalPlan {
  Operator root;          // Empty for INSERT ... VALUES.
  VariableRange outputs;  // The result row of SELECT.
  Subplans subplans;
  size_t variable_count = 0;
  PlanAssumptions assumptions;
  // False if each table is read by one unique key, which no statistics can improve.
  bool scans_tables = false;
  // The conditions that the planner has derived, by the parts of the statement that they come from.
  std::map<std::pair<const void*, const void*>, std::optional<Expression>> derived_conditions;
  std::list<AggregateCall> derived_aggregates;
  std::map<const CommonTable*, FromItem> target_items;  // Of the writes in WITH.
  std::map<const FromItem*, FromItem> shape_items;      // See Planner::get_shape_item.
};

// `target` is the table of an UPDATE or DELETE, or else null. Without `inputs`, the plan rests on
// default estimates and serves all executions. Thread-safe.
std::shared_ptr<const PhysicalPlan> plan_statement(const BoundStatement& statement,
                                                   const FromItem* target, PlanInputs* inputs);

}  // namespace walshift::sql
