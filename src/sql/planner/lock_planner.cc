#include "sql/planner/lock_planner.h"

#include "sql/executor/row_lock.h"
#include "sql/planner/access_path.h"
#include "sql/planner/filter_planner.h"
#include "sql/planner/recheck_planner.h"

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

}  // namespace

bool has_row_locks(const FromItem& item) {
  return (item.kind == FromKind::kTable && item.locks_rows) ||
         std::ranges::any_of(item.children, has_row_locks);
}

void add_row_locks(Candidate& plan, const FromItems& items, const std::optional<Expression>& where,
                   Planner& planner) {
  LockRows step{.input = std::move(plan.root)};
  for (const FromItem* item : items) {
    collect_lock_targets(*item, false, step.targets, planner);
  }
  step.recheck = plan_recheck(items, where, planner);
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
  if (choice.paths[0].has_whole_primary_key && choice.has_at_most_one_row) {
    plan.set_root(LockByKey{items[0], std::move(choice.paths[0]),
                            list_ordered_expressions(choice.remove_enforced(conjuncts)),
                            std::move(plan.root)});
  }
}

}  // namespace walshift::sql
