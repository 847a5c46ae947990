#include "sql/planner/estimator.h"

#include <numeric>

#include "runtime/task.h"
#include "sql/functions/function.h"

namespace walshift::sql {
namespace {

using types::Value;

// A table gets new statistics soon after it has gained this many rows.
constexpr double kSmallRowCount = 1000;
constexpr Estimator::TableSize kUnanalyzedSize{kSmallRowCount, 50, 20 * kSmallRowCount};
// While the cluster version permits no statistics, any table can be large.
constexpr Estimator::TableSize kUnknownSize{kSmallRowCount, 50, 1e7};
constexpr double kDefaultElementCount = 10;
constexpr double kDefaultResultCount = 100;
// Of a condition that no index can serve.
constexpr double kOpaqueSelectivity = 0.25;
// Differences among lower row counts do not change the plan.
constexpr double kMinSignificantRowCount = 10;
// These bound the work for long lists and conjunctions.
constexpr size_t kMaxExaminedElementCount = 16;
constexpr size_t kMaxBoundedOperandCount = 32;

bool is_unique_key(const catalog::Index* index) {
  return index->is_unique && index->is_valid && index->columns.size() == 1 &&
         index->predicate.empty();
}

// Returns 0 for NULL or an error.
size_t count_elements(const std::optional<Value>& array) {
  return array && !array->is_null() ? array->get_array().elements.size() : 0;
}

}  // namespace

void Estimator::add_table(const FromItem& item) {
  const catalog::Table& table = *item.table;
  const catalog::TableStatistics* statistics =
      inputs_ != nullptr ? assumptions_.use_statistics(table.storage_id, *inputs_) : nullptr;
  // A table that was empty, such as a queue, tells nothing about its next rows.
  const bool is_analyzed = statistics != nullptr && statistics->row_count > 0;
  TableSize& size = table_sizes_[{table.oid, item.variables.first}];
  if (is_analyzed) {
    const auto row_count = static_cast<double>(statistics->row_count);
    size = {row_count, static_cast<double>(statistics->get_average_row_size()),
            std::max(row_count, kSmallRowCount), true};
  } else {
    size = inputs_ != nullptr && inputs_->can_have_statistics() && !table.is_temporary()
               ? kUnanalyzedSize
               : kUnknownSize;
  }
  for (const catalog::Column& column : table.columns) {
    columns_[item.variables.first + column.number - 1] = {
        size.row_count, false, column.is_not_null,
        is_analyzed ? statistics->find_column(column.number, column.type.oid) : nullptr};
  }
  for (const catalog::Index* index : table.list_indexes()) {
    if (is_unique_key(index) && index->columns[0] != 0) {
      columns_[item.variables.first + index->columns[0] - 1].is_unique = true;
    }
  }
  for (const BoundIndex& bound : item.indexes) {
    for (catalog::AttributeNumber number = 0; const Expression& key : bound.keys) {
      ++number;
      index_expressions_.push_back(
          {&remove_key_preserving_casts(key),
           {size.row_count, is_unique_key(bound.index), false,
            is_analyzed ? statistics->find_column(number, key.type.oid, bound.index->oid)
                        : nullptr}});
    }
  }
}

Distribution Estimator::find_distribution(const Expression& expression) const {
  const Expression& operand = remove_key_preserving_casts(expression);
  if (operand.kind != ExpressionKind::kVariable) {
    const auto match = std::ranges::find_if(index_expressions_, [&](const auto& entry) {
      return are_expressions_equal(*entry.first, operand);
    });
    return match != index_expressions_.end() ? match->second : Distribution();
  }
  if (const auto column = columns_.find(operand.index); column != columns_.end()) {
    return column->second;
  }
  const auto alias = aliases_.find(operand.index);
  return alias != aliases_.end() ? find_distribution(*alias->second) : Distribution();
}

double Estimator::measure_inputs(const Expressions& subjects, double min_value,
                                 PlanAssumptions::Measure measure) {
  const auto [entry, is_new] = measurements_.try_emplace(subjects);
  if (is_new) {
    entry->second = assumptions_.assume_similar(std::move(measure), min_value, *inputs_);
  }
  return entry->second;
}

bool Estimator::test_inputs(const Expressions& subjects, std::function<bool(PlanInputs&)> test) {
  const auto [entry, is_new] = test_results_.try_emplace(subjects);
  if (is_new && inputs_ != nullptr) {
    entry->second = assumptions_.assume_same(std::move(test), *inputs_);
  }
  return entry->second;
}

double Estimator::estimate_selectivity(const Conjuncts& conjuncts, const VariableSet& variables) {
  Expressions conditions;
  for (const Conjunct& conjunct : conjuncts) {
    if (!conjunct.is_optional && !conjunct.is_redundant) {
      conditions.push_back(conjunct.expression);
    }
  }
  return estimate_conjunction(conditions, variables);
}

double Estimator::estimate_selectivity(const Expression& condition, const VariableSet& variables) {
  return estimate_conjunction(split_conjunction(condition), variables);
}

double Estimator::estimate_conjunction(const Expressions& conditions,
                                       const VariableSet& variables) {
  stack_guard_.check_depth(kMaxPlannerStackSize);
  KeyConditions key_conditions;
  double selectivity = 1;
  for (const Expression* condition : conditions) {
    runtime::yield_if_due();
    if (const auto match = match_key_condition(*condition, variables)) {
      key_conditions.push_back(*match);
    } else {
      selectivity *= estimate_other_condition(*condition, variables);
    }
  }
  return std::clamp(selectivity * estimate_selectivity(key_conditions), 0.0, 1.0);
}

double Estimator::estimate_other_condition(const Expression& condition,
                                           const VariableSet& variables) {
  if (const MembershipTest* test = find_membership_(condition)) {
    std::vector<size_t> key_indexes(test->outer_keys.size());
    std::iota(key_indexes.begin(), key_indexes.end(), 0);
    return estimate_selectivity(*test, key_indexes);
  }
  if (const auto equality = match_negated_inequality(condition, variables)) {
    return std::max(1 - find_distribution(*equality->inner).get_null_fraction() -
                        estimate_equality(*equality->inner, *equality->outer),
                    0.0);
  }
  switch (condition.kind) {
    case ExpressionKind::kConstant:
      return condition.value.is_true() ? 1 : 0;
    case ExpressionKind::kNot:
      // An estimate near 1 is not precise enough for its complement.
      return std::max(1 - estimate_selectivity(condition.arguments[0], variables),
                      kDefaultSelectivity);
    case ExpressionKind::kOr: {
      double complement = 1;
      for (const Expression& operand : condition.arguments) {
        complement *= 1 - estimate_selectivity(operand, variables);
      }
      return 1 - complement;
    }
    default:
      return kOpaqueSelectivity;
  }
}

// Assumes that different operands are independent.
double Estimator::estimate_selectivity(const KeyConditions& conditions) {
  KeyConditions join_keys;
  std::vector<KeyConditions> bounds_by_operand;
  double selectivity = 1;
  for (const KeyCondition& condition : conditions) {
    if (condition.value == nullptr) {
      const double null_fraction = find_distribution(*condition.operand).get_null_fraction();
      selectivity *= condition.test == KeyTest::kIsNull ? null_fraction : 1 - null_fraction;
    } else if (!condition.is_equality()) {
      runtime::yield_if_due();
      const auto bounds =
          std::ranges::find_if(bounds_by_operand, [&](const KeyConditions& candidate) {
            return is_same_key(*candidate[0].operand, *condition.operand);
          });
      if (bounds != bounds_by_operand.end()) {
        bounds->push_back(condition);
      } else if (bounds_by_operand.size() < kMaxBoundedOperandCount) {
        bounds_by_operand.push_back({condition});
      }
    } else if (find_distribution(*condition.value).row_count > 0) {
      join_keys.push_back(condition);
    } else {
      selectivity *= estimate_equality(*condition.operand, *condition.value);
    }
  }
  for (const KeyConditions& bounds : bounds_by_operand) {
    selectivity *= estimate_bounds(bounds);
  }
  return selectivity * estimate_join_keys(join_keys);
}

double Estimator::estimate_equality(const Expression& operand, const Expression& value) {
  const Distribution distribution = find_distribution(operand);
  if (!distribution.has_common_values() || !is_known(value)) {
    return operand.type.oid == types::kBool && distribution.statistics == nullptr
               ? kDefaultSelectivity
               : distribution.get_average_fraction();
  }
  return measure_inputs(
      {&operand, &value}, kMinSignificantRowCount / distribution.row_count,
      [distribution, &value](PlanInputs& inputs) {
        return distribution.estimate_value_fraction(inputs.evaluate_value(value).value_or(Value()));
      });
}

// Assumes that each value of the side with fewer distinct values has a match. The columns of a
// composite foreign key are not independent: together they select one row of the parent.
double Estimator::estimate_join_keys(const KeyConditions& equalities) {
  double product = 1;
  double min_selectivity = 1;
  for (const KeyCondition& equality : equalities) {
    const Distribution inner = find_distribution(*equality.operand);
    const Distribution outer = find_distribution(*equality.value);
    const double inner_count = inner.row_count > 0 ? inner.get_distinct_count() : 1;
    const double outer_count =
        outer.statistics != nullptr || inner.statistics == nullptr ? outer.get_distinct_count() : 1;
    const double distinct_count = std::max(inner_count, outer_count);
    product /= distinct_count;
    min_selectivity = std::min(
        min_selectivity, 1 / std::max(distinct_count, std::min(inner.row_count, outer.row_count)));
  }
  return std::max(product, min_selectivity);
}

// All of `bounds` have the same operand.
double Estimator::estimate_bounds(const KeyConditions& bounds) {
  const Distribution distribution = find_distribution(*bounds[0].operand);
  double selectivity = 1;
  KeyConditions known_bounds;
  Expressions subjects;
  for (const KeyCondition& bound : bounds) {
    if (distribution.statistics != nullptr && is_known(*bound.value)) {
      known_bounds.push_back(bound);
      subjects.insert(subjects.end(), {bound.value, bound.operand});
    } else {
      selectivity = selectivity < 1 ? kDefaultSelectivity / 10 : kDefaultSelectivity;
    }
  }
  if (known_bounds.empty()) {
    return selectivity;
  }
  const auto measure = [distribution, known_bounds](PlanInputs& inputs) {
    std::vector<ValueRange> ranges;
    for (const KeyCondition& bound : known_bounds) {
      const std::optional<Value> value = inputs.evaluate_value(*bound.value);
      if (!value || value->is_null()) {
        return 0.0;
      }
      ranges.push_back(make_value_range(bound, *value, inputs.get_format_options()));
    }
    return distribution.estimate_range_fraction(ranges);
  };
  return selectivity *
         measure_inputs(subjects, kMinSignificantRowCount / distribution.row_count, measure);
}

double Estimator::estimate_selectivity(const MembershipTest& test,
                                       std::span<const size_t> key_indexes) {
  double outer_count = 1;
  double inner_count = 1;
  double max_selectivity = 1;
  for (const size_t index : key_indexes) {
    const Distribution outer = find_distribution(*test.outer_keys[index]);
    const Expression& inner_key = remove_key_preserving_casts(*test.inner_keys[index]);
    if (test.array != nullptr && inner_key.kind == ExpressionKind::kVariable &&
        outer.has_common_values() && is_known(*test.array)) {
      return estimate_value_list(outer, *test.array);
    }
    const Distribution inner = find_distribution(inner_key);
    outer_count = std::min(outer_count * outer.get_distinct_count(),
                           outer.row_count > 0 ? outer.row_count : INFINITY);
    max_selectivity *= 1 - outer.get_null_fraction();
    inner_count *= inner.statistics != nullptr ? inner.get_distinct_count() : INFINITY;
  }
  return max_selectivity *
         std::min(std::min(inner_count, test.rows.estimate.row_count) / outer_count, 1.0);
}

double Estimator::estimate_value_list(const Distribution& distribution, const Expression& array) {
  const auto measure = [distribution, &array](PlanInputs& inputs) {
    const std::optional<Value> value = inputs.evaluate_value(array);
    const size_t count = count_elements(value);
    const size_t stride = count / kMaxExaminedElementCount + 1;
    double fraction = 0;
    for (size_t i = 0; i < count; i += stride) {
      fraction += distribution.estimate_value_fraction(value->get_array().elements[i]);
    }
    return std::min(fraction * static_cast<double>(stride), 1.0);
  };
  return measure_inputs({&array, nullptr}, kMinSignificantRowCount / distribution.row_count,
                        measure);
}

double Estimator::estimate_element_count(const Expression& array) {
  if (array.kind == ExpressionKind::kArray) {
    return static_cast<double>(array.arguments.size());
  }
  if (!is_known(array)) {
    return kDefaultElementCount;
  }
  return measure_inputs({&array}, kMinSignificantRowCount, [&array](PlanInputs& inputs) {
    return static_cast<double>(count_elements(inputs.evaluate_value(array)));
  });
}

double Estimator::estimate_result_count(const Expression& call) {
  if (call.kind != ExpressionKind::kCall || !call.function->is_set_returning()) {
    return 1;
  }
  const std::vector<Expression>& arguments = call.arguments;
  if (call.function->name == "unnest") {
    return estimate_element_count(arguments[0]);
  }
  if (call.function->name != "generate_series" || !types::is_integer_type(call.type.oid) ||
      !std::ranges::all_of(arguments,
                           [&](const Expression& argument) { return is_known(argument); })) {
    return kDefaultResultCount;
  }
  return measure_inputs({&call}, kMinSignificantRowCount, [&arguments](PlanInputs& inputs) {
    const auto evaluate_argument = [&](size_t index) {
      const auto value =
          index < arguments.size() ? inputs.evaluate_value(arguments[index]) : std::nullopt;
      return value && !value->is_null() ? static_cast<double>(value->get_integer()) : 1;
    };
    const double step = evaluate_argument(2);
    return step == 0 ? 1 : std::max((evaluate_argument(1) - evaluate_argument(0)) / step + 1, 1.0);
  });
}

double Estimator::estimate_row_limit(const Expression& count, double null_count) {
  if (!is_known(count)) {
    return kDefaultElementCount;
  }
  return measure_inputs(
      {&count}, kMinSignificantRowCount, [&count, null_count](PlanInputs& inputs) {
        const std::optional<Value> value = inputs.evaluate_value(count);
        return value && !value->is_null() ? std::max(static_cast<double>(value->get_integer()), 0.0)
                                          : null_count;
      });
}

}  // namespace walshift::sql
