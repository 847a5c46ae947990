#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "sql/executor/operator.h"
#include "sql/planner/usage.h"

// Analysis of WHERE and ON conditions.
namespace walshift::sql {

// One operand of a condition's top-level AND.
struct Conjunct {
  const Expression* expression;
  VariableSet read_variables;
  bool is_volatile;
  std::optional<VariableIndex> result_variable;  // See CachedFilter.

  bool reads_any(const VariableSet& variables) const {
    return have_common_variable(read_variables, variables);
  }
};
using Conjuncts = std::vector<Conjunct>;

// PostgreSQL folds such an expression into a constant.
bool is_foldable(const Expression& expression);

Expressions split_conjunction(const Expression& condition);
void append_condition(std::optional<Expression>& clause, Expression condition);
void append_conjuncts(Conjuncts& conjuncts, const std::optional<Expression>& condition);
Expressions list_expressions(const Conjuncts& conjuncts);

// Removes and returns the conjuncts that can be evaluated before `variables` are set. A
// volatile one must also read one of `row_variables`, and then runs for their rows.
Conjuncts take_independent_conjuncts(Conjuncts& conjuncts, const VariableSet& variables,
                                     const VariableSet& row_variables = {});

// Replaces std::stable_partition, which uses a deprecated function in libstdc++ 12.
template <typename Element>
void move_matches_first(std::vector<Element>& elements, const auto& is_match) {
  std::vector<Element> others;
  for (Element& element : std::exchange(elements, {})) {
    (is_match(element) ? elements : others).push_back(std::move(element));
  }
  std::ranges::move(others, std::back_inserter(elements));
}

// Keeps the order within each clause. As in PostgreSQL, ON comes first unless WHERE has fewer
// calls.
Conjuncts merge_conjuncts(Conjuncts on_conjuncts, Conjuncts where_conjuncts);

// Puts the conjuncts that cannot fail first, so that they guard the others. A volatile conjunct
// never moves forward, and as in PostgreSQL, only those with fewer calls move before it.
void order_conjuncts(Conjuncts& conjuncts);

enum class ComparisonKind { kEqual, kLess, kLessOrEqual, kGreater, kGreaterOrEqual };

// `inner` KIND `outer`. The operands have the same key encoding, and neither is volatile.
struct Comparison {
  const Expression* inner;
  ComparisonKind kind;
  const Expression* outer;
};

// Matches a comparison in which exactly one operand, returned as `inner`, reads `inner_variables`.
std::optional<Comparison> match_comparison(const Expression& expression,
                                           const VariableSet& inner_variables);

const Expression& remove_key_preserving_casts(const Expression& expression);

// True if `expression` is `variable`, possibly under casts that preserve its key encoding.
bool is_variable_reference(const Expression& expression, VariableIndex variable);

}  // namespace walshift::sql
