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
  // A later step applies the condition. It may narrow an index range, but no filter may evaluate
  // it.
  bool is_optional = false;
  bool is_redundant = false;  // Other conditions account for its selectivity.

  bool reads_any(const VariableSet& variables) const {
    return have_common_variable(read_variables, variables);
  }
};
using Conjuncts = std::vector<Conjunct>;

// PostgreSQL folds such an expression into a constant.
bool is_foldable(const Expression& expression);

Expressions split_conjunction(const Expression& condition);
Expressions split_disjunction(const Expression& condition);
Conjunct make_conjunct(const Expression& condition);
void append_condition(std::optional<Expression>& clause, Expression condition);
void append_conjuncts(Conjuncts& conjuncts, const std::optional<Expression>& condition);
// Omits the optional ones.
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
// calls, so either clause can guard the other.
Conjuncts merge_conjuncts(Conjuncts on_conjuncts, Conjuncts where_conjuncts);

// True if `conjunct` cannot fail because of the row that it reads.
bool can_guard(const Conjunct& conjunct);

// Puts the conjuncts that cannot fail first, so that they guard the others, and the volatile ones
// last. Keeps the order within each class.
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

// Likewise matches `a <> b`, and returns its negation.
std::optional<Comparison> match_negated_inequality(const Expression& expression,
                                                   const VariableSet& inner_variables);

// Likewise for `<>`, `<`, `<=`, `>` and `>=`.
std::optional<Comparison> match_negated_comparison(const Expression& expression,
                                                   const VariableSet& inner_variables);

// Matches an equality of a value that reads only `inner_variables` with one that reads none.
std::optional<Comparison> match_correlation_key(const Expression& expression,
                                                const VariableSet& inner_variables);

const Expression& remove_key_preserving_casts(const Expression& expression);

// True if `expression` is `variable`, possibly under casts that preserve its key encoding.
bool is_variable_reference(const Expression& expression, VariableIndex variable);

// True if the expressions are equal, apart from casts that preserve their key encoding.
bool is_same_key(const Expression& left, const Expression& right);

inline Variables list_variables(const VariableSet& variables) {
  return {variables.begin(), variables.end()};
}

}  // namespace walshift::sql
