#include "sql/planner/access_path.h"

#include <algorithm>
#include <tuple>

#include "sql/binder/implication.h"
#include "sql/planner/infallible.h"

namespace walshift::sql {
namespace {

// Builds the best path through one index.
class IndexMatcher {
 public:
  IndexMatcher(const FromItem& item, const catalog::Index& index)
      : item_(item), index_(index), table_variables_(make_variable_set(item.variables)) {
    const auto bound = std::ranges::find(item.indexes, &index, &BoundIndex::index);
    bound_ = bound != item.indexes.end() ? &*bound : nullptr;
  }

  // False if the index could lack a row that satisfies `conditions`, or the binder has omitted it.
  bool has_all_rows(const Expressions& conditions) const {
    return !index_.has_expressions() ||
           (bound_ != nullptr &&
            (!bound_->predicate || is_implied(*bound_->predicate, conditions)));
  }

  AccessChoice match_index(const Expressions& conditions, const OrderRequest& order) const {
    AccessChoice choice{.path = {.index = &index_}, .remaining_conditions = conditions};
    AccessPath& path = choice.path;
    for (size_t position = 0; position < index_.columns.size(); ++position) {
      if (!take_equality(position, choice)) {
        take_bounds(position, choice);
        break;
      }
    }
    if (index_.is_unique && path.equalities.size() == index_.columns.size()) {
      choice.selectivity = Selectivity::kUniqueKey;
      path.has_whole_primary_key = is_primary_key();
    } else if (!path.equalities.empty()) {
      choice.selectivity = Selectivity::kEquality;
    } else if (path.lower_bound || path.upper_bound || !index_.predicate.empty()) {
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

  bool is_key(const Expression& expression, size_t position) const {
    if (const catalog::AttributeNumber column = index_.columns[position]) {
      return is_variable_reference(expression, item_.variables.first + column - 1);
    }
    return bound_ != nullptr &&
           are_expressions_equal(remove_key_preserving_casts(expression),
                                 remove_key_preserving_casts(bound_->keys[position]));
  }

  std::optional<Comparison> match_column(const Expression& condition, size_t position) const {
    const auto comparison = match_comparison(condition, table_variables_);
    return comparison && is_key(*comparison->inner, position) ? comparison : std::nullopt;
  }

  // True if a value of `equality` can fail, and an operand of `conjunction` that reads no column
  // may be there to prevent that.
  static bool needs_guard(const KeyEquality& equality, const Expression& conjunction) {
    return std::ranges::any_of(
               equality.sources,
               [](const KeySource& source) {
                 return !is_infallible(*source.value) ||
                        (source.any_test != nullptr && !is_infallible(*source.any_test));
               }) &&
           std::ranges::any_of(conjunction.arguments, is_foldable);
  }

  // Returns values of which the key at `position` must have one for `condition` to hold. Clears
  // `is_sufficient` if the condition can be false even then.
  std::optional<KeyEquality> match_equality(const Expression& condition, size_t position,
                                            bool& is_sufficient) const {
    switch (condition.kind) {
      case ExpressionKind::kOr:
        return match_disjunction(condition, position, is_sufficient);
      case ExpressionKind::kAnd:
        is_sufficient = false;
        for (const Expression& operand : condition.arguments) {
          if (auto equality = match_equality(operand, position, is_sufficient);
              equality && !needs_guard(*equality, condition)) {
            return equality;
          }
        }
        return std::nullopt;
      case ExpressionKind::kAnyElement:
      case ExpressionKind::kAnyRow:
        return match_any_test(condition, position, is_sufficient);
      default:
        if (const auto match = match_column(condition, position);
            match && match->kind == ComparisonKind::kEqual) {
          return KeyEquality{{{match->outer, match->inner}}};
        }
        return std::nullopt;
    }
  }

  std::optional<KeyEquality> match_disjunction(const Expression& condition, size_t position,
                                               bool& is_sufficient) const {
    KeyEquality result;
    for (const Expression& operand : condition.arguments) {
      const auto equality = match_equality(operand, position, is_sufficient);
      if (!equality) {
        return std::nullopt;
      }
      result.sources.insert(result.sources.end(), equality->sources.begin(),
                            equality->sources.end());
    }
    return result;
  }

  std::optional<KeyEquality> match_any_test(const Expression& condition, size_t position,
                                            bool& is_sufficient) const {
    auto equality = match_equality(condition.arguments.back(), position, is_sufficient);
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
  bool take_equality(size_t position, AccessChoice& choice) const {
    const bool allows_list =
        std::ranges::all_of(choice.path.equalities, &KeyEquality::has_single_value);
    Expressions& conditions = choice.remaining_conditions;
    std::optional<KeyEquality> best;
    auto enforced_condition = conditions.end();
    for (auto condition = conditions.begin(); condition != conditions.end(); ++condition) {
      bool is_sufficient = true;
      auto equality = match_equality(**condition, position, is_sufficient);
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

  void take_bounds(size_t position, AccessChoice& choice) const {
    using enum ComparisonKind;
    std::erase_if(choice.remaining_conditions, [&](const Expression* condition) {
      const auto match = match_column(*condition, position);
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
      if (path.equalities[i].has_single_value() && is_key(expression, i)) {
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
      const catalog::AttributeNumber column = index_.columns[position];
      const bool can_be_null = (column == 0 || !item_.table->get_column(column).is_not_null) &&
                               position >= restricted_count;
      const types::KeyOrder stored_order = index_.get_order(position);
      const bool is_reversed = key.is_descending != stored_order.is_descending;
      if (!is_key(*key.expression, position) || is_backward.value_or(is_reversed) != is_reversed ||
          (can_be_null && (key.nulls_first != stored_order.are_nulls_first) != is_reversed)) {
        return false;
      }
      is_backward = is_reversed;
      ++position;
    }
    path.is_backward = is_backward.value_or(false);
    return !order.keys.empty();
  }

  const FromItem& item_;
  const catalog::Index& index_;
  const VariableSet table_variables_;
  const BoundIndex* bound_;  // Null for an index without expressions.
};

// A higher rank is better.
auto rank_choice(const AccessChoice& choice) {
  const AccessPath& path = choice.path;
  const bool is_unique = choice.selectivity == Selectivity::kUniqueKey;
  return std::tuple(
      choice.selectivity,
      is_unique && std::ranges::all_of(path.equalities, &KeyEquality::has_single_value),
      path.has_whole_primary_key, path.equalities.size(),
      path.lower_bound.has_value() + path.upper_bound.has_value(), choice.provides_order,
      path.index != nullptr && !path.index->predicate.empty());
}

}  // namespace

AccessChoice choose_access_path(const FromItem& item, const Expressions& conditions,
                                const OrderRequest& order) {
  AccessChoice best{.remaining_conditions = conditions};
  for (const catalog::Index* index : item.table->list_indexes()) {
    const IndexMatcher matcher(item, *index);
    if (!index->is_valid || !matcher.has_all_rows(conditions)) {
      continue;
    }
    AccessChoice choice = matcher.match_index(conditions, order);
    if (rank_choice(choice) > rank_choice(best)) {
      best = std::move(choice);
    }
  }
  return best;
}

}  // namespace walshift::sql
