#include "sql/planner/recheck_planner.h"

#include <algorithm>

#include "sql/functions/function.h"
#include "sql/planner/lock_planner.h"

namespace walshift::sql {
namespace {

using enum RecheckStep::Kind;

// True if each result row of `query` is one row of its FROM clause, in the same order.
bool is_plain_selection(const Query& query) {
  return !query.is_grouped && query.windows.empty() && query.row_functions.empty() &&
         query.order_by.empty() && query.distinct_outputs.empty() && !query.offset;
}

// True if `item` is a subquery that PostgreSQL can merge into the enclosing query.
bool is_merged_subquery(const FromItem& item) {
  return item.kind == FromKind::kSubquery && is_plain_selection(*item.query) && !item.query->limit;
}

// PostgreSQL's recheck scans a UNION ALL again, and so can match another of its rows.
bool contains_union_all(const FromItem& item) {
  if (item.kind == FromKind::kSetOperation) {
    return item.set_operator == SetOperator::kUnion && item.keeps_duplicates;
  }
  return (is_merged_subquery(item) && item.query->from && contains_union_all(*item.query->from)) ||
         std::ranges::any_of(item.children, contains_union_all);
}

// True if each row of `item` comes from a scan. PostgreSQL's recheck computes any other row again,
// so an outer join can start to match it.
bool is_scanned(const FromItem& item) {
  switch (item.kind) {
    case FromKind::kValues:
      return item.rows.size() > 1;
    case FromKind::kFunction: {
      const Function* function = item.functions[0].call.function;
      return function != nullptr && function->is_set_returning();
    }
    case FromKind::kSubquery:
      return !is_merged_subquery(item) || (item.query->from && is_scanned(*item.query->from));
    case FromKind::kJoin:
    case FromKind::kBarrier:
      for (size_t i = 0; i < item.children.size(); ++i) {
        if (!item.is_nullable_child(i) && is_scanned(item.children[i])) {
          return true;
        }
      }
      return false;
    default:
      return true;
  }
}

class RecheckPlanner {
 public:
  RecheckPlanner(const FromItems& items, Planner& planner) : planner_(planner) {
    for (const FromItem* item : items) {
      std::ranges::copy(list_variables(planner.collect_live_variables(*item)),
                        std::back_inserter(recheck_.variables));
      has_union_ |= contains_union_all(*item);
    }
  }

  // Adds the steps for `item`, each after those that can change its inputs.
  void add_item(const FromItem& item) {
    planner_.check_stack_depth();
    if (!has_row_locks(item)) {
      unlocked_variables_.merge(planner_.collect_live_variables(item));
      if (item.kind != FromKind::kTable) {
        add_step(kUnchanged, Usage(item));
      }
    } else if (item.kind == FromKind::kJoin) {
      const size_t second_index = item.join_kind == JoinKind::kRight ? 0 : 1;
      add_item(item.children[1 - second_index]);
      add_item(item.children[second_index]);
      if (item.join_kind == JoinKind::kInner) {
        add_conditions(item.condition);
      } else if (item.condition) {
        add_outer_join(*item.condition, item.children[second_index]);
      }
    }
  }

  void add_conditions(const std::optional<Expression>& clause) {
    for (const Expression* condition : clause ? split_conjunction(*clause) : Expressions()) {
      add_condition(*condition);
    }
  }

  Recheck take_recheck() {
    recheck_.steps.insert(recheck_.steps.begin(), first_steps_.begin(), first_steps_.end());
    return std::move(recheck_);
  }

 private:
  RecheckStep& add_step(RecheckStep::Kind kind, const Usage& usage) {
    RecheckStep& step = recheck_.steps.emplace_back(RecheckStep{.kind = kind});
    for (size_t i = 0; kind != kFilter && i < recheck_.variables.size(); ++i) {
      const VariableIndex variable = recheck_.variables[i];
      if (usage.read_variables.contains(variable) && !usage.defines_variable(variable)) {
        step.input_indexes.push_back(i);
      }
    }
    return step;
  }

  void add_outer_join(const Expression& condition, const FromItem& nullable_item) {
    if (has_union_ || !is_scanned(nullable_item)) {
      add_step(kUnchanged, Usage(condition));
      return;
    }
    recheck_.steps.push_back(
        {.kind = kOuterJoin,
         .condition = &condition,
         .nullable_variables = list_variables(planner_.collect_live_variables(nullable_item))});
  }

  void add_condition(const Expression& condition) {
    const Usage usage(condition);
    const bool reads_other_items = usage.reads_any(unlocked_variables_);
    const Expression* test = &condition;
    while (test->kind == ExpressionKind::kLet) {
      test = &test->arguments[1];
    }
    RecheckStep::Kind kind = kFilter;
    if (test->kind == ExpressionKind::kAnyRow) {
      add_step(kUnchanged, Usage(*test->query));
      kind = kIn;
    } else if (test->kind == ExpressionKind::kExists) {
      const Query& query = *test->query;
      kind =
          test == &condition && is_plain_selection(query) && Usage(query.where).subqueries.empty()
              ? kExists
              : kUnchanged;
    } else if (test->kind == ExpressionKind::kNot &&
               test->arguments[0].kind == ExpressionKind::kExists) {
      kind = kNotExists;
    } else if (!reads_other_items) {
      first_steps_.push_back({.kind = kFilter, .condition = &condition});
      return;
    }
    RecheckStep& step = add_step(kind, usage);
    step.condition = &condition;
    step.has_alternatives = has_union_ && reads_other_items;
  }

  Planner& planner_;
  Recheck recheck_;
  // The filters that read only locked rows. They reject a row before another step fails with 40001.
  std::vector<RecheckStep> first_steps_;
  VariableSet unlocked_variables_;
  bool has_union_ = false;
};

}  // namespace

Recheck plan_recheck(const FromItems& items, const std::optional<Expression>& where,
                     Planner& planner) {
  RecheckPlanner recheck_planner(items, planner);
  for (const FromItem* item : items) {
    recheck_planner.add_item(*item);
  }
  recheck_planner.add_conditions(where);
  return recheck_planner.take_recheck();
}

}  // namespace walshift::sql
