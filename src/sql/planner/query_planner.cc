#include "sql/planner/query_planner.h"

#include <absl/cleanup/cleanup.h>

#include "runtime/task.h"
#include "sql/binder/equality.h"
#include "sql/executor/join.h"
#include "sql/executor/relational.h"
#include "sql/executor/runs.h"
#include "sql/executor/sources.h"
#include "sql/executor/window.h"
#include "sql/planner/filter_planner.h"
#include "sql/planner/grouping_planner.h"
#include "sql/planner/lock_planner.h"

namespace walshift::sql {
namespace {

// As in PostgreSQL, the set-returning calls of a sorted query follow ORDER BY and DISTINCT ON,
// unless a key needs one of them.
bool postpones_row_functions(const Query& query) {
  if (query.order_by.empty() || query.row_functions.empty()) {
    return false;
  }
  VariableSet results;
  for (const RowFunction& function : query.row_functions) {
    results.merge(make_variable_set(function.variables));
  }
  for (size_t i = 0; i < query.outputs.size(); ++i) {
    if (query.is_key_output(i) && Usage(query.outputs[i]).reads_any(results)) {
      return false;
    }
  }
  return true;
}

// Volatile calls and subqueries follow the sort, so they run in result order and stop at the LIMIT.
bool has_late_outputs(const Query& query) {
  if (query.order_by.empty()) {
    return false;
  }
  const Usage usage(query.outputs);
  return usage.is_volatile || (query.limit && !usage.subqueries.empty());
}

// Calls with equal keys share one sort, so they agree on the order of peers and on volatile keys.
std::vector<std::vector<const WindowCall*>> group_window_calls(const Query& query) {
  std::vector<std::vector<const WindowCall*>> groups;
  for (const WindowCall& call : query.windows) {
    runtime::yield_if_due();
    const auto group = std::ranges::find_if(
        groups, [&](const auto& calls) { return have_equal_keys(*calls.front(), call); });
    (group != groups.end() ? *group : groups.emplace_back()).push_back(&call);
  }
  return groups;
}

Distinct::InputOrder classify_distinct_order(const Query& query) {
  absl::flat_hash_set<size_t> unsorted(query.distinct_outputs.begin(),
                                       query.distinct_outputs.end());
  for (const OutputSortKey& key : query.order_by) {
    if (unsorted.erase(key.output_index) == 0) {
      break;
    }
  }
  if (unsorted.empty()) {
    return Distinct::InputOrder::kByKeys;
  }
  return query.order_by.empty() ? Distinct::InputOrder::kNone : Distinct::InputOrder::kOther;
}

// Adds the clauses of one query to `plan_`, in evaluation order.
class QueryPlanner {
 public:
  QueryPlanner(const Query& query, VariableRange outputs, const QueryRequest& request,
               Planner& planner)
      : query_(query), request_(request), planner_(planner), outputs_(list_variables(outputs)) {
    Estimator& estimator = planner.get_estimator();
    for (size_t i = 0; i < outputs_.size(); ++i) {
      estimator.add_alias(outputs_[i], query.outputs[i].expression);
    }
    for (const GroupKey& key : query.group_keys) {
      estimator.add_alias(key.variable, key.expression);
    }
    while (outputs_.size() < query.outputs.size()) {
      outputs_.push_back(planner.allocate_variables(1).first);
    }
    for (const auto& [index, is_descending, nulls_first] : query.order_by) {
      order_.push_back({&query.outputs[index].expression, is_descending, nulls_first});
    }
    offset_ = query.offset ? estimator.estimate_row_limit(*query.offset, 0) : 0;
    limit_ = query.limit ? estimator.estimate_row_limit(*query.limit, kNoRowLimit) : kNoRowLimit;
  }

  Candidate plan_clauses() {
    choose_input();
    add_windows_and_functions();
    add_outputs();
    add_limit();
    add_scopes();
    if (!order_.empty()) {
      plan_.ordered_key_count =
          locks_rows_ ? 0  // The newer version of a row can have other keys.
                      : std::ranges::mismatch(order_, request_.goal.order).in1 - order_.begin();
    }
    return std::move(plan_);
  }

 private:
  // True if the clauses after HAVING keep the order of their input.
  bool preserves_order() const {
    return query_.windows.empty() && query_.distinct_outputs.empty() && !locks_rows_;
  }

  // Compares the cheapest plan for all rows with one that is ordered or produces its rows early.
  void choose_input() {
    Conjuncts conjuncts = planner_.list_conjuncts(query_.where);
    conjuncts.insert(conjuncts.end(), request_.conjuncts.begin(), request_.conjuncts.end());
    plan_ = plan_filtered_rows(query_, conjuncts, {}, planner_);
    if (plan_.has_at_most_one_row && query_.row_functions.empty()) {
      plan_.ordered_key_count = (order_.empty() ? request_.goal.order : order_).size();
      return;
    }
    const double row_count = std::max(plan_.estimate.row_count, 1.0);
    const double needed_count = offset_ + std::max(std::min(limit_, request_.row_limit), 1.0);
    const bool has_limit = query_.limit || query_.offset;
    const bool serves_reader = order_.empty() && !has_limit && preserves_order();
    const Goal goal{serves_reader ? request_.goal.order : order_,
                    std::min(has_limit ? 1 : request_.goal.fraction, needed_count / row_count)};
    if (!query_.windows.empty() || (goal.order.empty() && goal.fraction == 1) ||
        plan_.has_at_most_one_row || !planner_.can_try_alternatives()) {
      return;
    }
    Candidate other = plan_filtered_rows(query_, conjuncts, goal, planner_);
    if (!goal.order.empty() && other.ordered_key_count == 0) {
      return;
    }
    const double sorted_cost = plan_.estimate.total_cost +
                               cost::estimate_sort(row_count, std::min(row_count, needed_count));
    const double run_sort_cost = other.ordered_key_count < order_.size()
                                     ? cost::estimate_sort(goal.fraction * row_count, kRunRowCount)
                                     : 0;
    if (order_.empty() || other.estimate.get_cost(goal.fraction) + run_sort_cost <= sorted_cost) {
      plan_ = std::move(other);
    }
  }

  // Also lists the variables that the select list can read.
  [[gnu::noinline]] void add_windows_and_functions() {
    std::ranges::transform(query_.group_keys, std::back_inserter(inputs_), &GroupKey::variable);
    std::ranges::transform(query_.aggregates, std::back_inserter(inputs_),
                           &AggregateCall::variable);
    if (query_.from && !query_.is_grouped) {
      inputs_ = list_variables(planner_.collect_live_variables(*query_.from));
    }
    // An output can read the value of a key. See share_window_keys in rewriter.cc.
    const auto save_key = [&](const Expression& key) {
      if (key.kind == ExpressionKind::kLet) {
        inputs_.push_back(key.index);
      }
    };
    for (const std::vector<const WindowCall*>& calls : group_window_calls(query_)) {
      std::ranges::for_each(calls[0]->partition_by, save_key);
      std::ranges::for_each(calls[0]->order_by, save_key, &SortKey::expression);
      plan_.add_blocking_cost(
          cost::estimate_sort(plan_.estimate.row_count, plan_.estimate.row_count));
      plan_.set_root(Window{std::move(plan_.root), calls, inputs_});
      std::ranges::transform(calls, std::back_inserter(inputs_), &WindowCall::variable);
    }
    if (!query_.row_functions.empty() && !postpones_functions_) {
      add_row_functions();
    }
  }

  void add_row_functions() {
    plan_.estimate.row_count *=
        planner_.get_estimator().estimate_result_count(query_.row_functions[0].call);
    plan_.has_at_most_one_row = false;
    plan_.set_root(NestedLoopJoin{std::move(plan_.root), FunctionScan{query_.row_functions}});
    for (const RowFunction& function : query_.row_functions) {
      std::ranges::copy(list_variables(function.variables), std::back_inserter(inputs_));
    }
  }

  // Computes the outputs whose index satisfies `is_selected`.
  void add_projection(const auto& is_selected) {
    Project project{std::move(plan_.root)};
    for (size_t i = 0; i < outputs_.size(); ++i) {
      if (is_selected(i)) {
        project.expressions.push_back(&query_.outputs[i].expression);
        project.outputs.push_back(outputs_[i]);
        plan_.add_row_cost(estimate_evaluation_cost(query_.outputs[i].expression, planner_));
      }
    }
    plan_.set_root(std::move(project));
  }

  // Adds the select list, ORDER BY, row locks and DISTINCT. Locks follow the sort.
  [[gnu::noinline]] void add_outputs() {
    const bool is_ordered = plan_.ordered_key_count >= order_.size();
    if (locks_rows_ && is_ordered && !postpones_functions_) {
      add_row_locks(plan_, {&*query_.from}, query_.where, planner_);
      return add_projection([](size_t) { return true; });
    }
    const bool postpones_outputs = locks_rows_ || postpones_functions_ || has_late_outputs(query_);
    const auto is_early = [&](size_t i) { return !postpones_outputs || query_.is_key_output(i); };
    add_projection(is_early);
    Variables saved_variables = postpones_outputs ? inputs_ : Variables();
    for (size_t i = 0; i < outputs_.size(); ++i) {
      if (is_early(i)) {
        saved_variables.push_back(outputs_[i]);
      }
    }
    if (!is_ordered) {
      add_sort(saved_variables, /*can_use_workers=*/!postpones_outputs);
    }
    if (locks_rows_) {
      add_row_locks(plan_, {&*query_.from}, query_.where, planner_);
    }
    add_distinct(std::move(saved_variables));
    if (postpones_functions_) {
      add_row_functions();
    }
    if (postpones_outputs) {
      // A lock can find a newer row version, so keys that are not volatile are computed again.
      add_projection([&](size_t i) {
        return !is_early(i) || (locks_rows_ && !Usage(query_.outputs[i]).is_volatile);
      });
    }
  }

  void add_sort(const Variables& saved_variables, bool can_use_workers) {
    Sort sort{.input = std::move(plan_.root), .saved_variables = saved_variables};
    for (const auto& [index, is_descending, nulls_first] : query_.order_by) {
      sort.keys.push_back({outputs_[index],
                           query_.outputs[index].expression.type.oid,
                           {is_descending, nulls_first}});
    }
    if (!locks_rows_ && !postpones_functions_ && query_.distinct_outputs.empty()) {
      sort.row_count_variable = row_count_variable_;
    }
    const double row_count = plan_.estimate.row_count;
    if (plan_.ordered_key_count == 0) {
      sort.pipeline = can_use_workers ? find_pipeline(sort.input) : std::nullopt;
      plan_.add_blocking_cost(
          cost::estimate_sort(row_count, std::min(row_count, offset_ + limit_)));
      return plan_.set_root(std::move(sort));
    }
    const auto source = std::make_shared<RunSource>(
        RunSource{.input = std::move(sort.input), .saved_variables = saved_variables});
    for (const OrderKey& key : std::span(order_).first(plan_.ordered_key_count)) {
      source->keys.push_back(key.expression);
    }
    sort.input = RunScan{source};
    plan_.estimate.total_cost += cost::estimate_sort(row_count, kRunRowCount);
    plan_.set_root(ForEachRun{source, std::move(sort)});
  }

  void add_distinct(Variables saved_variables) {
    if (query_.distinct_outputs.empty()) {
      return;
    }
    Distinct distinct{.input = std::move(plan_.root),
                      .saved_variables = std::move(saved_variables),
                      .input_order = classify_distinct_order(query_)};
    double key_count = 1;
    for (const size_t index : query_.distinct_outputs) {
      const Expression& key = query_.outputs[index].expression;
      distinct.keys.push_back({outputs_[index], key.type.oid});
      key_count *= planner_.get_estimator().find_distribution(key).get_distinct_count();
    }
    plan_.add_row_cost(cost::kHashedRow);
    plan_.estimate.row_count = std::min(plan_.estimate.row_count, key_count);
    plan_.set_root(std::move(distinct));
  }

  void add_limit() {
    if (!row_count_variable_) {
      return;
    }
    const Estimate input = plan_.estimate;
    const double row_count = std::max(input.row_count, 1.0);
    plan_.estimate = {std::min(std::max(row_count - offset_, 1.0), limit_),
                      input.get_cost(offset_ / row_count),
                      input.get_cost((offset_ + limit_) / row_count)};
    plan_.set_root(Limit{std::move(plan_.root), &query_, *row_count_variable_});
  }

  [[gnu::noinline]] void add_scopes() {
    const auto& discarded_items = planner_.get_stored_scans().discarded_items;
    if (const auto entry = discarded_items.find(&query_); entry != discarded_items.end()) {
      plan_.set_root(StoredScanScope{std::move(plan_.root), entry->second});
    }
    std::vector<const CommonTable*> correlated_tables;
    for (const auto& table : query_.common_tables) {
      if (Usage(*table).is_correlated()) {
        correlated_tables.push_back(table.get());
      }
    }
    if (!correlated_tables.empty()) {
      plan_.set_root(CommonTableScope{std::move(plan_.root), std::move(correlated_tables)});
    }
  }

  static constexpr double kRunRowCount = 30;

  const Query& query_;
  const QueryRequest& request_;
  Planner& planner_;
  const bool locks_rows_ = query_.from && has_row_locks(*query_.from);
  const bool postpones_functions_ = postpones_row_functions(query_);
  const std::optional<VariableIndex> row_count_variable_ =
      query_.limit || query_.offset ? std::optional(planner_.allocate_variables(1).first)
                                    : std::nullopt;
  Variables outputs_;  // Parallel to Query::outputs.
  Variables inputs_;
  Order order_;
  double offset_;
  double limit_;
  Candidate plan_;
};

[[gnu::noinline]] bool is_correlated(const Query& query) { return Usage(query).is_correlated(); }

}  // namespace

Candidate plan_query(const Query& query, VariableRange outputs, const QueryRequest& request,
                     Planner& planner) {
  planner.check_stack_depth();
  const bool was_rescanned = planner.is_rescanned();
  planner.set_rescanned(was_rescanned ||
                        (!planner.get_usage().subqueries.empty() && is_correlated(query)));
  const absl::Cleanup restorer = [&] { planner.set_rescanned(was_rescanned); };
  return QueryPlanner(query, outputs, request, planner).plan_clauses();
}

}  // namespace walshift::sql
