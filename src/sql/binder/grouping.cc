#include "sql/binder/grouping.h"

#include <algorithm>

#include "runtime/task.h"
#include "sql/binder/expression_builder.h"
#include "sql/binder/traversal.h"
#include "sql/binder/view_binder.h"

namespace walshift::sql {
namespace {

bool contains_variable(VariableRange range, VariableIndex variable) {
  return variable >= range.first && variable < range.first + range.count;
}

// Returns whether `variable` is a column of a table whose whole primary key is grouped.
bool depends_on_group_keys(VariableIndex variable, const FromItem& item, const Query& query) {
  if (item.table == nullptr) {
    return std::ranges::any_of(item.children, [&](const FromItem& child) {
      return depends_on_group_keys(variable, child, query);
    });
  }
  return contains_variable(item.variables, variable) && item.table->primary_key &&
         std::ranges::all_of(
             item.table->primary_key->columns, [&](catalog::AttributeNumber number) {
               return std::ranges::any_of(query.group_keys, [&](const GroupKey& key) {
                 return key.expression.kind == ExpressionKind::kVariable &&
                        key.expression.index == item.variables.first + number - 1;
               });
             });
}

std::string describe_column(VariableIndex variable, const Scope& scope) {
  for (const ScopeRelation& relation : scope.relations) {
    for (const OutputColumn& column : relation.columns) {
      if (reads_variables(column.expression, {variable, 1})) {
        return relation.name + "." + column.name;
      }
    }
  }
  return {};
}

void replace_group_keys(Expression& expression, Scope& scope) {
  scope.check_stack_depth();
  Query& query = *scope.query;
  // A constant or a parameter has the same value before and after the grouping.
  if (expression.kind == ExpressionKind::kConstant ||
      expression.kind == ExpressionKind::kParameter) {
    return;
  }
  for (const GroupKey& key : query.group_keys) {
    runtime::yield_if_due();
    if (are_expressions_equal(expression, key.expression)) {
      expression = make_variable_for(expression, key.variable);
      return;
    }
  }
  if (expression.kind == ExpressionKind::kVariable &&
      scope.state.variable_levels[expression.index] == scope.level) {
    if (!depends_on_group_keys(expression.index, *query.from, query) ||
        !record_key_use(expression.index, scope)) {
      throw Error(
          sql_state::kGroupingError,
          "column \"{}\" must appear in the GROUP BY clause or be used in an aggregate function",
          describe_column(expression.index, scope));
    }
    query.group_keys.push_back({expression, scope.allocate_variable(expression.type)});
    expression.index = query.group_keys.back().variable;
  }
  for (Expression& argument : expression.arguments) {
    replace_group_keys(argument, scope);
  }
  if (expression.query != nullptr) {
    visit_query_expressions(get_mutable_query(expression.query),
                            [&](Expression& nested) { replace_group_keys(nested, scope); });
  }
}

}  // namespace

bool reads_variables(const Expression& expression, VariableRange variables) {
  return contains_node(expression, [&](const Expression& node) {
    return node.kind == ExpressionKind::kVariable && contains_variable(variables, node.index);
  });
}

size_t find_column_level(const Expression& expression, const Scope& scope) {
  size_t level = 0;
  if (expression.kind == ExpressionKind::kVariable &&
      scope.state.variable_levels[expression.index] <= scope.level) {
    level = scope.state.variable_levels[expression.index];
  }
  const auto visit = [&](const Expression& nested) {
    level = std::max(level, find_column_level(nested, scope));
  };
  std::ranges::for_each(expression.arguments, visit);
  if (expression.query != nullptr) {
    visit_query_expressions(get_mutable_query(expression.query), visit);
  }
  return level;
}

bool reads_only_outer_columns(std::span<const Expression> expressions, const Scope& scope) {
  size_t level = 0;
  for (const Expression& expression : expressions) {
    level = std::max(level, find_column_level(expression, scope));
  }
  return level != 0 && level < scope.level;
}

void apply_grouping(Scope& scope) {
  visit_projected_expressions(
      *scope.query, [&](Expression& expression) { replace_group_keys(expression, scope); });
}

}  // namespace walshift::sql
