#include "sql/planner/barrier.h"

#include <algorithm>

#include "runtime/task.h"
#include "sql/planner/infallible.h"

namespace walshift::sql {
namespace {

// The tables of one view, including those of the views that it joins.
class BarrierAnalyzer {
 public:
  explicit BarrierAnalyzer(const FromItem& barrier) { add_item(barrier, false); }

  // Returns nullopt unless `condition` is leakproof, apart from the fallible parts in the result.
  std::optional<BarrierConjuncts> analyze_condition(const Expression& condition) {
    BarrierConjuncts parts;
    return collect_fallible_parts(condition, parts) ? std::optional(parts) : std::nullopt;
  }

  // Likewise for a condition that can fail itself, such as LIKE, but whose index range cannot.
  std::optional<BarrierConjuncts> analyze_range(const Expression& condition) {
    const auto match = match_key_condition(condition, columns_);
    BarrierConjuncts parts;
    return match && match->value != nullptr && collect_fallible_parts(*match->operand, parts) &&
                   collect_fallible_parts(*match->value, parts)
               ? std::optional(parts)
               : std::nullopt;
  }

 private:
  void add_item(const FromItem& item, bool is_nullable) {
    columns_.merge(make_variable_set(item.variables));
    for (size_t i = 0; i < item.children.size(); ++i) {
      add_item(item.children[i], is_nullable || item.is_nullable_child(i));
    }
    if (item.kind == FromKind::kTable && !is_nullable) {
      preserved_tables_.push_back(&item);
    }
  }

  // The key of a complete index has been computed for every row, so it cannot fail.
  bool is_index_key(const Expression& expression) const {
    return std::ranges::any_of(preserved_tables_, [&](const FromItem* table) {
      return std::ranges::any_of(table->indexes, [&](const BoundIndex& bound) {
        return bound.index->is_valid && !bound.predicate &&
               table->table->find_index(bound.index->oid) != nullptr &&
               std::ranges::any_of(bound.keys, [&](const Expression& key) {
                 return are_expressions_equal(key, expression);
               });
      });
    });
  }

  bool is_independent(const Usage& usage) const {
    return !usage.is_volatile && usage.row_locked_tables.empty() && !usage.reads_any(columns_) &&
           !usage.reads_any(local_variables_);
  }

  bool collect_fallible_parts(const Expression& node, BarrierConjuncts& parts) {
    using enum ExpressionKind;
    stack_guard_.check_depth();
    if (node.kind == kAnyRow && is_independent(analyze_candidates(node))) {
      parts.fallible_subqueries.push_back(node.query.get());
    } else if (!is_infallible_node(node)) {
      if (!is_independent(Usage(node))) {
        return is_index_key(node);
      }
      parts.fallible_operands.push_back(&node);
      return true;
    }
    if (node.kind == kLet || node.kind == kAnyElement || node.kind == kAnyRow) {
      local_variables_.merge(make_variable_set(
          {node.index, node.query ? static_cast<uint32_t>(node.query->visible_count) : 1}));
    }
    return std::ranges::all_of(list_evaluated_operands(node), [&](const Expression* operand) {
      return collect_fallible_parts(*operand, parts);
    });
  }

  std::vector<const FromItem*> preserved_tables_;  // Not on the nullable side of an outer join.
  VariableSet columns_;
  VariableSet local_variables_;  // Those that an analyzed condition defines itself.
  StackGuard stack_guard_;
};

// Any other condition can skip a part that would fail, as in `$1 = 0 OR a = 1 / $1`.
bool can_evaluate_early(const Expression& condition, const BarrierConjuncts& parts) {
  const Expression& test = remove_truth_test(condition);
  const auto is_operand = [&](const Expression* part) {
    return std::ranges::any_of(test.arguments, [&](const Expression& operand) {
      return &remove_key_preserving_casts(operand) == part ||
             operand.kind == ExpressionKind::kArray;
    });
  };
  const bool reads_all_operands = is_comparison(test) || test.kind == ExpressionKind::kAnyElement ||
                                  test.kind == ExpressionKind::kAnyRow;
  return (parts.fallible_operands.empty() && parts.fallible_subqueries.empty()) ||
         (reads_all_operands && std::ranges::all_of(parts.fallible_operands, is_operand));
}

}  // namespace

BarrierConjuncts split_at_barrier(const FromItem& barrier, Conjuncts conjuncts) {
  BarrierAnalyzer analyzer(barrier);
  BarrierConjuncts result;
  for (Conjunct& conjunct : conjuncts) {
    runtime::yield_if_due();
    auto parts = analyzer.analyze_condition(*conjunct.expression);
    if (parts && !can_evaluate_early(*conjunct.expression, *parts)) {
      parts.reset();
    } else if (parts && allocates_value(*conjunct.expression)) {
      // A filter could get 53200 on a hidden row. An index range reads only the stored keys.
      result.outside.push_back(conjunct);
      result.outside.back().is_redundant = conjunct.is_optional = true;
    } else if (!parts && (parts = analyzer.analyze_range(*conjunct.expression))) {
      result.outside.push_back(conjunct);
      result.outside.back().is_redundant = conjunct.is_optional = true;
    }
    if (!parts) {
      result.outside.push_back(std::move(conjunct));
      continue;
    }
    std::ranges::copy(parts->fallible_operands, std::back_inserter(result.fallible_operands));
    std::ranges::copy(parts->fallible_subqueries, std::back_inserter(result.fallible_subqueries));
    result.inside.push_back(std::move(conjunct));
  }
  return result;
}

}  // namespace walshift::sql
