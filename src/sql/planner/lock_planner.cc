#include "sql/planner/lock_planner.h"

#include "sql/planner/access_path.h"
#include "sql/planner/filter_planner.h"
#include "sql/planner/infallible.h"
#include "sql/planner/semi_joins.h"

namespace walshift::sql {
namespace {

void collect_lock_targets(const FromItem& item, bool is_nullable, std::vector<LockTarget>& targets,
                          Planner& planner) {
  if (const auto row_key_variable = planner.get_row_key_variable(item)) {
    if (is_nullable) {
      throw Error(sql_state::kFeatureNotSupported,
                  "FOR UPDATE cannot be applied to the nullable side of an outer join");
    }
    targets.push_back({&item, *row_key_variable});
  }
  for (size_t i = 0; i < item.children.size(); ++i) {
    collect_lock_targets(item.children[i], is_nullable || item.is_nullable_child(i), targets,
                         planner);
  }
}

// Appends the join conditions of `from` that can remove rows of `item`. Returns whether `from`
// contains `item`.
bool collect_join_conditions(const FromItem& from, const FromItem& item, Expressions& conditions) {
  bool has_item = &from == &item;
  for (size_t i = 0; i < from.children.size(); ++i) {
    if (collect_join_conditions(from.children[i], item, conditions)) {
      has_item = true;
      if (from.condition && !from.is_nullable_child(1 - i)) {
        std::ranges::copy(split_conjunction(*from.condition), std::back_inserter(conditions));
      }
    }
  }
  return has_item;
}

// Visits `from` in the order of a recheck, and adds the columns of its tables to `columns`, except
// those that an outer join can set to NULL after `item`.
void collect_key_columns(const FromItem& from, const FromItem& item, bool& is_after_item,
                         VariableSet& columns) {
  is_after_item |= &from == &item;
  if (from.kind == FromKind::kTable) {
    columns.merge(make_variable_set(from.variables));
  }
  for (size_t i = 0; i < from.children.size(); ++i) {
    const size_t index = from.join_kind == JoinKind::kRight ? 1 - i : i;
    if (!is_after_item || !from.is_nullable_child(index)) {
      collect_key_columns(from.children[index], item, is_after_item, columns);
    }
  }
}

// Returns the equalities of columns of `item` with tables, by which a recheck can look up its rows.
Conjuncts list_rescan_keys(const FromItem& item, const LockRows& step,
                           const VariableSet& variables) {
  Expressions conditions = *step.where ? split_conjunction(**step.where) : Expressions();
  VariableSet columns;
  bool is_after_item = false;
  for (const FromItem* from : step.items) {
    collect_join_conditions(*from, item, conditions);
    collect_key_columns(*from, item, is_after_item, columns);
  }
  std::erase_if(conditions, [&](const Expression* condition) {
    const auto comparison = match_comparison(*condition, variables);
    if (!comparison || comparison->kind != ComparisonKind::kEqual) {
      return true;
    }
    // Any other operand could match the NULLs of an outer join.
    const Expression* operand = comparison->inner;
    while (operand->kind == ExpressionKind::kCast) {
      operand = operand->arguments.data();
    }
    return operand->kind != ExpressionKind::kVariable || !is_infallible(*condition) ||
           Usage(*comparison->outer).is_correlated(columns);
  });
  Conjuncts conjuncts;
  for (const Expression* condition : conditions) {
    conjuncts.push_back(make_conjunct(*condition));
  }
  return conjuncts;
}

// Finds the items below `item` that a recheck scans or computes again.
void plan_recheck(const FromItem& item, LockRows& step, Planner& planner) {
  if (is_rescanned_item(item)) {
    const Usage usage(item);
    const VariableSet variables = planner.collect_live_variables(item);
    step.rescans.emplace(
        &item,
        usage.is_correlated()
            ? Rescan{planner.plan_unshared_item(item, {}).root}
            : Rescan{planner.plan_unshared_item(item, list_rescan_keys(item, step, variables)).root,
                     list_variables(variables)});
    // The suspended first scan continues with its own values of the variables inside `item`.
    step.input_variables.insert(step.input_variables.end(), usage.read_variables.begin(),
                                usage.read_variables.end());
  } else if (const auto presence_variable = planner.get_presence_variable(item)) {
    step.presence_variables.emplace(&item, *presence_variable);
    if (item.query && item.query->from) {
      plan_recheck(*item.query->from, step, planner);
    }
  } else if (item.kind == FromKind::kJoin) {
    for (const FromItem& child : item.children) {
      plan_recheck(child, step, planner);
    }
  }
}

}  // namespace

bool has_row_locks(const FromItem& item) {
  return (item.kind == FromKind::kTable && item.locks_rows) ||
         std::ranges::any_of(item.children, has_row_locks);
}

void add_row_locks(Candidate& plan, const FromItems& items, const std::optional<Expression>& where,
                   Planner& planner) {
  LockRows step{.input = std::move(plan.root), .items = items, .where = &where};
  find_subquery_joins(step);
  for (const FromItem* item : items) {
    collect_lock_targets(*item, false, step.targets, planner);
    plan_recheck(*item, step, planner);
    const VariableSet variables = planner.collect_live_variables(*item);
    step.input_variables.insert(step.input_variables.end(), variables.begin(), variables.end());
  }
  plan.set_root(std::move(step));
}

void use_locking_lookup(Candidate& plan, const FromItems& items,
                        const std::optional<Expression>& where, Planner& planner) {
  // Any other scan reads the snapshot, so the row must not come from a later commit's insert.
  const Usage& usage = planner.get_usage();
  if (items.size() > 1 || items[0]->kind != FromKind::kTable || !plan.has_at_most_one_row ||
      !usage.subqueries.empty() || !usage.table_items.empty()) {
    return;
  }
  const Conjuncts conjuncts = planner.list_conjuncts(where);
  AccessChoice choice = list_access_choices(*items[0], conjuncts, {}, usage.read_variables,
                                            planner.get_estimator())[0];
  if (choice.paths[0].has_whole_primary_key) {
    plan.set_root(LockByKey{items[0], std::move(choice.paths[0]),
                            list_ordered_expressions(choice.remove_enforced(conjuncts)),
                            std::move(plan.root)});
  }
}

}  // namespace walshift::sql
