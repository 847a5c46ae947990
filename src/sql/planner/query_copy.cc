#include "sql/planner/query_copy.h"

#include "sql/binder/traversal.h"
#include "sql/planner/usage.h"

namespace walshift::sql {
namespace {

// Each method replaces what its argument shares with the original.
class QueryCopier {
 public:
  QueryCopier(const Usage& usage, VariableRange old_variables, VariableIndex new_first)
      : usage_(usage), old_variables_(old_variables), new_first_(new_first) {}

  void copy_query(std::shared_ptr<const Query>& query) {
    copy_definitions(query);
    visit_query_expressions(get_mutable_query(query),
                            [&](Expression& root) { copy_expression(root); });
  }

 private:
  void move_variable(VariableIndex& variable) const {
    const uint32_t offset = variable - old_variables_.first;
    if (offset < old_variables_.count &&
        (usage_.defines_variable(variable) || !usage_.read_variables.contains(variable))) {
      variable = new_first_ + offset;
    }
  }

  void copy_expression(Expression& node) {
    using enum ExpressionKind;
    if (node.kind == kVariable || node.kind == kLet || node.kind == kAnyElement ||
        node.kind == kAnyRow) {
      move_variable(node.index);
    }
    for (Expression& argument : node.arguments) {
      copy_expression(argument);
    }
    if (!node.query) {
      return;
    }
    if (const Usage usage(*node.query);
        usage.is_correlated() || (!usage.is_volatile && usage.row_locked_tables.empty())) {
      copy_query(node.query);
    }
  }

  // These two leave out the expressions that visit_query_expressions reaches.
  void copy_definitions(std::shared_ptr<const Query>& query) {
    stack_guard_.check_depth();
    const auto copy = std::make_shared<Query>(*query);
    query = copy;
    copy->common_tables.clear();
    const auto move_results = [&](auto& parts) {
      for (auto& part : parts) {
        move_variable(part.variable);
      }
    };
    move_results(copy->group_keys);
    move_results(copy->aggregates);
    move_results(copy->windows);
    for (RowFunction& function : copy->row_functions) {
      move_variable(function.variables.first);
    }
    if (copy->from) {
      copy_definitions(*copy->from);
    }
  }

  void copy_definitions(FromItem& item) {
    move_variable(item.variables.first);
    for (RowFunction& function : item.functions) {
      move_variable(function.variables.first);
    }
    for (BoundIndex& index : item.indexes) {
      for (Expression& key : index.keys) {
        copy_expression(key);
      }
      if (index.predicate) {
        copy_expression(*index.predicate);
      }
    }
    if (item.query) {
      copy_definitions(item.query);
      item.common_table = nullptr;  // Only the original can become that WITH query again.
    }
    for (auto& operand : item.right_queries) {
      copy_definitions(operand);
    }
    for (FromItem& child : item.children) {
      copy_definitions(child);
    }
  }

  const Usage& usage_;
  const VariableRange old_variables_;
  const VariableIndex new_first_;
  StackGuard stack_guard_;
};

}  // namespace

std::shared_ptr<const Query> copy_query(const std::shared_ptr<const Query>& query,
                                        std::vector<types::Type>& variable_types) {
  // The range also covers the variables that only the expressions of indexes define.
  const Usage usage(query);
  const auto new_first = static_cast<VariableIndex>(variable_types.size());
  VariableRange old_variables;
  for (VariableIndex variable = 0; variable < new_first; ++variable) {
    if (usage.defines_variable(variable)) {
      old_variables.first = old_variables.count == 0 ? variable : old_variables.first;
      old_variables.count = variable + 1 - old_variables.first;
    }
  }
  for (uint32_t i = 0; i < old_variables.count; ++i) {
    variable_types.push_back(variable_types[old_variables.first + i]);
  }
  std::shared_ptr<const Query> copy = query;
  QueryCopier(usage, old_variables, new_first).copy_query(copy);
  return copy;
}

}  // namespace walshift::sql
