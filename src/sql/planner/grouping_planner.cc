#include "sql/planner/grouping_planner.h"

#include "sql/binder/expression_builder.h"
#include "sql/executor/aggregate.h"
#include "sql/executor/join.h"
#include "sql/executor/relational.h"
#include "sql/executor/runs.h"
#include "sql/planner/filter_planner.h"
#include "sql/planner/from_planner.h"

namespace walshift::sql {
namespace {

constexpr double kExpensiveGroupCost = 0.7;
constexpr size_t kMaxExtremumCount = 16;

class GroupingPlanner {
 public:
  GroupingPlanner(const Query& query, const Conjuncts& conjuncts, Planner& planner)
      : query_(query), conjuncts_(conjuncts), planner_(planner) {}

  Candidate plan_input(const Goal& goal) const { return plan_input(conjuncts_, goal); }

  Candidate plan_groups(const Goal& goal) const {
    Candidate plan = query_.group_keys.empty() ? plan_single_group() : plan_keyed_groups(goal);
    if (query_.having) {
      const Usage usage(*query_.having);
      add_filter(
          plan, {&*query_.having},
          planner_.get_estimator().estimate_selectivity(*query_.having, usage.read_variables),
          planner_);
    }
    return plan;
  }

 private:
  Candidate plan_input(const Conjuncts& conjuncts, const Goal& goal) const {
    Candidate plan =
        plan_from(query_.from ? FromItems{&*query_.from} : FromItems(), conjuncts, goal, planner_);
    if (query_.late_filter) {
      // The condition from which it was copied accounts for its selectivity.
      add_filter(plan, {&*query_.late_filter}, 1, planner_);
    }
    return plan;
  }

  Candidate plan_single_group() const {
    if (query_.aggregates.empty()) {
      return plan_from({}, {}, {}, planner_);
    }
    Candidate plan = plan_input({});
    Candidate lookups = plan_extremum_lookups(plan.estimate.row_count);
    if (counts_many_distinct_values(plan)) {
      add_distinct_count(plan);
    } else {
      add_aggregation(plan, 1);
    }
    if (lookups.root && lookups.estimate.total_cost <= plan.estimate.total_cost) {
      plan = std::move(lookups);
    }
    plan.has_at_most_one_row = true;
    return plan;
  }

  bool counts_many_distinct_values(const Candidate& input) const {
    const AggregateCall& aggregate = query_.aggregates[0];
    return query_.aggregates.size() == 1 && aggregate.is_distinct && !aggregate.filter &&
           aggregate.order_by.empty() && aggregate.call.function->name == "count" &&
           std::min(input.estimate.row_count, planner_.get_estimator()
                                                  .find_distribution(aggregate.call.arguments[0])
                                                  .get_distinct_count()) > kMaxCheapHashKeyCount;
  }

  // Removes the duplicates before the aggregation, which would also sort the values.
  [[gnu::noinline]] void add_distinct_count(Candidate& plan) const {
    AggregateCall count = query_.aggregates[0];
    count.is_distinct = false;
    const Expression& argument = query_.aggregates[0].call.arguments[0];
    const bool is_unique = query_.from->kind == FromKind::kTable &&
                           Usage(argument).reads_any(make_variable_set(query_.from->variables)) &&
                           planner_.get_estimator().find_distribution(argument).is_unique;
    if (!is_unique) {
      plan.add_row_cost(kExpensiveGroupCost);
      if (Candidate ordered = plan_input({{{&argument}}});
          ordered.ordered_key_count > 0 && ordered.estimate.total_cost < plan.estimate.total_cost) {
        plan = std::move(ordered);
      }
      const VariableIndex value = planner_.allocate_variables(1).first;
      plan.set_root(Project{std::move(plan.root), {&argument}, {value}});
      plan.set_root(Distinct{std::move(plan.root),
                             {{value, argument.type.oid}},
                             {value},
                             std::exchange(plan.ordered_key_count, 0) > 0
                                 ? Distinct::InputOrder::kByKeys
                                 : Distinct::InputOrder::kNone});
      count.call.arguments[0] = {
          .kind = ExpressionKind::kVariable, .type = argument.type, .index = value};
    }
    plan.add_blocking_cost(plan.estimate.row_count * get_row_cost());
    plan.estimate.row_count = 1;
    plan.set_root(
        Aggregate{std::move(plan.root), {}, {&planner_.add_aggregate(std::move(count)), 1}});
  }

  // If all aggregates are calls of min or max on indexed values, each reads one row. Otherwise the
  // result has no root.
  [[gnu::noinline]] Candidate plan_extremum_lookups(double input_row_count) const {
    if (query_.aggregates.size() > kMaxExtremumCount || !planner_.can_try_alternatives()) {
      return {};
    }
    Candidate plan;
    for (const AggregateCall& aggregate : query_.aggregates) {
      Candidate lookup = plan_extremum(aggregate, 1 / std::max(input_row_count, 2.0));
      if (!lookup.root) {
        return {};
      }
      if (plan.root) {
        lookup.add_blocking_cost(plan.estimate.total_cost);
        lookup.set_root(NestedLoopJoin{std::move(plan.root), std::move(lookup.root)});
      }
      plan = std::move(lookup);
    }
    return plan;
  }

  Candidate plan_extremum(const AggregateCall& aggregate, double fraction) const {
    const bool is_maximum = aggregate.call.function->name == "max";
    if ((!is_maximum && aggregate.call.function->name != "min") || aggregate.filter ||
        (has_scan_side_effects(planner_.get_usage()) && has_scan_side_effects(Usage(query_)))) {
      return {};
    }
    const Expression& argument = aggregate.call.arguments[0];
    Conjuncts conjuncts = conjuncts_;
    conjuncts.push_back(make_conjunct(*planner_.derive_condition(
        &argument, &query_, [&] { return make_not(make_is_null(argument)); })));
    conjuncts.back().is_optional = true;
    Candidate plan = plan_input(conjuncts, {{{&argument, is_maximum, is_maximum}}, fraction});
    if (plan.ordered_key_count == 0) {
      return {};
    }
    const double total_cost = plan.estimate.get_cost(fraction);
    plan.estimate = {1, total_cost, total_cost};
    plan.ordered_key_count = 0;
    plan.set_root(FirstNonNull{std::move(plan.root), &argument});
    plan.set_root(Aggregate{std::move(plan.root), {}, {&aggregate, 1}});
    return plan;
  }

  double estimate_group_count(double input_row_count) const {
    double count = 1;
    double max_table_row_count = 0;
    for (const GroupKey& key : query_.group_keys) {
      const Distribution distribution = planner_.get_estimator().find_distribution(key.expression);
      count = std::min(count * distribution.get_distinct_count(), input_row_count);
      max_table_row_count = std::max(max_table_row_count, distribution.row_count);
    }
    return max_table_row_count > 0 ? std::min(count, max_table_row_count) : count;
  }

  double get_row_cost() const {
    return cost::kComputedRow *
           static_cast<double>(query_.group_keys.size() + query_.aggregates.size());
  }

  void add_aggregation(Candidate& plan, double group_count) const {
    plan.add_row_cost(get_row_cost());
    plan.add_blocking_cost(group_count * (group_count > kMaxCheapHashKeyCount ? kExpensiveGroupCost
                                                                              : cost::kHashedRow));
    plan.estimate.row_count = group_count;
    plan.set_root(Aggregate{std::move(plan.root), query_.group_keys, query_.aggregates});
  }

  Candidate plan_keyed_groups(const Goal& goal) const {
    Candidate plan = plan_input({});
    const double group_count = estimate_group_count(plan.estimate.row_count);
    if (!goal.order.empty()) {
      return plan_ordered_groups({translate_order(goal.order), goal.fraction}, group_count, true);
    }
    add_aggregation(plan, group_count);
    if ((group_count > kMaxCheapHashKeyCount || goal.fraction < 1) &&
        planner_.can_try_alternatives()) {
      Order order;
      for (const GroupKey& key : query_.group_keys) {
        order.push_back({&key.expression});
      }
      Candidate ordered = plan_ordered_groups({order, goal.fraction}, group_count, false);
      if (ordered.root &&
          ordered.estimate.get_cost(goal.fraction) < plan.estimate.get_cost(goal.fraction)) {
        return ordered;
      }
    }
    return plan;
  }

  // Returns the order of the input that gives the longest prefix of `order`.
  Order translate_order(const Order& order) const {
    Order result;
    for (OrderKey key : order) {
      const auto group_key =
          std::ranges::find_if(query_.group_keys, [&](const GroupKey& candidate) {
            return is_variable_reference(*key.expression, candidate.variable);
          });
      if (group_key == query_.group_keys.end()) {
        break;
      }
      key.expression = &group_key->expression;
      result.push_back(key);
    }
    return result;
  }

  // The result has no root unless the input can provide a prefix of the goal's order.
  [[gnu::noinline]] Candidate plan_ordered_groups(const Goal& input_goal, double group_count,
                                                  bool keeps_order) const {
    Candidate plan = input_goal.order.empty() ? Candidate() : plan_input(input_goal);
    if (plan.ordered_key_count == 0) {
      return {};
    }
    const auto source = std::make_shared<RunSource>(
        RunSource{.input = std::move(plan.root), .separates_runs = keeps_order});
    for (const OrderKey& key : std::span(input_goal.order).first(plan.ordered_key_count)) {
      source->keys.push_back(key.expression);
    }
    plan.add_row_cost(get_row_cost());
    plan.estimate.row_count = group_count;
    plan.add_row_cost(keeps_order ? cost::kBufferSetup : cost::kHashedRow);
    plan.ordered_key_count = keeps_order ? plan.ordered_key_count : 0;
    plan.set_root(
        ForEachRun{source, Aggregate{RunScan{source}, query_.group_keys, query_.aggregates}});
    return plan;
  }

  const Query& query_;
  const Conjuncts& conjuncts_;
  Planner& planner_;
};

}  // namespace

Candidate plan_filtered_rows(const Query& query, const Conjuncts& conjuncts, const Goal& goal,
                             Planner& planner) {
  const GroupingPlanner grouping(query, conjuncts, planner);
  return query.is_grouped ? grouping.plan_groups(goal) : grouping.plan_input(goal);
}

}  // namespace walshift::sql
