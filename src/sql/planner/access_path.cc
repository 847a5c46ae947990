#include "sql/planner/access_path.h"

#include "runtime/task.h"
#include "sql/binder/implication.h"
#include "sql/planner/index_matcher.h"

namespace walshift::sql {
namespace {

void substitute_parameters(Expression& expression, PlanInputs& inputs) {
  const bool is_parameter = expression.kind == ExpressionKind::kParameter ||
                            (expression.kind == ExpressionKind::kCast &&
                             expression.arguments[0].kind == ExpressionKind::kParameter);
  if (const auto value = is_parameter ? inputs.evaluate_value(expression) : std::nullopt) {
    expression = {.type = expression.type, .value = *value};
  }
  for (Expression& argument : expression.arguments) {
    substitute_parameters(argument, inputs);
  }
}

bool has_parameter(const Expression* expression) {
  return contains_node(
      *expression, [](const Expression& node) { return node.kind == ExpressionKind::kParameter; });
}

bool is_implied_with_parameters(const Expression& predicate, const Expressions& conditions,
                                PlanInputs& inputs) {
  Expression conjunction{ExpressionKind::kAnd, types::kBool};
  for (const Expression* condition : conditions) {
    substitute_parameters(conjunction.arguments.emplace_back(*condition), inputs);
  }
  return is_implied(predicate, Expressions{&conjunction});
}

struct PlannedRange {
  const IndexMatcher* matcher;
  RangeMatch match;
  Estimate estimate;
};

class ChoiceLister {
 public:
  ChoiceLister(const FromItem& item, const Conjuncts& conjuncts, const Goal& goal,
               const VariableSet& read_variables, Estimator& estimator)
      : item_(item),
        conjuncts_(conjuncts),
        order_(goal.order),
        stops_early_(goal.fraction < 1),
        read_variables_(read_variables),
        estimator_(estimator) {
    for (const catalog::Index* index : item.table->list_indexes()) {
      if (IndexMatcher matcher(item, *index); index->is_valid && has_all_rows(matcher)) {
        (index->is_inverted() ? inverted_matchers_ : matchers_).push_back(std::move(matcher));
      }
    }
  }

  std::vector<AccessChoice> list_choices() {
    for (const IndexMatcher& matcher : matchers_) {
      if (RangeMatch match = matcher.match_range(restrictions_.common, {}, 0); match.is_unique) {
        AccessChoice choice = make_choice({plan_range(matcher, std::move(match))});
        choice.ordered_key_count = order_.size();
        choice.has_at_most_one_row = true;
        return {choice};
      }
    }
    if (order_.empty()) {
      choices_.push_back({{AccessPath()}, {size_.row_count, cost::kSeek, get_full_scan_cost()}});
    }
    for (const IndexMatcher& matcher : matchers_) {
      add_index_choices(matcher);
    }
    for (const Disjunction& disjunction : restrictions_.disjunctions) {
      add_disjunction_choices(disjunction);
    }
    for (const IndexMatcher& matcher : inverted_matchers_) {
      add_inverted_choices(matcher);
    }
    if (order_.empty() && !size_.is_analyzed) {
      drop_doubtful_table_scan();
    }
    return std::move(choices_);
  }

 private:
  // Default estimates are too rough to prefer the first choice, the table scan, by a small margin.
  void drop_doubtful_table_scan() {
    if (std::ranges::any_of(choices_, [&](const AccessChoice& choice) {
          return !choice.used_conditions.empty() &&
                 choice.estimate.total_cost < 2 * get_full_scan_cost();
        })) {
      choices_.erase(choices_.begin());
    }
  }

  double get_row_cost() const { return cost::kScannedRow + size_.row_size * cost::kScannedByte; }
  double get_full_scan_cost() const {
    return cost::kSeek + size_.scanned_row_count * get_row_cost();
  }
  bool is_index_only(const IndexMatcher& matcher) const {
    return !matcher.get_index().is_primary_key() && matcher.covers_variables(read_variables_);
  }

  // Returns the conditions that share a column with `predicate`.
  Expressions list_related_conditions(const Expression& predicate) const {
    const Usage usage(predicate);
    Expressions conditions;
    for (const Conjunct& conjunct : conjuncts_) {
      if (conjunct.reads_any(usage.read_variables) || usage.read_variables.empty()) {
        conditions.push_back(conjunct.expression);
      }
    }
    return conditions;
  }

  // False if the index could lack a row that satisfies the conditions.
  bool has_all_rows(const IndexMatcher& matcher) {
    const Expression* predicate = matcher.get_predicate();
    if (predicate == nullptr) {
      return matcher.is_bound();
    }
    const Expressions conditions = list_related_conditions(*predicate);
    if (is_implied(*predicate, conditions)) {
      return true;
    }
    Expressions subjects = conditions;
    subjects.push_back(predicate);
    return std::ranges::any_of(conditions, has_parameter) &&
           estimator_.test_inputs(subjects, [predicate, conditions](PlanInputs& inputs) {
             return is_implied_with_parameters(*predicate, conditions, inputs);
           });
  }

  double estimate_selectivity(const IndexMatcher& matcher, const RangeMatch& match) {
    KeyConditions conditions;
    for (const Restriction* restriction : match.restrictions) {
      if (restriction->driver == nullptr) {
        conditions.push_back(restriction->condition);
      }
    }
    double selectivity = estimator_.estimate_selectivity(conditions);
    for (const MembershipTest* driver : match.drivers) {
      std::vector<size_t> key_indexes;
      for (const Restriction* restriction : match.restrictions) {
        if (restriction->driver == driver) {
          key_indexes.push_back(restriction->key_index);
        }
      }
      selectivity *= estimator_.estimate_selectivity(*driver, key_indexes);
    }
    const Expression* predicate = matcher.get_predicate();
    return selectivity * (predicate ? estimator_.estimate_selectivity(*predicate, variables_) : 1);
  }

  PlannedRange plan_range(const IndexMatcher& matcher, RangeMatch match) {
    runtime::yield_if_due();
    double range_count = 1;
    double driver_cost = 0;
    for (const MembershipTest* driver : match.drivers) {
      driver_cost += range_count * driver->rows.estimate.total_cost;
      range_count *= std::max(driver->rows.estimate.row_count, 1.0);
    }
    driver_cost += match.drivers.empty() ? 0 : cost::estimate_sort(range_count, range_count);

    // The first rows of an unfiltered index cost the same at any size of the table.
    const bool is_unfiltered = restrictions_.common.empty() && restrictions_.disjunctions.empty();
    const bool is_whole_index = match.restrictions.empty() && matcher.get_predicate() == nullptr &&
                                !(stops_early_ && is_unfiltered && !order_.empty());
    const double row_count = std::min(size_.row_count * estimate_selectivity(matcher, match),
                                      match.is_unique ? range_count : INFINITY);
    // Among ranges that all seem empty, the one with the most conditions is the safest.
    const double read_count =
        is_whole_index ? size_.scanned_row_count
                       : row_count + 1 / (1 + static_cast<double>(match.restrictions.size()));
    double range_cost = cost::kSeek;
    double row_cost = get_row_cost();
    if (!matcher.get_index().is_primary_key()) {
      row_cost = cost::kIndexEntry + (is_index_only(matcher) ? 0 : cost::kRowLookup + row_cost);
    } else if (match.is_unique) {
      range_cost = cost::kRowLookup;
    }
    return {&matcher,
            std::move(match),
            {row_count, driver_cost + range_cost,
             driver_cost + range_count * range_cost + read_count * row_cost}};
  }

  // A list or subquery can cost more than it saves, so each number of them is a choice.
  void add_index_choices(const IndexMatcher& matcher) {
    for (size_t driver_count = 0;; ++driver_count) {
      RangeMatch match = matcher.match_range(restrictions_.common, {}, driver_count);
      if (match.drivers.size() < driver_count) {
        return;
      }
      if (!match.restrictions.empty() || !order_.empty() || matcher.get_predicate() != nullptr ||
          is_index_only(matcher)) {
        add_choice(make_choice({plan_range(matcher, std::move(match))}));
      }
    }
  }

  // The scan reads the rows of one token, and the condition then filters them.
  void add_inverted_choices(const IndexMatcher& matcher) {
    constexpr double kMaxTokenSelectivity = 0.01;  // Statistics know no tokens.
    for (const Conjunct& conjunct : conjuncts_) {
      const auto condition = conjunct.is_volatile
                                 ? std::nullopt
                                 : matcher.match_containment(*conjunct.expression, variables_);
      if (!condition) {
        continue;
      }
      const double row_count =
          size_.row_count * std::min(kMaxTokenSelectivity, estimator_.estimate_selectivity(
                                                               *conjunct.expression, variables_));
      add_choice({.paths = {{&matcher.get_index(), {{.equalities = {*condition}}}}},
                  .estimate = {row_count, cost::kSeek,
                               cost::kSeek + row_count * (cost::kIndexEntry + cost::kRowLookup +
                                                          get_row_cost())},
                  .used_conditions = {conjunct.expression}});
    }
  }

  // Returns nullopt if `alternative` does not narrow the range.
  std::optional<PlannedRange> plan_alternative(const IndexMatcher& matcher,
                                               const Alternative& alternative) {
    const Restrictions& own = alternative.restrictions;
    RangeMatch match = matcher.match_range(own, restrictions_.common, 1);
    const bool is_narrowed = std::ranges::any_of(own, [&](const Restriction& restriction) {
      return std::ranges::count(match.restrictions, &restriction) > 0;
    });
    return is_narrowed ? std::optional(plan_range(matcher, std::move(match))) : std::nullopt;
  }

  // Adds a choice for each index that serves all alternatives, and one with the best index of each.
  void add_disjunction_choices(const Disjunction& disjunction) {
    const size_t alternative_count = disjunction.alternatives.size();
    std::vector<PlannedRange> best_ranges(alternative_count);
    for (const IndexMatcher& matcher : matchers_) {
      std::vector<PlannedRange> ranges;
      for (size_t i = 0; i < alternative_count; ++i) {
        if (const auto range = plan_alternative(matcher, disjunction.alternatives[i])) {
          ranges.push_back(*range);
          if (PlannedRange& best = best_ranges[i];
              best.matcher == nullptr || range->estimate.total_cost < best.estimate.total_cost) {
            best = *range;
          }
        }
      }
      if (ranges.size() == alternative_count) {
        add_disjunction_choice(disjunction, ranges);
      }
    }
    const auto count_uses = [&](const IndexMatcher* matcher) {
      return static_cast<size_t>(std::ranges::count(best_ranges, matcher, &PlannedRange::matcher));
    };
    if (count_uses(nullptr) == 0 && count_uses(best_ranges[0].matcher) < alternative_count) {
      add_disjunction_choice(disjunction, best_ranges);
    }
  }

  // `ranges` is parallel to the alternatives.
  void add_disjunction_choice(const Disjunction& disjunction,
                              const std::vector<PlannedRange>& ranges) {
    AccessChoice choice = make_choice(ranges);
    choice.used_conditions.push_back(disjunction.origin);
    const auto is_exact = [](const Alternative& alternative, const PlannedRange& range) {
      return std::ranges::all_of(alternative.conditions, [&](const Expression* condition) {
        return is_enforced(condition, range.match.restrictions);
      });
    };
    if (std::ranges::equal(disjunction.alternatives, ranges, is_exact)) {
      choice.enforced_conditions.push_back(disjunction.origin);
    }
    add_choice(std::move(choice));
  }

  AccessChoice make_choice(const std::vector<PlannedRange>& ranges) {
    AccessChoice choice{.estimate = {.row_count = 0}};
    for (const auto& [matcher, match, estimate] : ranges) {
      const catalog::Index& index = matcher->get_index();
      auto path = std::ranges::find(choice.paths, &index, &AccessPath::index);
      if (path == choice.paths.end()) {
        path = choice.paths.insert(
            path, {&index, {}, false, index.is_primary_key(), is_index_only(*matcher)});
      }
      path->ranges.push_back(match.range);
      path->has_whole_primary_key &= match.is_unique;
      choice.estimate.row_count += estimate.row_count;
      choice.estimate.startup_cost += estimate.startup_cost;
      choice.estimate.total_cost += estimate.total_cost;
    }
    classify_conditions(ranges, choice);
    if (Estimate& estimate = choice.estimate; choice.paths.size() > 1) {
      estimate.startup_cost = estimate.total_cost +=
          cost::estimate_sort(estimate.row_count, estimate.row_count);
    } else if (!order_.empty()) {
      match_order(*ranges[0].matcher, choice);
    }
    return choice;
  }

  void classify_conditions(const std::vector<PlannedRange>& ranges, AccessChoice& choice) const {
    if (const Expression* predicate = ranges[0].matcher->get_predicate()) {
      choice.used_conditions = list_related_conditions(*predicate);
    }
    for (const Restriction* restriction : ranges[0].match.restrictions) {
      choice.used_conditions.push_back(restriction->origin);
      if (std::ranges::all_of(ranges, [&](const PlannedRange& range) {
            return is_enforced(restriction->origin, range.match.restrictions);
          })) {
        choice.enforced_conditions.push_back(restriction->origin);
      }
    }
  }

  void match_order(const IndexMatcher& matcher, AccessChoice& choice) const {
    std::vector<const Restriction*> satisfied;
    for (const Restriction& restriction : restrictions_.common) {
      if (!restriction.is_optional ||
          std::ranges::count(choice.enforced_conditions, restriction.origin) > 0) {
        satisfied.push_back(&restriction);
      }
    }
    const OrderMatch match = matcher.match_order(order_, satisfied);
    choice.ordered_key_count = match.key_count;
    choice.paths[0].is_backward = match.is_backward;
    if (match.key_count == order_.size()) {
      return;
    }
    // The consumer's first row needs all rows that tie with it in the ordered keys.
    double run_count = 1;
    for (const OrderKey& key : std::span(order_).first(match.key_count)) {
      run_count *= estimator_.find_distribution(*key.expression).get_distinct_count();
    }
    choice.estimate.startup_cost = choice.estimate.get_cost(1 / run_count);
  }

  void add_choice(AccessChoice choice) {
    if (order_.empty() || choice.ordered_key_count > 0) {
      choices_.push_back(std::move(choice));
    }
  }

  const FromItem& item_;
  const Conjuncts& conjuncts_;
  const Order& order_;
  const bool stops_early_;
  const VariableSet& read_variables_;
  Estimator& estimator_;
  const Estimator::TableSize size_ = estimator_.get_table_size(item_);
  const VariableSet variables_ = make_variable_set(item_.variables);
  const TableRestrictions restrictions_ = collect_restrictions(conjuncts_, variables_, estimator_);
  std::vector<IndexMatcher> matchers_;  // Of the usable indexes.
  std::vector<IndexMatcher> inverted_matchers_;
  std::vector<AccessChoice> choices_;
};

}  // namespace

Conjuncts AccessChoice::remove_enforced(Conjuncts conjuncts) const {
  std::erase_if(conjuncts, [&](const Conjunct& conjunct) {
    return std::ranges::count(enforced_conditions, conjunct.expression) > 0;
  });
  return conjuncts;
}

std::vector<AccessChoice> list_access_choices(const FromItem& item, const Conjuncts& conjuncts,
                                              const Goal& goal, const VariableSet& read_variables,
                                              Estimator& estimator) {
  return ChoiceLister(item, conjuncts, goal, read_variables, estimator).list_choices();
}

}  // namespace walshift::sql
