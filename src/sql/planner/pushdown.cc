#include "sql/planner/pushdown.h"

#include <absl/container/flat_hash_map.h>

#include "runtime/task.h"
#include "sql/functions/function.h"
#include "sql/planner/conditions.h"
#include "sql/planner/infallible.h"
#include "sql/planner/lock_planner.h"

namespace walshift::sql {
namespace {

// Bounds the copies, of which a UNION needs one for each operand.
constexpr size_t kMaxCopiedNodeCount = 256;

// Conditions in evaluation order: each can guard the later ones against errors.
using Conditions = std::vector<Expression>;
// The expressions that can stand for variables at an earlier step of the evaluation.
using Definitions = absl::flat_hash_map<VariableIndex, const Expression*>;

// True if `expression` has one result for all equal values of its variables.
bool respects_equality(const Expression& expression) {
  if (expression.kind == ExpressionKind::kVariable) {
    return has_identical_equal_values(expression.type.oid);
  }
  const bool only_compares =
      expression.kind == ExpressionKind::kIsNull || is_comparison(expression);
  return std::ranges::all_of(expression.arguments, [&](const Expression& argument) {
    return (only_compares && argument.kind == ExpressionKind::kVariable) ||
           respects_equality(argument);
  });
}

size_t count_nodes(const Expression& expression) {
  size_t count = 0;
  visit_nodes(expression, [&](const Expression&) { ++count; });
  return count;
}

// True if copies of `node` can share its subquery, which then runs once. Nested subqueries are
// excluded, since each level would multiply the work of a traversal.
bool can_share_subquery(const Expression& node) {
  const Usage usage(*node.query);
  return node.kind != ExpressionKind::kAnyRow && !usage.is_correlated() && !usage.is_volatile &&
         usage.row_locked_tables.empty() && usage.subqueries.empty() &&
         usage.expression_size <= kMaxCopiedNodeCount * sizeof(Expression);
}

bool can_copy(const Expression& expression) {
  size_t count = 0;
  return !contains_node(expression, [&](const Expression& node) {
    return ++count > kMaxCopiedNodeCount || (node.query && !can_share_subquery(node));
  }) && !is_volatile(expression);
}

// Visits the arguments of a node before it, and does not enter subqueries.
void visit_own_nodes(Expression& expression, const ExpressionVisitor& visit) {
  for (Expression& argument : expression.arguments) {
    visit_own_nodes(argument, visit);
  }
  visit(expression);
}

// Returns false unless `definitions` has all variables that `condition` reads.
bool substitute_variables(Expression& condition, const Definitions& definitions) {
  VariableSet local_variables;
  visit_nodes(condition, [&](const Expression& node) {
    if (node.kind == ExpressionKind::kLet || node.kind == ExpressionKind::kAnyElement) {
      local_variables.insert(node.index);
    }
  });
  bool is_complete = true;
  bool has_variable = false;
  visit_own_nodes(condition, [&](Expression& node) {
    if (node.kind == ExpressionKind::kVariable && !local_variables.contains(node.index)) {
      const auto definition = definitions.find(node.index);
      is_complete = is_complete && definition != definitions.end() && can_copy(*definition->second);
      if (is_complete) {
        node = *definition->second;
        has_variable = true;
      }
    }
  });
  return is_complete && has_variable;
}

// What happens to rows between the step that gets a condition and the step that it came from.
struct SkippedSteps {
  bool compares_rows = false;  // Grouping, DISTINCT or a window partition.
  bool removes_rows = false;   // A condition that can fail must not see the removed values.
};

// Returns those `conditions` that can be evaluated where `definitions` can.
Conditions translate_conditions(const Expressions& conditions, const Definitions& definitions,
                                SkippedSteps steps) {
  Conditions result;
  size_t node_count = 0;
  for (const Expression* condition : conditions) {
    runtime::yield_if_due();
    if (can_copy(*condition) && (!steps.compares_rows || respects_equality(*condition))) {
      Expression copy = *condition;
      if (substitute_variables(copy, definitions) && (!steps.removes_rows || is_infallible(copy)) &&
          (node_count += count_nodes(copy)) <= kMaxCopiedNodeCount) {
        result.push_back(std::move(copy));
        continue;
      }
    }
    steps.removes_rows = true;
  }
  return result;
}

Expressions list_pointers(const Conditions& conditions) {
  Expressions pointers;
  for (const Expression& condition : conditions) {
    pointers.push_back(&condition);
  }
  return pointers;
}

// `conditions` read the FROM clause of `query`.
void add_input_conditions(Query& query, Conditions conditions) {
  for (Expression& condition : conditions) {
    std::optional<Expression>& clause = is_infallible(condition) ? query.where : query.late_filter;
    append_condition(clause, std::move(condition));
  }
}

void push_below_grouping(Query& query, const Expressions& conditions, bool removes_rows) {
  Definitions keys;
  for (const GroupKey& key : query.group_keys) {
    keys[key.variable] = &key.expression;
  }
  add_input_conditions(query, translate_conditions(conditions, keys, {true, removes_rows}));
}

// True if filtering the input of the select list by outputs[`index`] changes no remaining row.
bool can_filter_early(const Query& query, size_t index) {
  const Expression& output = query.outputs[index].expression;
  const auto is_partition_key = [&](const WindowCall& window) {
    return std::ranges::any_of(window.partition_by, [&](const Expression& key) {
      return are_expressions_equal(key, output);
    });
  };
  const auto is_read = [&](const RowFunction& function) {
    return Usage(output).reads_any(make_variable_set(function.variables));
  };
  return (query.distinct_outputs.empty() ||
          std::ranges::count(query.distinct_outputs, index) > 0) &&
         std::ranges::all_of(query.windows, is_partition_key) &&
         std::ranges::none_of(query.row_functions, is_read);
}

// Returns the outputs of `query`, stored in `variables`, by which its input can be filtered.
Definitions list_early_outputs(const Query& query, VariableRange variables) {
  Definitions outputs;
  if (query.limit || query.offset) {
    return outputs;
  }
  for (uint32_t i = 0; i < variables.count; ++i) {
    if (can_filter_early(query, i)) {
      outputs[variables.first + i] = &query.outputs[i].expression;
    }
  }
  return outputs;
}

// `conditions` read the result of `query` from `variables`.
void push_into_query(Query& query, VariableRange variables, const Expressions& conditions,
                     SkippedSteps steps) {
  steps.compares_rows |= !query.distinct_outputs.empty() || !query.windows.empty();
  steps.removes_rows |= !query.row_functions.empty();
  Conditions translated =
      translate_conditions(conditions, list_early_outputs(query, variables), steps);
  if (query.is_grouped) {
    push_below_grouping(query, list_pointers(translated), query.having.has_value());
  } else {
    add_input_conditions(query, std::move(translated));
  }
}

bool is_variable(const Expression& expression) {
  return expression.kind == ExpressionKind::kVariable;
}

void collect_variables(const FromItem& item, VariableSet& variables) {
  variables.merge(make_variable_set(item.variables));
  for (const FromItem& child : item.children) {
    collect_variables(child, variables);
  }
}

// True if `condition` may remove rows from the nullable side of an outer join, which sets
// `variables`: it cannot fail, and it is not true for the row of NULLs that replaces them.
bool rejects_nulls(const Expression& condition, const VariableSet& variables) {
  const bool is_not_null_test = condition.kind == ExpressionKind::kNot &&
                                condition.arguments[0].kind == ExpressionKind::kIsNull;
  const Expression& test = is_not_null_test ? condition.arguments[0] : condition;
  // A condition on the other side alone has the same result for both rows.
  return (is_not_null_test || is_comparison(test)) && is_infallible(test) &&
         std::ranges::any_of(test.arguments, [&](const Expression& operand) {
           return is_variable(operand) &&
                  (variables.contains(operand.index) || !Usage(test).reads_any(variables));
         });
}

// Returns `b = 1` for `a = 1 AND a = b`, where `b` is a column of `item`.
Conditions derive_conditions(const Expressions& conditions, const FromItem& item) {
  VariableSet variables;
  collect_variables(item, variables);
  Definitions equal_variables;
  for (const Expression* condition : conditions) {
    const std::vector<Expression>& operands = condition->arguments;
    if (is_comparison(*condition) && condition->function->name == "=" &&
        std::ranges::all_of(operands, is_variable) && operands[0].type == operands[1].type) {
      for (const size_t i : {0, 1}) {
        if (variables.contains(operands[i].index)) {
          equal_variables[operands[1 - i].index] = &operands[i];
        }
      }
    }
  }
  return equal_variables.empty() ? Conditions()
                                 : translate_conditions(conditions, equal_variables, {true, true});
}

// Flattens the conjunction `condition`, and applies order_conjuncts to it.
void move_guards_first(Expression* condition) {
  if (condition == nullptr || condition->kind != ExpressionKind::kAnd) {
    return;
  }
  std::optional<Expression> written = std::move(*condition);
  Conjuncts conjuncts;
  append_conjuncts(conjuncts, written);
  order_conjuncts(conjuncts);
  *condition = {ExpressionKind::kAnd, types::kBool};
  for (const Conjunct& conjunct : conjuncts) {
    condition->arguments.push_back(std::move(const_cast<Expression&>(*conjunct.expression)));
  }
}

// Returns the equalities that `conditions` imply for the scan join.children[`index`], if they can
// prevent an error. Other plans need none, since the join removes those rows.
Conditions derive_guards(const FromItem& join, size_t index, const Expressions& conditions) {
  const FromItem& scan = join.children[index];
  if (join.kind != FromKind::kJoin || scan.kind == FromKind::kJoin ||
      join.is_nullable_child(1 - index)) {
    return {};
  }
  Conditions guards = derive_conditions(conditions, scan);
  std::erase_if(guards, [](const Expression& guard) {
    return !is_comparison(guard) || guard.function->name != "=";
  });
  const auto can_fail_in_scan = [&](const Expression* condition) {
    return !is_infallible(*condition) &&
           !Usage(*condition).is_correlated(make_variable_set(scan.variables));
  };
  if (guards.empty() || std::ranges::any_of(conditions, can_fail_in_scan)) {
    return guards;
  }
  return {};
}

// Any row of `item` that fails one of `conditions` has no effect on the result.
void push_into_item(FromItem& item, Expressions conditions) {
  move_guards_first(item.condition ? &*item.condition : nullptr);
  const bool is_set_operation = item.kind == FromKind::kSetOperation;
  // A subquery without FROM, such as the projection of a view, has no input to filter.
  if (!conditions.empty() && item.query && (is_set_operation || item.query->from)) {
    const bool is_union = item.set_operator == SetOperator::kUnion;
    const Conditions derived = derive_conditions(conditions, item);
    Expressions all_conditions = list_pointers(derived);
    all_conditions.insert(all_conditions.end(), conditions.begin(), conditions.end());
    for (Query* query : list_item_queries(item)) {
      push_into_query(*query, item.variables, all_conditions,
                      {is_set_operation && !(is_union && item.keeps_duplicates), !is_union});
    }
  }
  if (item.kind == FromKind::kBarrier) {
    // A subquery evaluates a fallible condition after its own, and any other one among them.
    const bool accepts_fallible = !item.condition && item.children[0].query;
    std::erase_if(conditions, [&](const Expression* conjunct) {
      return is_infallible(*conjunct) ? allocates_value(*conjunct) : !accepts_fallible;
    });
  }
  Conditions guards;
  for (size_t i = 0; i < item.children.size(); ++i) {
    Expressions child_conditions = conditions;
    if (item.is_nullable_child(i)) {
      VariableSet variables;
      collect_variables(item.children[i], variables);
      std::erase_if(child_conditions, [&](const Expression* conjunct) {
        return !rejects_nulls(*conjunct, variables);
      });
    }
    if (item.condition && !item.is_nullable_child(1 - i)) {
      std::ranges::copy(split_conjunction(*item.condition), std::back_inserter(child_conditions));
    }
    std::ranges::move(derive_guards(item, i, child_conditions), std::back_inserter(guards));
    push_into_item(item.children[i], std::move(child_conditions));
  }
  for (Expression& guard : guards) {
    append_condition(item.condition, std::move(guard));
  }
}

}  // namespace

bool has_identical_equal_values(Oid type) {
  using namespace types;
  return !is_float_type(type) && !is_array_type(type) && type != kNumeric && type != kInterval &&
         type != kBpchar && type != kJsonb && !is_record_type(type);
}

std::optional<Expression> translate_to_input(const Expression& condition, const FromItem& item,
                                             const Query& query, size_t max_node_count) {
  const bool compares_rows = query.is_grouped || !query.distinct_outputs.empty() ||
                             !query.windows.empty() ||
                             (item.kind == FromKind::kSetOperation &&
                              !(item.set_operator == SetOperator::kUnion && item.keeps_duplicates));
  const VariableSet results = make_variable_set(item.variables);
  const auto hides_results = [&](const Expression& node) {
    return node.query && Usage(*node.query).reads_any(results);
  };
  if (!query.from || has_row_locks(*query.from) || count_nodes(condition) > max_node_count ||
      Usage(condition).is_volatile || contains_node(condition, hides_results) ||
      (compares_rows && !respects_equality(condition))) {
    return std::nullopt;
  }
  const Definitions outputs = list_early_outputs(query, item.variables);
  const auto find_definition = [&](VariableIndex variable) -> const Expression* {
    const auto output = outputs.find(variable);
    if (output == outputs.end() || !query.is_grouped) {
      return output != outputs.end() ? output->second : nullptr;
    }
    const auto key =
        std::ranges::find(query.group_keys, output->second->index, &GroupKey::variable);
    return is_variable(*output->second) && key != query.group_keys.end() ? &key->expression
                                                                         : nullptr;
  };
  Expression copy = condition;
  bool is_complete = true;
  size_t node_count = 0;
  visit_own_nodes(copy, [&](Expression& node) {
    if (is_complete && is_variable(node) && results.contains(node.index)) {
      const Expression* definition = find_definition(node.index);
      is_complete = definition != nullptr && is_infallible(*definition) &&
                    (node_count += count_nodes(*definition)) <= kMaxCopiedNodeCount;
      node = is_complete ? *definition : node;
    }
  });
  return is_complete ? std::optional(std::move(copy)) : std::nullopt;
}

void push_down_conditions(const QueryLevel& level) {
  Expression* where = level.where;
  if (Query* query = level.query; query != nullptr && query->having) {
    move_guards_first(&*query->having);
    push_below_grouping(*query, split_conjunction(*query->having), /*removes_rows=*/false);
    where = query->where ? &*query->where : nullptr;
  }
  move_guards_first(where);
  if (level.from != nullptr && level.from->kind != FromKind::kTable) {
    Expressions conditions = where != nullptr ? split_conjunction(*where) : Expressions();
    if (level.query != nullptr && level.query->late_filter && level.from->kind != FromKind::kJoin) {
      std::ranges::copy(split_conjunction(*level.query->late_filter),
                        std::back_inserter(conditions));
    }
    push_into_item(*level.from, std::move(conditions));
  }
}

}  // namespace walshift::sql
