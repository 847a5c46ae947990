#include "sql/planner/reservation_planner.h"

#include <absl/algorithm/container.h>

#include <set>

#include "catalog/partition_tree.h"
#include "sql/functions/function.h"
#include "sql/planner/conditions.h"

namespace walshift::sql {
namespace {

using ColumnIndexes = std::set<size_t>;

// True if a change of the column can wait or fail, which a commit must not.
bool can_change_fail(const catalog::Table& table, catalog::AttributeNumber number) {
  const auto has_column = [&](const auto& numbers) {
    return absl::c_linear_search(numbers, number);
  };
  return std::ranges::any_of(table.foreign_keys, has_column, &catalog::ForeignKey::columns) ||
         std::ranges::any_of(table.list_indexes(), [&](const catalog::Index* index) {
           return (index->is_unique || index->has_expressions()) &&
                  (has_column(index->columns) || has_column(index->expression_columns));
         });
}

bool may_change_partition(const Update& update) {
  const ModifyTarget& target = update.target;
  const auto has_assigned_key = [&](const catalog::PartitionTreePtr& tree) {
    return tree != nullptr &&
           std::ranges::any_of(update.assignments, [&](const Assignment& assignment) {
             return tree->is_key_column(target.table->columns[assignment.column_index].name);
           });
  };
  return has_assigned_key(target.partitions.tree) || has_assigned_key(target.enclosing_tree);
}

// A refused reservation evaluates its expressions again.
bool has_side_effect(const Expression& expression) {
  return contains_node(expression, [](const Expression& node) {
    if (node.query != nullptr) {
      const Usage usage(node);
      return usage.is_volatile || !usage.row_locked_tables.empty();
    }
    constexpr std::string_view kGenerators[] = {"clock_timestamp", "gen_random_uuid", "random"};
    return node.kind == ExpressionKind::kCall &&
           node.function->volatility == Volatility::kVolatile &&
           !absl::c_linear_search(kGenerators, node.function->name);
  });
}

// True if `expression` only adds to `variable`, or subtracts from it.
bool is_increment(const Expression& expression, VariableIndex variable) {
  const auto is_constant = [&](const Expression& operand) {
    return !contains_node(operand, [&](const Expression& node) {
      return node.kind == ExpressionKind::kVariable && node.index == variable;
    });
  };
  for (const Expression* node = &expression;
       types::is_integer_type(node->type.oid) || node->type.oid == types::kNumeric;) {
    const auto& operands = node->arguments;
    const std::string_view name = node->kind == ExpressionKind::kCall && operands.size() == 2
                                      ? std::string_view(node->function->name)
                                      : "";
    if (node->kind == ExpressionKind::kCast ||
        ((name == "+" || name == "-") && is_constant(operands[1]))) {
      node = &operands[0];
    } else if (name == "+" && is_constant(operands[0])) {
      node = &operands[1];
    } else {
      return node->kind == ExpressionKind::kVariable && node->index == variable;
    }
  }
  return false;
}

class ReservationPlanner {
 public:
  // Treats the columns with `assumed_indexes` as reservable.
  explicit ReservationPlanner(const Update& update, std::span<const size_t> assumed_indexes = {})
      : update_(update),
        table_(*update.target.table),
        assumed_indexes_(assumed_indexes),
        plan_{&update} {}

  std::shared_ptr<const ReservationPlan> make_plan() {
    const Expressions conditions =
        update_.where ? split_conjunction(*update_.where) : Expressions();
    const ModifyTarget& target = update_.target;
    const bool is_possible =
        std::ranges::all_of(update_.assignments,
                            [&](auto& assignment) { return add_assignment(assignment); }) &&
        std::ranges::all_of(conditions,
                            [&](auto* condition) { return add_condition(*condition); }) &&
        std::ranges::all_of(target.checks,
                            [&](auto& check) { return add_check(check.expression); }) &&
        std::ranges::none_of(target.returning, [&](const OutputColumn& output) {
          return has_reservable_column(list_columns(output.expression, target.new_row));
        });
    if (!is_possible || has_overwritten_column(read_columns_)) {
      return nullptr;
    }
    for (const size_t index : read_columns_) {
      if (is_reservable(index)) {
        plan_.reservable_column_indexes.push_back(index);
      } else if (!is_in_primary_key(index)) {
        plan_.read_column_indexes.push_back(index);
      }
    }
    return std::make_shared<ReservationPlan>(std::move(plan_));
  }

 private:
  bool is_reservable(size_t index) const {
    return table_.columns[index].is_reservable || absl::c_linear_search(assumed_indexes_, index);
  }

  bool is_in_primary_key(size_t index) const {
    return table_.primary_key &&
           absl::c_linear_search(table_.primary_key->columns, table_.columns[index].number);
  }

  bool has_reservable_column(const ColumnIndexes& indexes) const {
    return std::ranges::any_of(indexes, [&](size_t index) { return is_reservable(index); });
  }

  bool is_overwritten(size_t index) const {
    return assigned_columns_.contains(index) && !is_reservable(index);
  }

  bool has_overwritten_column(const ColumnIndexes& indexes) const {
    return std::ranges::any_of(indexes, [&](size_t index) { return is_overwritten(index); });
  }

  static ColumnIndexes list_columns(const Expression& expression, VariableRange row) {
    ColumnIndexes indexes;
    for (const Usage usage(expression); const VariableIndex variable : usage.read_variables) {
      if (variable >= row.first && variable < row.first + row.count) {
        indexes.insert(variable - row.first);
      }
    }
    return indexes;
  }

  // Linearizer does not enter subqueries, which could read a reservable column through a kLet too.
  bool is_analyzable(const Expression& expression) const {
    const auto has_query = [](const Expression& node) { return node.query != nullptr; };
    return !has_side_effect(expression) && !contains_node(expression, [&](const Expression& node) {
      return (has_query(node) ||
              (node.kind == ExpressionKind::kLet && contains_node(node, has_query))) &&
             has_reservable_column(list_columns(node, update_.target.old_row));
    });
  }

  bool add_assignment(const Assignment& assignment) {
    const size_t index = assignment.column_index;
    ColumnIndexes columns = list_columns(assignment.expression, update_.target.old_row);
    const bool is_possible = is_reservable(index)
                                 ? columns.contains(index)
                                 : !has_reservable_column(columns) &&
                                       !can_change_fail(table_, table_.columns[index].number);
    assigned_columns_.insert(index);
    read_columns_.merge(columns);
    return is_possible && is_analyzable(assignment.expression);
  }

  bool add_condition(const Expression& condition) {
    ColumnIndexes columns = list_columns(condition, update_.target.old_row);
    const bool reads_only_key =
        std::ranges::all_of(columns, [&](size_t index) { return is_in_primary_key(index); });
    (reads_only_key ? plan_.key_conditions : plan_.guards).push_back(&condition);
    read_columns_.merge(columns);
    return is_analyzable(condition) && !is_volatile(condition);
  }

  bool add_check(const Expression& check) {
    ColumnIndexes columns = list_columns(check, update_.target.new_row);
    if (has_side_effect(check) ||
        (has_overwritten_column(columns) && has_reservable_column(columns))) {
      return false;
    }
    if (std::ranges::none_of(columns,
                             [&](size_t index) { return assigned_columns_.contains(index); })) {
      plan_.other_checks.push_back(&check);
      return true;
    }
    plan_.affected_checks.push_back(&check);
    std::erase_if(columns, [&](size_t index) { return is_overwritten(index); });
    read_columns_.merge(columns);
    return true;
  }

  const Update& update_;
  const catalog::Table& table_;
  const std::span<const size_t> assumed_indexes_;
  ReservationPlan plan_;
  ColumnIndexes assigned_columns_;
  ColumnIndexes read_columns_;  // Those whose old values matter.
};

}  // namespace

std::shared_ptr<const ReservationPlan> plan_reservation(const Update& update) {
  const bool has_delta = std::ranges::any_of(update.assignments, [&](const Assignment& assignment) {
    return update.target.table->columns[assignment.column_index].is_reservable;
  });
  // A commit applies reservations without evaluating expressions.
  return has_delta && update.target.generated_values.empty() && !may_change_partition(update)
             ? ReservationPlanner(update).make_plan()
             : nullptr;
}

std::vector<size_t> find_reservable_columns(const Update& update) {
  std::vector<size_t> indexes;
  for (const auto& [index, expression] : update.assignments) {
    if (is_increment(expression, update.target.old_row.first + index)) {
      indexes.push_back(index);
    }
  }
  if (!update.target.generated_values.empty() || !ReservationPlanner(update, indexes).make_plan()) {
    indexes.clear();
  }
  return indexes;
}

}  // namespace walshift::sql
