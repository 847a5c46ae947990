#include "sql/planner/rewriter.h"

#include <absl/container/flat_hash_map.h>

#include "sql/binder/expression_builder.h"
#include "sql/planner/access_path.h"
#include "sql/planner/infallible.h"
#include "sql/planner/pushdown.h"
#include "sql/planner/query_copy.h"
#include "sql/planner/usage.h"

namespace walshift::sql {
namespace {

// These bound the depth and the size that a statement gains from one postponed output.
constexpr size_t kMaxPostponedNodeCount = 256;
constexpr size_t kMaxCopiedNodeCount = 1024;
// A chain of subqueries needs more stack to plan than a chain of WITH queries.
constexpr size_t kMaxInlinedChainLength = 32;
// Bounds the copies of NOT MATERIALIZED queries, which a chain of them doubles at each step.
constexpr size_t kMaxCopiedQuerySize = size_t{256} << 10;

using ReadCounts = absl::flat_hash_map<VariableIndex, size_t>;

ReadCounts count_reads(const QueryLevel& level) {
  ReadCounts counts;
  visit_variables(level, [&](const Expression& variable) { ++counts[variable.index]; });
  return counts;
}

bool has_side_effects(const Usage& usage) {
  return usage.is_volatile || !usage.row_locked_tables.empty();
}

// Later passes can remove every expression in which a subquery reads an outer row.
void record_lateral_references(const QueryLevel& level,
                               const std::vector<types::Type>& variable_types) {
  visit_leaf_items(level.from, [&](FromItem& item, bool) {
    if (item.kind != FromKind::kSubquery) {
      return;
    }
    const Usage usage(item);
    for (const VariableIndex variable : usage.read_variables) {
      if (usage.is_volatile && !usage.defines_variable(variable)) {
        item.lateral_references.push_back({.kind = ExpressionKind::kVariable,
                                           .type = variable_types[variable],
                                           .index = variable});
      }
    }
  });
}

bool can_inline(const CommonTable& table) {
  const Usage usage(table);
  return !table.recursive_query && !table.is_materialized && !has_side_effects(usage) &&
         usage.common_tables.size() <= kMaxInlinedChainLength;
}

// Gives each reference to a NOT MATERIALIZED query a subquery of its own. A WITH query is visited
// before those that follow it, so that their copies have no reference left.
void copy_common_tables(BoundStatement& statement) {
  size_t copied_size = 0;
  visit_levels(statement, LevelOrder::kInnerFirst, [&](const QueryLevel& level) {
    visit_leaf_items(level.from, [&](FromItem& item, bool) {
      const CommonTable* table = item.common_table;
      if (table == nullptr || !table->is_copyable || !can_inline(*table)) {
        return;
      }
      const Usage usage(table->query);
      const size_t variable_count = statement.variable_types.size();
      if (usage.common_tables.empty() && !usage.is_correlated() &&
          copied_size + usage.expression_size <= kMaxCopiedQuerySize) {
        item.kind = FromKind::kSubquery;
        item.query = copy_query(table->query, statement.variable_types);
        item.common_table = nullptr;
        copied_size += sizeof(Query) + usage.expression_size +
                       sizeof(Expression) * (statement.variable_types.size() - variable_count);
      }
    });
  });
}

// Turns each WITH query that has one reference into a subquery. If that could run repeatedly, its
// item keeps `common_table`, for restore_common_table.
void inline_common_tables(BoundStatement& statement) {
  // Null stands for a reference that must stay.
  absl::flat_hash_map<const CommonTable*, FromItem*> references;
  visit_levels(statement, LevelOrder::kOuterFirst, [&](const QueryLevel& level) {
    visit_leaf_items(level.from, [&](FromItem& item, bool) {
      if (item.common_table != nullptr && !references.emplace(item.common_table, &item).second) {
        references[item.common_table] = nullptr;
      }
    });
  });
  if (references.empty()) {
    return;
  }
  absl::flat_hash_set<const CommonTable*> repeatedly_read_tables;
  visit_levels(statement, LevelOrder::kOuterFirst, [&](const QueryLevel& level) {
    if (level.query == nullptr) {
      return;
    }
    if (const Usage usage(*level.query); usage.is_correlated()) {
      repeatedly_read_tables.insert(usage.common_tables.begin(), usage.common_tables.end());
    }
  });
  absl::erase_if(references, [](const auto& reference) {
    return reference.second == nullptr || !can_inline(*reference.first);
  });
  for (const auto& [table, item] : references) {
    item->kind = FromKind::kSubquery;
    item->query = std::move(const_cast<CommonTable*>(table)->query);
    item->common_table = repeatedly_read_tables.contains(table) ? table : nullptr;
  }
}

void restore_common_table(FromItem& item, bool /*is_nullable*/) {
  if (item.query && item.common_table != nullptr && !Usage(*item.query).is_correlated()) {
    item.kind = FromKind::kCommonTable;
    const_cast<CommonTable*>(item.common_table)->query = std::move(item.query);
  }
}

bool can_postpone(Expression& output, size_t read_count) {
  if (read_count == 0 || is_infallible(output)) {
    return false;
  }
  size_t node_count = 0;
  bool has_shared_subquery = false;
  visit_all_nodes(output, [&](const Expression& node) {
    ++node_count;
    has_shared_subquery |= node.query.use_count() > 1;
  });
  const Usage usage(output);
  return node_count <= kMaxPostponedNodeCount && node_count * read_count <= kMaxCopiedNodeCount &&
         !has_shared_subquery && !has_side_effects(usage) &&
         std::none_of(usage.common_tables.begin(), usage.common_tables.end(),
                      [](const CommonTable* table) { return Usage(*table).is_correlated(); });
}

// Moves the outputs of the subquery `item` that can fail to where `level` reads them. The subquery
// returns their operands instead, so they are still evaluated only for rows of its result.
void postpone_outputs(FromItem& item, bool is_nullable, const QueryLevel& level,
                      std::vector<types::Type>& variable_types) {
  Query& query = get_mutable_query(item.query);
  // As in PostgreSQL, OFFSET 0 makes a subquery compute its outputs once for each row.
  if (query.limit || query.offset ||
      std::ranges::all_of(query.outputs, is_infallible, &OutputColumn::expression)) {
    return;
  }
  const VariableRange old_variables = item.variables;
  const auto first_variable = static_cast<VariableIndex>(variable_types.size());
  std::vector<OutputColumn> operands;
  const auto export_operand = [&](const Expression& operand) {
    const auto match = std::ranges::find_if(operands, [&](const OutputColumn& other) {
      return are_expressions_equal(other.expression, operand);
    });
    const auto index = static_cast<uint32_t>(match - operands.begin());
    if (match == operands.end()) {
      operands.push_back({operand});
    }
    return Expression{.kind = ExpressionKind::kVariable,
                      .type = operand.type,
                      .index = first_variable + old_variables.count + index};
  };
  ReadCounts read_counts = count_reads(level);
  std::vector<std::optional<Expression>> postponed(old_variables.count);
  for (uint32_t i = 0; i < old_variables.count; ++i) {
    Expression& output = query.outputs[i].expression;
    if (query.is_key_output(i) || !can_postpone(output, read_counts[old_variables.first + i])) {
      continue;
    }
    const Usage usage(output);
    visit_all_nodes(output, [&](Expression& node) {
      if (node.kind == ExpressionKind::kVariable && !usage.defines_variable(node.index)) {
        node = export_operand(node);
      }
    });
    const Expression null = make_constant(output.type);
    postponed[i] = std::exchange(output, null);
    if (is_nullable || !usage.is_correlated()) {
      postponed[i] =
          make_expression(ExpressionKind::kCase, null.type, export_operand(make_boolean(true)),
                          *std::move(postponed[i]), null);
    }
  }
  if (operands.empty()) {
    return;
  }
  const auto shift_hidden_index = [&](size_t& index) {
    index += index >= query.visible_count ? operands.size() : 0;
  };
  std::ranges::for_each(query.order_by, shift_hidden_index, &OutputSortKey::output_index);
  std::ranges::for_each(query.distinct_outputs, shift_hidden_index);
  query.outputs.insert(query.outputs.begin() + old_variables.count, operands.begin(),
                       operands.end());
  query.visible_count += operands.size();
  item.variables = {first_variable, static_cast<uint32_t>(query.visible_count)};
  for (size_t i = 0; i < query.visible_count; ++i) {
    variable_types.push_back(query.outputs[i].expression.type);
  }
  visit_variables(level, [&](Expression& variable) {
    if (const uint32_t i = variable.index - old_variables.first; i < old_variables.count) {
      variable.index = first_variable + i;
      variable = postponed[i].value_or(variable);
    }
  });
}

// Replaces with NULL the columns of `item` that are not in `read_counts`.
void remove_unused_columns(FromItem& item, const ReadCounts& read_counts) {
  if (item.kind == FromKind::kSetOperation &&
      (item.set_operator != SetOperator::kUnion || !item.keeps_duplicates)) {
    return;
  }
  const auto remove_value = [](Expression& value) {
    if (!has_side_effects(Usage(value))) {
      value = make_constant(value.type);
    }
  };
  for (uint32_t i = 0; i < item.variables.count; ++i) {
    if (read_counts.contains(item.variables.first + i)) {
      continue;
    }
    for (Query* query : list_item_queries(item)) {
      if (!query->is_key_output(i)) {
        remove_value(query->outputs[i].expression);
      }
    }
    if (item.rows.size() == 1) {
      remove_value(item.rows[0][i]);
    }
  }
}

// True if the right side of `join` is a table in which its condition matches at most one row.
bool has_unique_match(const FromItem& join) {
  if (join.children[1].kind != FromKind::kTable) {
    return false;
  }
  const AccessChoice choice =
      choose_access_path(join.children[1], split_conjunction(*join.condition));
  return choice.selectivity == Selectivity::kUniqueKey &&
         std::ranges::all_of(choice.path.equalities, &KeyEquality::has_single_value);
}

// True if `join` adds neither rows nor values that `level` reads to those of its left side.
bool is_unused_join(const FromItem& join, const QueryLevel& level) {
  const FromItem& right = join.children[1];
  if (right.locks_rows || !join.condition || has_side_effects(Usage(*join.condition)) ||
      !has_unique_match(join)) {
    return false;
  }
  int64_t read_count = 0;
  const auto is_column = [&](const Expression& node) {
    return node.kind == ExpressionKind::kVariable &&
           node.index - right.variables.first < right.variables.count;
  };
  visit_variables(level, [&](const Expression& node) { read_count += is_column(node); });
  visit_all_nodes(const_cast<Expression&>(*join.condition),
                  [&](const Expression& node) { read_count -= is_column(node); });
  return read_count == 0;
}

// As in PostgreSQL, the condition of such a LEFT JOIN is never evaluated, and so cannot fail.
// A volatile statement keeps a correlated one, which can be the reason why a subquery runs per row.
void remove_unused_joins(FromItem& item, const QueryLevel& level, bool is_volatile_statement) {
  while (item.join_kind == JoinKind::kLeft && item.condition && !is_infallible(*item.condition) &&
         is_unused_join(item, level) && !(is_volatile_statement && Usage(item).is_correlated())) {
    item = FromItem(std::move(item.children[0]));
  }
  for (FromItem& child : item.children) {
    remove_unused_joins(child, level, is_volatile_statement);
  }
}

bool is_join(const FromItem& item, JoinKind kind) {
  return item.kind == FromKind::kJoin && item.join_kind == kind;
}

// True if `where` compares a column of `item`, and so rejects a row of NULLs in its place.
bool compares_column(const Expression& where, const FromItem& item) {
  const Usage usage(item);
  const auto is_column = [&](const Expression& operand) {
    const Expression& source = remove_key_preserving_casts(operand);
    return source.kind == ExpressionKind::kVariable && usage.defines_variable(source.index);
  };
  return std::ranges::any_of(split_conjunction(where), [&](const Expression* condition) {
    return is_comparison(*condition) && std::ranges::any_of(condition->arguments, is_column);
  });
}

// True if `join` has the form (a LEFT JOIN volatile) JOIN table, and only filters the rows of `a`.
bool can_precede_left_join(const FromItem& join) {
  if (!is_join(join, JoinKind::kInner) || !is_join(join.children[0], JoinKind::kLeft) ||
      !join.condition) {
    return false;
  }
  const Usage nullable_usage(join.children[0].children[1]);
  const Usage condition_usage(*join.condition);
  return nullable_usage.is_volatile && !condition_usage.is_volatile &&
         std::none_of(
             condition_usage.read_variables.begin(), condition_usage.read_variables.end(),
             [&](VariableIndex variable) { return nullable_usage.defines_variable(variable); }) &&
         has_unique_match(join);
}

// Lets the joins that remove rows run before a volatile item, which a LEFT JOIN would prevent.
void reorder_volatile_joins(FromItem& item, const Expression* where) {
  if (!is_join(item, JoinKind::kInner) && !is_join(item, JoinKind::kLeft)) {
    return;
  }
  reorder_volatile_joins(item.children[0], where);
  if (item.join_kind == JoinKind::kLeft && where != nullptr &&
      compares_column(*where, item.children[1]) && Usage(item.children[0]).is_volatile) {
    item.join_kind = JoinKind::kInner;
  }
  if (can_precede_left_join(item)) {
    FromItem left_join = std::move(item.children[0]);
    item.children[0] = std::move(left_join.children[0]);
    left_join.children[0] = std::move(item);
    item = std::move(left_join);
  }
}

// An operand that is the same for all rows decides first, as in `1 / a = 1 OR true`.
void move_constant_operands_first(Expression& expression) {
  std::ranges::for_each(expression.arguments, move_constant_operands_first);
  if (expression.kind == ExpressionKind::kAnd || expression.kind == ExpressionKind::kOr) {
    move_matches_first(expression.arguments, [](const Expression& operand) {
      return !contains_node(operand, [](const Expression& node) {
        return node.kind == ExpressionKind::kVariable;
      }) && is_infallible(operand);
    });
  }
}

void remove_unused_results(const QueryLevel& level, bool is_volatile_statement) {
  const auto remove_unused_calls = [&](auto& calls) {
    const ReadCounts read_counts = calls.empty() ? ReadCounts() : count_reads(level);
    std::erase_if(calls, [&](const auto& call) {
      return !read_counts.contains(call.variable) && !has_side_effects(Usage(call));
    });
  };
  if (level.query != nullptr) {
    remove_unused_calls(level.query->windows);
    remove_unused_calls(level.query->aggregates);
  }
  if (level.from != nullptr) {
    remove_unused_joins(*level.from, level, is_volatile_statement);
  }
  std::optional<ReadCounts> read_counts;
  visit_leaf_items(level.from, [&](FromItem& item, bool) {
    if (item.query || item.rows.size() == 1) {
      remove_unused_columns(item,
                            read_counts ? *read_counts : read_counts.emplace(count_reads(level)));
    }
  });
}

}  // namespace

BoundStatement rewrite_statement(BoundStatement statement) {
  copy_common_tables(statement);
  const bool is_volatile_statement = Usage(statement).is_volatile;
  if (is_volatile_statement) {
    visit_levels(statement, LevelOrder::kOuterFirst, [&](const QueryLevel& level) {
      record_lateral_references(level, statement.variable_types);
      if (level.from != nullptr) {
        reorder_volatile_joins(*level.from, level.where);
      }
    });
  }
  inline_common_tables(statement);
  visit_levels(statement, LevelOrder::kInnerFirst, [&](const QueryLevel& level) {
    visit_leaf_items(level.from, [&](FromItem& item, bool is_nullable) {
      if (item.kind == FromKind::kSubquery) {
        postpone_outputs(item, is_nullable, level, statement.variable_types);
      }
    });
  });
  visit_levels(statement, LevelOrder::kOuterFirst, [&](const QueryLevel& level) {
    remove_unused_results(level, is_volatile_statement);
    level.visit_roots(move_constant_operands_first);
    push_down_conditions(level);
  });
  visit_levels(statement, LevelOrder::kInnerFirst,
               [](const QueryLevel& level) { visit_leaf_items(level.from, restore_common_table); });
  return statement;
}

}  // namespace walshift::sql
