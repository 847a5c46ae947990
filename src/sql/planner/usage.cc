#include "sql/planner/usage.h"

#include <algorithm>

#include "sql/functions/function.h"

namespace walshift::sql {

VariableSet make_variable_set(VariableRange range) {
  VariableSet variables;
  for (uint32_t i = 0; i < range.count; ++i) {
    variables.insert(range.first + i);
  }
  return variables;
}

bool have_common_variable(const VariableSet& left, const VariableSet& right) {
  if (left.size() > right.size()) {
    return have_common_variable(right, left);
  }
  return std::any_of(left.begin(), left.end(),
                     [&](VariableIndex variable) { return right.contains(variable); });
}

bool Usage::is_correlated(const VariableSet& local_variables) const {
  return std::any_of(read_variables.begin(), read_variables.end(),
                     [&](VariableIndex variable) {
                       return !defined_variables_.contains(variable) &&
                              !local_variables.contains(variable);
                     }) ||
         std::ranges::any_of(working_tables_, [&](const CommonTable* table) {
           return !common_tables.contains(table);
         });
}

bool Usage::reads_correlated_table() const {
  return std::any_of(common_tables.begin(), common_tables.end(),
                     [](const CommonTable* table) { return Usage(*table).is_correlated(); });
}

void Usage::add_part(VariableRange defined_variables) {
  defined_variables_.merge(make_variable_set(defined_variables));
}

void Usage::add_part(const Expression& expression) {
  expression_size += sizeof(Expression) + expression.value.get_shared_size();
  switch (expression.kind) {
    case ExpressionKind::kVariable:
      if (!read_variables.insert(expression.index).second) {
        repeatedly_read_variables.insert(expression.index);
      }
      break;
    case ExpressionKind::kCall:
      if (expression.function != nullptr &&
          expression.function->volatility == Volatility::kVolatile) {
        is_volatile = true;
        ++side_effect_count_;
        if (expression.function->effect == Effect::kConsumesChanges) {
          consuming_function = expression.function;
        } else if (expression.function->effect == Effect::kDestructive) {
          destructive_function = expression.function;
        }
      }
      break;
    case ExpressionKind::kLet:
      defined_variables_.insert(expression.index);
      break;
    case ExpressionKind::kAnyElement:
      defined_variables_.insert(expression.index);
      any_tests.insert(&expression);
      break;
    case ExpressionKind::kAnyRow:
      add_part(
          VariableRange{expression.index, static_cast<uint32_t>(expression.query->visible_count)});
      any_tests.insert(&expression);
      break;
    default:
      break;
  }
  add_part(expression.arguments);
  if (expression.query && subqueries.insert(expression.query.get()).second) {
    add_part(*expression.query);
    subplans.emplace_back(&expression);
  }
}

void Usage::add_part(const RowFunction& function) { add_parts(function.call, function.variables); }

void Usage::add_part(const GroupKey& key) {
  add_parts(key.expression, VariableRange{key.variable, 1});
}

void Usage::add_part(const AggregateCall& call) {
  add_parts(call.call, call.order_by, call.filter, VariableRange{call.variable, 1});
}

void Usage::add_part(const WindowCall& call) {
  add_parts(call.call, call.filter, call.partition_by, call.order_by, call.frame_start.offset,
            call.frame_end.offset, VariableRange{call.variable, 1});
}

void Usage::add_part(const CommonTable& table) {
  if (common_tables.insert(&table).second) {
    add_parts(table.query, table.recursive_query);
    subplans.emplace_back(&table);
  }
}

void Usage::add_part(const FromItem& item) {
  stack_guard_.check_depth();
  path_.emplace_back(&item);
  const size_t initial_count = side_effect_count_;
  add_parts(item.variables, item.functions, item.rows, item.query, item.right_queries,
            item.children, item.condition, item.lateral_references);
  if ((item.kind == FromKind::kFunction || item.kind == FromKind::kSubquery) &&
      side_effect_count_ > initial_count) {
    side_effect_paths.push_back(path_);
  }
  path_.pop_back();
  if (item.kind == FromKind::kTable) {
    table_items.push_back(&item);
    if (item.locks_rows) {
      row_locked_tables.insert(item.table->oid);
      ++side_effect_count_;
    }
  } else if (item.kind == FromKind::kVirtualTable) {
    reads_virtual_table = true;
  } else if (item.kind == FromKind::kWorkingTable) {
    working_tables_.push_back(item.common_table);
  } else if (item.kind == FromKind::kCommonTable) {
    add_part(*item.common_table);
  }
}

void Usage::add_part(const Query& query) {
  path_.emplace_back(&query);
  add_parts(query.from, query.where, query.late_filter, query.group_keys, query.aggregates,
            query.having, query.windows, query.row_functions, query.outputs, query.offset,
            query.limit);
  path_.pop_back();
}

void Usage::add_part(const std::shared_ptr<const Query>& query) {
  if (query) {
    add_part(*query);
  }
}

void Usage::add_part(const ModifyTarget& target) {
  add_parts(target.checks, target.generated_values, target.returning);
}

void Usage::add_part(const OnConflict& on_conflict) {
  add_parts(on_conflict.assignments, on_conflict.where);
}

void Usage::add_part(const Insert& statement) {
  add_parts(statement.target, statement.source, statement.rows, statement.on_conflict);
}

void Usage::add_part(const Update& statement) {
  add_parts(statement.target, statement.from, statement.where, statement.assignments);
}

void Usage::add_part(const Delete& statement) {
  add_parts(statement.target, statement.from, statement.where);
}

void Usage::add_part(const BoundStatement& statement) {
  const auto add_body = [&](const auto& body) { add_part(body); };
  // A write does not run as a part of its readers, so only the whole statement includes it.
  for (const CommonTable* table : statement.writing_tables) {
    std::visit(add_body, table->modification->body);
    add_part(*table);
  }
  std::visit(add_body, statement.body);
}

Usage analyze_candidates(const Expression& any_test) {
  return any_test.query ? Usage(*any_test.query) : Usage(any_test.arguments[0]);
}

}  // namespace walshift::sql
