#include "sql/planner/barrier.h"

#include <absl/algorithm/container.h>

#include <algorithm>

#include "runtime/task.h"
#include "sql/planner/infallible.h"

namespace walshift::sql {
namespace {

// The tables and conditions of one view, including those of the views that it joins.
class BarrierAnalyzer {
 public:
  explicit BarrierAnalyzer(const FromItem& barrier) { add_item(barrier, false); }

  // Returns nullopt unless `condition` is leakproof, apart from the fallible parts in the result.
  std::optional<BarrierConjuncts> analyze_condition(const Expression& condition) {
    BarrierConjuncts parts;
    return collect_fallible_parts(condition, parts) ? std::optional(parts) : std::nullopt;
  }

  // Returns the table that `conditions` and the view's own restrict most narrowly before any join.
  std::pair<const FromItem*, AccessChoice> choose_first_table(Expressions conditions) {
    std::erase_if(conditions, [&](const Expression* each) { return !analyze_condition(*each); });
    conditions.insert(conditions.end(), conditions_.begin(), conditions_.end());
    std::vector<VariableSet> read_variables;
    for (const Expression* condition : conditions) {
      read_variables.push_back(Usage(*condition).read_variables);
      absl::erase_if(read_variables.back(),
                     [&](VariableIndex variable) { return !columns_.contains(variable); });
    }
    std::pair<const FromItem*, AccessChoice> best{nullptr, {.remaining_conditions = conditions}};
    for (const FromItem* table : preserved_tables_) {
      runtime::yield_if_due();
      const auto is_column = [&](VariableIndex variable) {
        return variable - table->variables.first < table->variables.count;
      };
      Expressions own_conditions;
      Expressions other_conditions;
      for (size_t i = 0; i < conditions.size(); ++i) {
        (absl::c_all_of(read_variables[i], is_column) ? own_conditions : other_conditions)
            .push_back(conditions[i]);
      }
      AccessChoice choice = choose_access_path(*table, own_conditions);
      if (choice.selectivity > best.second.selectivity) {
        std::ranges::copy(other_conditions, std::back_inserter(choice.remaining_conditions));
        best = {table, std::move(choice)};
      }
    }
    return best;
  }

  // True if the view reaches each table other than `first_table` through an index equality.
  bool has_only_index_joins(const FromItem* first_table) const {
    return std::ranges::all_of(inputs_, [&](const FromItem* input) {
      if (input->kind != FromKind::kTable) {
        return input->kind == FromKind::kSubquery && !input->query->from;
      }
      return input == first_table ||
             choose_access_path(*input, conditions_).selectivity > Selectivity::kRange;
    });
  }

 private:
  void add_item(const FromItem& item, bool is_nullable) {
    columns_.merge(make_variable_set(item.variables));
    if (item.condition && !item.children.empty()) {
      std::ranges::copy(split_conjunction(*item.condition), std::back_inserter(conditions_));
    }
    for (size_t i = 0; i < item.children.size(); ++i) {
      add_item(item.children[i],
               is_nullable || item.join_kind == JoinKind::kFull ||
                   item.join_kind == (i == 0 ? JoinKind::kRight : JoinKind::kLeft));
    }
    if (item.children.empty()) {
      inputs_.push_back(&item);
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

  std::vector<const FromItem*> inputs_;
  std::vector<const FromItem*> preserved_tables_;  // Not on the nullable side of an outer join.
  Expressions conditions_;
  VariableSet columns_;
  VariableSet local_variables_;  // Those that an analyzed condition defines itself.
  StackGuard stack_guard_;
};

}  // namespace

BarrierConjuncts split_at_barrier(const FromItem& barrier, Conjuncts conjuncts) {
  BarrierAnalyzer analyzer(barrier);
  const AccessChoice choice = analyzer.choose_first_table(list_expressions(conjuncts)).second;
  BarrierConjuncts result;
  for (Conjunct& conjunct : conjuncts) {
    const auto parts = analyzer.analyze_condition(*conjunct.expression);
    // A filter can skip a fallible part, as in `$1 = 0 OR a = 1 / $1`. An index lookup never does.
    if (!parts || ((!parts->fallible_operands.empty() || !parts->fallible_subqueries.empty() ||
                    allocates_value(*conjunct.expression)) &&
                   absl::c_linear_search(choice.remaining_conditions, conjunct.expression))) {
      result.outside.push_back(std::move(conjunct));
      continue;
    }
    std::ranges::copy(parts->fallible_operands, std::back_inserter(result.fallible_operands));
    std::ranges::copy(parts->fallible_subqueries, std::back_inserter(result.fallible_subqueries));
    result.inside.push_back(std::move(conjunct));
  }
  return result;
}

AccessChoice choose_barrier_access(const FromItem& barrier, const Expressions& conditions) {
  BarrierAnalyzer analyzer(barrier);
  auto [table, choice] = analyzer.choose_first_table(conditions);
  return analyzer.has_only_index_joins(table) ? std::move(choice) : AccessChoice();
}

}  // namespace walshift::sql
