#include "sql/planner/subquery_planner.h"

#include "sql/executor/merge_append.h"
#include "sql/planner/filter_planner.h"
#include "sql/planner/infallible.h"
#include "sql/planner/prefilters.h"
#include "sql/planner/pushdown.h"
#include "sql/planner/query_planner.h"

namespace walshift::sql {
namespace {

// For all copies of one condition, of which a UNION needs one for each operand.
constexpr size_t kMaxCopiedNodeCount = 100'000;

bool has_condition(const Query& query, const Expression& condition) {
  return query.where &&
         std::ranges::any_of(split_conjunction(*query.where), [&](const Expression* conjunct) {
           return are_expressions_equal(*conjunct, condition);
         });
}

// The copy of an ANY test has no hash table.
bool can_filter_with_copy(const Expression& copy) {
  return copy.kind == ExpressionKind::kTrueOnError ||
         (is_infallible(copy) && !contains_node(copy, [](const Expression& node) {
            return node.kind == ExpressionKind::kAnyElement;
          }));
}

class SubqueryPlanner {
 public:
  SubqueryPlanner(const FromItem& item, Conjuncts conjuncts, Planner& planner)
      : item_(item), conjuncts_(std::move(conjuncts)), planner_(planner) {}

  Candidate plan_item(const Goal& goal) {
    Candidate plan =
        item_.kind == FromKind::kSubquery ? plan_subquery(goal) : plan_set_operation(goal);
    add_conditions(plan, outer_conjuncts_, planner_.collect_live_variables(item_), goal, planner_);
    return plan;
  }

 private:
  Candidate plan_subquery(const Goal& goal) {
    // Stored rows serve all later scans, whose outer variables differ.
    Candidate plan = planner_.get_stored_scans().items.contains(&item_)
                         ? plan_query(*item_.query, item_.variables, {}, planner_)
                         : plan_operand(*item_.query, goal);
    planner_.add_stored_scan(plan, item_);
    return plan;
  }

  Candidate plan_set_operation(Goal goal) {
    if (item_.set_operator != SetOperator::kUnion || !item_.keeps_duplicates ||
        goal.order.empty()) {
      goal = {};
    }
    return combine_operands(plan_operand(*item_.query, goal),
                            plan_operands(item_.right_queries, goal), goal.order);
  }

  Goal translate_goal(const Goal& goal, const Query& query) const {
    Goal result{.fraction = goal.fraction};
    for (OrderKey key : goal.order) {
      const Expression& operand = remove_key_preserving_casts(*key.expression);
      const uint32_t index = operand.index - item_.variables.first;
      if (operand.kind != ExpressionKind::kVariable || index >= item_.variables.count) {
        break;
      }
      key.expression = &query.outputs[index].expression;
      result.order.push_back(key);
    }
    return result;
  }

  [[gnu::noinline]] Conjuncts translate_conjuncts(const Query& query) {
    Conjuncts copies;
    if (conjuncts_.empty() || (planner_.get_usage().is_volatile && Usage(query).is_volatile)) {
      return copies;
    }
    for (size_t i = 0; i < conjuncts_.size(); ++i) {
      const Conjunct& conjunct = conjuncts_[i];
      const Expression* copy = planner_.derive_condition(conjunct.expression, &query, [&] {
        return translate_to_input(*conjunct.expression, item_, query,
                                  kMaxCopiedNodeCount / (1 + item_.right_queries.size()));
      });
      if (copy == nullptr) {
        continue;
      }
      const bool is_present = has_condition(query, *copy);
      const bool is_filter = !conjunct.is_optional && can_filter_with_copy(*copy);
      outer_conjuncts_[i].is_redundant |= is_present || is_filter;
      if (!is_present) {
        copies.push_back(make_conjunct(*copy));
        copies.back().is_optional = !is_filter;
        copies.back().is_redundant = conjunct.is_redundant;
      }
      if (!is_present && !is_filter && !conjunct.is_optional) {
        add_prefilter(copies, *copy, *query.from, planner_);
      }
    }
    return copies;
  }

  Candidate plan_operand(const Query& query, const Goal& goal) {
    return plan_query(query, item_.variables,
                      {translate_conjuncts(query), translate_goal(goal, query)}, planner_);
  }

  // Builds a balanced tree, so that a row of a long UNION passes through few operators.
  Candidate plan_operands(std::span<const std::shared_ptr<const Query>> queries, const Goal& goal) {
    const size_t middle = queries.size() / 2;
    return middle == 0 ? plan_operand(*queries[0], goal)
                       : combine_operands(plan_operands(queries.first(middle), goal),
                                          plan_operands(queries.subspan(middle), goal), goal.order);
  }

  Candidate combine_operands(Candidate left, Candidate right, const Order& order) const {
    Candidate plan{.estimate = {left.estimate.row_count + right.estimate.row_count,
                                left.estimate.startup_cost,
                                left.estimate.total_cost + right.estimate.total_cost}};
    plan.add_row_cost(item_.keeps_duplicates ? 0 : cost::kHashedRow);
    if (item_.set_operator != SetOperator::kUnion) {
      plan.estimate.row_count = left.estimate.row_count;
      plan.estimate.startup_cost += right.estimate.total_cost;
    }
    SetOperation operation{std::move(left.root), std::move(right.root), &item_};
    plan.ordered_key_count =
        std::min({left.ordered_key_count, right.ordered_key_count, order.size()});
    if (plan.ordered_key_count == 0) {
      plan.set_root(std::move(operation));
      return plan;
    }
    MergeAppend merge{std::move(operation)};
    for (const auto& [expression, is_descending, nulls_first] :
         std::span(order).first(plan.ordered_key_count)) {
      const Expression& column = remove_key_preserving_casts(*expression);
      merge.keys.push_back({column.index, column.type.oid, {is_descending, nulls_first}});
    }
    plan.estimate.startup_cost += right.estimate.startup_cost;
    plan.add_row_cost(cost::kComputedRow);
    plan.set_root(std::move(merge));
    return plan;
  }

  const FromItem& item_;
  const Conjuncts conjuncts_;
  Conjuncts outer_conjuncts_ = conjuncts_;
  Planner& planner_;
};

}  // namespace

Candidate plan_subquery_item(const FromItem& item, Conjuncts conjuncts, const Goal& goal,
                             Planner& planner) {
  return SubqueryPlanner(item, std::move(conjuncts), planner).plan_item(goal);
}

}  // namespace walshift::sql
