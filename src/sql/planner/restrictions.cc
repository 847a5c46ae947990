#include "sql/planner/restrictions.h"

#include "runtime/task.h"
#include "sql/planner/infallible.h"

namespace walshift::sql {
namespace {

// These bound the ranges that the planner compares to a multiple of the statement's size.
constexpr size_t kMaxDisjunctionCount = 4;
constexpr size_t kMaxInheritedConditionCount = 16;

bool is_disjunction(const Expression* condition) { return condition->kind == ExpressionKind::kOr; }

// True for `a <= x` and `a < x`, and likewise for >= and >.
bool differ_only_in_equality(const KeyCondition& inclusive, const KeyCondition& strict) {
  using enum KeyTest;
  return ((inclusive.test == kLessOrEqual && strict.test == kLess) ||
          (inclusive.test == kGreaterOrEqual && strict.test == kGreater)) &&
         inclusive.is_exact() && strict.is_exact() &&
         are_expressions_equal(*inclusive.operand, *strict.operand) &&
         are_expressions_equal(*inclusive.value, *strict.value);
}

bool can_fail(const Restriction& restriction) {
  if (const MembershipTest* driver = restriction.driver) {
    return driver->array == nullptr || !is_infallible(*restriction.origin);
  }
  return restriction.condition.value != nullptr && !is_infallible(*restriction.condition.value);
}

class RestrictionCollector {
 public:
  RestrictionCollector(const VariableSet& variables, Estimator& estimator)
      : variables_(variables), estimator_(estimator) {}

  TableRestrictions collect_all(const Conjuncts& conjuncts) {
    for (const Conjunct& conjunct : conjuncts) {
      add_restrictions(*conjunct.expression, conjunct.is_optional, result_.common);
    }
    for (const Conjunct& conjunct : conjuncts) {
      if (!is_disjunction(conjunct.expression) || conjunct.is_volatile ||
          result_.disjunctions.size() == kMaxDisjunctionCount) {
        continue;
      }
      Disjunction disjunction{conjunct.expression};
      expand_disjunction(*conjunct.expression, {}, disjunction.alternatives);
      if (std::ranges::none_of(disjunction.alternatives, &Restrictions::empty,
                               &Alternative::restrictions)) {
        result_.disjunctions.push_back(std::move(disjunction));
      }
    }
    return std::move(result_);
  }

 private:
  void add_restrictions(const Expression& condition, bool is_optional, Restrictions& restrictions) {
    runtime::yield_if_due();
    const MembershipTest* test = estimator_.find_membership_test(condition);
    if (test == nullptr) {
      if (const auto match = match_key_condition(condition, variables_)) {
        restrictions.push_back({*match, nullptr, 0, &condition, is_optional});
      }
    } else if (!have_common_variable(test->read_variables, variables_)) {
      for (size_t i = 0; i < test->outer_keys.size(); ++i) {
        const KeyCondition equality{KeyTest::kEqual, test->outer_keys[i], test->inner_keys[i]};
        restrictions.push_back({equality, test, i, &condition, is_optional});
      }
    }
  }

  // `context` has the conditions that are ANDed with `disjunction` below the top level.
  void expand_disjunction(const Expression& disjunction, Alternative context,
                          std::vector<Alternative>& alternatives) {
    for (const Expression* operand : split_disjunction(disjunction)) {
      Alternative alternative = context;
      const Expression* nested = nullptr;
      const Expressions conditions = split_conjunction(*operand);
      const bool can_nest =
          context.conditions.size() + conditions.size() <= kMaxInheritedConditionCount;
      for (const Expression* condition : conditions) {
        if (nested == nullptr && can_nest && is_disjunction(condition)) {
          nested = condition;
        } else {
          alternative.conditions.push_back(condition);
          add_restrictions(*condition, false, alternative.restrictions);
        }
      }
      if (nested != nullptr) {
        expand_disjunction(*nested, std::move(alternative), alternatives);
      } else {
        remove_guarded_restrictions(alternative);
        alternatives.push_back(std::move(alternative));
      }
      if (operand == disjunction.arguments.data()) {
        add_remaining_equality(*operand, context);
      }
    }
  }

  // A scan computes the ranges of all alternatives before it evaluates any condition, such as the
  // first one in `$1 <> 0 AND a = 1 / $1`.
  void remove_guarded_restrictions(Alternative& alternative) const {
    if (std::ranges::any_of(alternative.conditions, [&](const Expression* condition) {
          return !Usage(*condition).reads_any(variables_);
        })) {
      std::erase_if(alternative.restrictions, can_fail);
    }
  }

  // (a, b) < (x, y) is bound as `a <= x AND (a < x OR b < y)`. The alternatives after `a < x` need
  // to cover only the rows with `a = x`.
  void add_remaining_equality(const Expression& covered_condition, Alternative& context) const {
    const auto strict = match_key_condition(covered_condition, variables_);
    const auto is_inclusive_form = [&](const Restriction& restriction) {
      return differ_only_in_equality(restriction.condition, *strict);
    };
    if (strict && (std::ranges::any_of(context.restrictions, is_inclusive_form) ||
                   std::ranges::any_of(result_.common, is_inclusive_form))) {
      context.restrictions.push_back({{KeyTest::kEqual, strict->operand, strict->value}});
    }
  }

  const VariableSet& variables_;
  Estimator& estimator_;
  TableRestrictions result_;
};

}  // namespace

TableRestrictions collect_restrictions(const Conjuncts& conjuncts, const VariableSet& variables,
                                       Estimator& estimator) {
  return RestrictionCollector(variables, estimator).collect_all(conjuncts);
}

bool is_enforced(const Expression* condition, std::span<const Restriction* const> restrictions) {
  const auto match = std::ranges::find(restrictions, condition, &Restriction::origin);
  if (match == restrictions.end()) {
    return false;
  }
  const MembershipTest* test = (*match)->driver;
  return test == nullptr ? (*match)->condition.is_exact()
                         : test->is_exact &&
                               std::ranges::count(restrictions, condition, &Restriction::origin) ==
                                   std::ssize(test->outer_keys);
}

}  // namespace walshift::sql
