#include "sql/planner/access_path.h"

#include <algorithm>
#include <tuple>

namespace walshift::sql {
namespace {

// Builds the best path through one index.
class IndexMatcher {
 public:
  IndexMatcher(const FromItem& item, const catalog::Index& index)
      : item_(item), index_(index), table_variables_(make_variable_set(item.variables)) {}

  AccessChoice match_index(const Expressions& conditions, const OrderRequest& order) const {
    AccessChoice choice{.path = {.index = &index_}, .remaining_conditions = conditions};
    AccessPath& path = choice.path;
    for (const catalog::AttributeNumber column : index_.columns) {
      if (!take_equality(get_variable(column), choice)) {
        take_bounds(get_variable(column), choice);
        break;
      }
    }
    if (index_.is_unique && path.equalities.size() == index_.columns.size()) {
      choice.selectivity = Selectivity::kUniqueKey;
      path.has_whole_primary_key = is_primary_key();
    } else if (!path.equalities.empty()) {
      choice.selectivity = Selectivity::kEquality;
    } else if (path.lower_bound || path.upper_bound) {
      choice.selectivity = Selectivity::kRange;
    }
    if (order.has_limit || is_primary_key() || choice.selectivity != Selectivity::kWholeTable) {
      choice.provides_order = match_order(order, path);
    }
    return choice;
  }

 private:
  bool is_primary_key() const {
    return item_.table->primary_key && item_.table->primary_key->oid == index_.oid;
  }

  VariableIndex get_variable(catalog::AttributeNumber column) const {
    return item_.variables.first + column - 1;
  }

  std::optional<Comparison> match_column(const Expression& condition,
                                         VariableIndex variable) const {
    const auto comparison = match_comparison(condition, table_variables_);
    return comparison && is_variable_reference(*comparison->inner, variable) ? comparison
                                                                             : std::nullopt;
  }

  // Returns values of which `variable` must have one for `condition` to hold. Clears
  // `is_sufficient` if the condition can be false even then.
  std::optional<KeyEquality> match_equality(const Expression& condition, VariableIndex variable,
                                            bool& is_sufficient) const {
    switch (condition.kind) {
      case ExpressionKind::kOr:
        return match_disjunction(condition, variable, is_sufficient);
      case ExpressionKind::kAnd:
        is_sufficient = false;
        for (const Expression& operand : condition.arguments) {
          if (auto equality = match_equality(operand, variable, is_sufficient)) {
            return equality;
          }
        }
        return std::nullopt;
      case ExpressionKind::kAnyElement:
      case ExpressionKind::kAnyRow:
        return match_any_test(condition, variable, is_sufficient);
      default:
        if (const auto match = match_column(condition, variable);
            match && match->kind == ComparisonKind::kEqual) {
          return KeyEquality{{{match->outer, match->inner}}};
        }
        return std::nullopt;
    }
  }

  std::optional<KeyEquality> match_disjunction(const Expression& condition, VariableIndex variable,
                                               bool& is_sufficient) const {
    KeyEquality result;
    for (const Expression& operand : condition.arguments) {
      const auto equality = match_equality(operand, variable, is_sufficient);
      if (!equality) {
        return std::nullopt;
      }
      result.sources.insert(result.sources.end(), equality->sources.begin(),
                            equality->sources.end());
    }
    return result;
  }

  std::optional<KeyEquality> match_any_test(const Expression& condition, VariableIndex variable,
                                            bool& is_sufficient) const {
    auto equality = match_equality(condition.arguments.back(), variable, is_sufficient);
    if (!equality || !equality->has_single_value()) {
      return std::nullopt;
    }
    const Usage candidates = analyze_candidates(condition);
    if (candidates.is_volatile || candidates.reads_any(table_variables_)) {
      return std::nullopt;
    }
    equality->sources[0].any_test = &condition;
    return equality;
  }

  // Prefers a condition with a single value to one with a list.
  bool take_equality(VariableIndex variable, AccessChoice& choice) const {
    const bool allows_list =
        std::ranges::all_of(choice.path.equalities, &KeyEquality::has_single_value);
    Expressions& conditions = choice.remaining_conditions;
    std::optional<KeyEquality> best;
    auto enforced_condition = conditions.end();
    for (auto condition = conditions.begin(); condition != conditions.end(); ++condition) {
      bool is_sufficient = true;
      auto equality = match_equality(**condition, variable, is_sufficient);
      if (equality && (equality->has_single_value() || (allows_list && !best))) {
        best = std::move(equality);
        enforced_condition = is_sufficient ? condition : conditions.end();
      }
    }
    if (!best) {
      return false;
    }
    if (enforced_condition != conditions.end()) {
      conditions.erase(enforced_condition);
    }
    choice.path.equalities.push_back(*std::move(best));
    return true;
  }

  void take_bounds(VariableIndex variable, AccessChoice& choice) const {
    using enum ComparisonKind;
    std::erase_if(choice.remaining_conditions, [&](const Expression* condition) {
      const auto match = match_column(*condition, variable);
      if (!match || match->kind == kEqual) {
        return false;
      }
      const bool is_lower = match->kind == kGreater || match->kind == kGreaterOrEqual;
      std::optional<KeyBound>& bound = is_lower ? choice.path.lower_bound : choice.path.upper_bound;
      if (bound) {
        return false;
      }
      bound = {match->outer, match->kind == kLessOrEqual || match->kind == kGreaterOrEqual};
      return true;
    });
  }

  bool is_constant_column(const Expression& expression, const AccessPath& path) const {
    for (size_t i = 0; i < path.equalities.size(); ++i) {
      if (path.equalities[i].has_single_value() &&
          is_variable_reference(expression, get_variable(index_.columns[i]))) {
        return true;
      }
    }
    return false;
  }

  // Sets the direction of `path` if the index has the requested order.
  bool match_order(const OrderRequest& order, AccessPath& path) const {
    const size_t restricted_count =
        path.equalities.size() + (path.lower_bound || path.upper_bound ? 1 : 0);
    std::optional<bool> is_backward;
    size_t position = 0;
    for (const OrderRequest::Key& key : order.keys) {
      if (is_constant_column(*key.expression, path)) {
        continue;
      }
      while (position < path.equalities.size() && path.equalities[position].has_single_value()) {
        ++position;
      }
      if (position == index_.columns.size()) {
        return false;
      }
      const catalog::Column& column = item_.table->get_column(index_.columns[position]);
      const bool can_be_null = !column.is_not_null && position >= restricted_count;
      if (!is_variable_reference(*key.expression, get_variable(column.number)) ||
          is_backward.value_or(key.is_descending) != key.is_descending ||
          (can_be_null && key.nulls_first != key.is_descending)) {
        return false;
      }
      is_backward = key.is_descending;
      ++position;
    }
    path.is_backward = is_backward.value_or(false);
    return !order.keys.empty();
  }

  const FromItem& item_;
  const catalog::Index& index_;
  const VariableSet table_variables_;
};

// A higher rank is better.
auto rank_choice(const AccessChoice& choice) {
  const AccessPath& path = choice.path;
  const bool is_unique = choice.selectivity == Selectivity::kUniqueKey;
  return std::tuple(
      choice.selectivity,
      is_unique && std::ranges::all_of(path.equalities, &KeyEquality::has_single_value),
      path.has_whole_primary_key, path.equalities.size(),
      path.lower_bound.has_value() + path.upper_bound.has_value(), choice.provides_order);
}

}  // namespace

AccessChoice choose_access_path(const FromItem& item, const Expressions& conditions,
                                const OrderRequest& order) {
  AccessChoice best{.remaining_conditions = conditions};
  for (const catalog::Index* index : item.table->list_indexes()) {
    AccessChoice choice = IndexMatcher(item, *index).match_index(conditions, order);
    if (rank_choice(choice) > rank_choice(best)) {
      best = std::move(choice);
    }
  }
  return best;
}

}  // namespace walshift::sql
