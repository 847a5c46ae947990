#include "sql/planner/rewriter.h"

#include <absl/container/flat_hash_map.h>

#include "runtime/task.h"
#include "sql/binder/equality.h"
#include "sql/binder/expression_builder.h"
#include "sql/binder/statement_body.h"
#include "sql/functions/function.h"
#include "sql/planner/conditions.h"
#include "sql/planner/infallible.h"
#include "sql/planner/normalization.h"
#include "sql/planner/outer_joins.h"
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

// Later passes can remove every expression in which a subquery reads an outer row.
void record_lateral_references(const QueryLevel& level,
                               const std::vector<types::Type>& variable_types) {
  visit_leaf_items(level.from, [&](FromItem& item, bool) {
    if (item.kind != FromKind::kSubquery || !item.lateral_references.empty()) {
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
  return !table.recursive_query && !table.is_materialized && !usage.has_side_effects() &&
         usage.common_tables.size() <= kMaxInlinedChainLength;
}

// Gives each reference to a NOT MATERIALIZED query a subquery of its own. A WITH query is visited
// before those that follow it, so that their copies have no reference left.
void copy_common_tables(BoundStatement& statement) {
  size_t copied_size = 0;
  visit_levels(statement, LevelOrder::kInnerFirst, [&](const QueryLevel& level) {
    visit_leaf_items(level.from, [&](FromItem& item, bool) {
      const CommonTable* table = item.common_table;
      if (item.kind != FromKind::kCommonTable || !table->is_copyable || !can_inline(*table)) {
        return;
      }
      const Usage usage(table->query);
      const size_t variable_count = statement.variable_types.size();
      if (!usage.reads_correlated_table() &&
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
    item->common_table =
        repeatedly_read_tables.contains(table) && !table->is_copyable ? table : nullptr;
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
         !has_shared_subquery && !usage.has_side_effects() && !usage.reads_correlated_table();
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
    if (!Usage(value).has_side_effects()) {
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
  const FromItem& item = join.children[1];
  if (item.kind != FromKind::kTable) {
    return false;
  }
  const VariableSet columns = make_variable_set(item.variables);
  const Expressions conditions = split_conjunction(*join.condition);
  const auto is_fixed_column = [&](catalog::AttributeNumber column) {
    return column != 0 && std::ranges::any_of(conditions, [&](const Expression* condition) {
             const auto comparison = match_comparison(*condition, columns);
             return comparison && comparison->kind == ComparisonKind::kEqual &&
                    is_variable_reference(*comparison->inner, item.variables.first + column - 1);
           });
  };
  const auto is_fixed_key = [&](const catalog::Index& index) {
    return index.is_unique && index.is_valid && index.predicate.empty() &&
           std::ranges::all_of(index.columns, is_fixed_column);
  };
  return (item.table->primary_key && is_fixed_key(*item.table->primary_key)) ||
         std::ranges::any_of(item.table->indexes, is_fixed_key);
}

// True if `join` adds neither rows nor values that `level` reads to those of its left side.
bool is_unused_join(const FromItem& join, const QueryLevel& level) {
  const FromItem& right = join.children[1];
  if (right.locks_rows || !join.condition || Usage(*join.condition).has_side_effects() ||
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

// Returns whether `root` had a node equal to `original`, outside its subqueries.
bool replace_equal_nodes(Expression& root, const Expression& original,
                         const Expression& replacement) {
  if (are_expressions_equal(root, original)) {
    root = replacement;
    return true;
  }
  bool is_replaced = false;
  for (Expression& argument : root.arguments) {
    is_replaced |= replace_equal_nodes(argument, original, replacement);
  }
  return is_replaced;
}

// As in PostgreSQL, the outputs and the later keys reuse the value of a volatile key of a window.
// The key becomes a kLet, whose variable the window saves with each row.
void share_window_keys(Query& query, std::vector<types::Type>& variable_types) {
  for (WindowCall& window : query.windows) {
    const WindowCall original = window;
    const size_t variable_count = variable_types.size();
    const auto share_key = [&](Expression& key) {
      runtime::yield_if_due();
      if (!Usage(key).is_volatile) {
        return;
      }
      const Expression variable{.kind = ExpressionKind::kVariable,
                                .type = key.type,
                                .index = static_cast<VariableIndex>(variable_types.size())};
      bool is_shared = false;
      for (OutputColumn& output : query.outputs) {
        is_shared |= replace_equal_nodes(output.expression, key, variable);
      }
      const auto replace_key = [&](Expression& other_key) {
        if (&other_key != &key && are_expressions_equal(other_key, key)) {
          other_key = variable;
          is_shared = true;
        }
      };
      for (WindowCall& other : query.windows) {
        if (&other == &window || (&other > &window && !have_equal_keys(other, original))) {
          std::ranges::for_each(other.partition_by, replace_key);
          std::ranges::for_each(other.order_by, replace_key, &SortKey::expression);
        }
      }
      if (is_shared) {
        variable_types.push_back(variable.type);
        key = make_expression(ExpressionKind::kLet, variable.type, std::move(key), variable);
        key.index = variable.index;
      }
    };
    std::ranges::for_each(window.partition_by, share_key);
    std::ranges::for_each(window.order_by, share_key, &SortKey::expression);
    for (size_t i = 0; variable_types.size() > variable_count && i < query.windows.size(); ++i) {
      if (WindowCall& other = query.windows[i]; have_equal_keys(other, original)) {
        other.partition_by = window.partition_by;
        other.order_by = window.order_by;
      }
    }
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
      return !read_counts.contains(call.variable) && !Usage(call).has_side_effects();
    });
  };
  if (level.query != nullptr) {
    remove_unused_calls(level.query->windows);
    // Without any aggregate, a query that has no GROUP BY would not read its input.
    if (!level.query->aggregates.empty()) {
      const AggregateCall first = level.query->aggregates.front();
      remove_unused_calls(level.query->aggregates);
      if (level.query->aggregates.empty() && level.query->group_keys.empty() &&
          Usage(*level.query).has_side_effects()) {
        level.query->aggregates.push_back(
            {.call = first.call, .filter = make_boolean(false), .variable = first.variable});
      }
    }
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

// Returns the indexes of each table that an UPDATE or DELETE of `statement` scans.
std::vector<BoundIndexes*> list_target_indexes(const BoundStatement& statement) {
  std::vector<BoundIndexes*> indexes;
  for (const StatementBody* body : list_bodies(statement)) {
    if (std::holds_alternative<Update>(*body) || std::holds_alternative<Delete>(*body)) {
      indexes.push_back(const_cast<BoundIndexes*>(&find_target(*body)->indexes));
    }
  }
  return indexes;
}

// The binder has kept the indexes whose zone arguments mean the same in `literal_zone`. A prepared
// statement can run in another zone, so its equal calls must keep that meaning too.
void pin_indexed_zone_calls(BoundStatement& statement) {
  std::vector<Expression> calls;
  const auto is_zone_call = [](const Expression& node) {
    return node.function != nullptr && node.function->indexed_variant;
  };
  const auto pin_key = [&](Expression& key) {
    visit_all_nodes(key, [&](Expression& node) {
      if (is_zone_call(node)) {
        calls.push_back(node);
        node.function = node.function->indexed_variant.get();
      }
    });
  };
  const auto pin_index = [&](BoundIndex& index) {
    std::ranges::for_each(index.keys, pin_key);
    if (index.predicate) {
      pin_key(*index.predicate);
    }
  };
  for (BoundIndexes* indexes : list_target_indexes(statement)) {
    std::ranges::for_each(*indexes, pin_index);
  }
  visit_levels(statement, LevelOrder::kOuterFirst, [&](const QueryLevel& level) {
    visit_leaf_items(level.from,
                     [&](FromItem& item, bool) { std::ranges::for_each(item.indexes, pin_index); });
  });
  if (calls.empty()) {
    return;
  }
  const auto pin_equal_call = [&](Expression& node) {
    if (is_zone_call(node) && std::ranges::any_of(calls, [&](const Expression& call) {
          return are_expressions_equal(node, call);
        })) {
      node.function = node.function->indexed_variant.get();
    }
  };
  visit_levels(statement, LevelOrder::kOuterFirst, [&](const QueryLevel& level) {
    level.visit_roots([&](Expression& root) { visit_all_nodes(root, pin_equal_call); });
  });
}

}  // namespace

BoundStatement rewrite_statement(BoundStatement statement) {
  if (statement.literal_zone) {
    pin_indexed_zone_calls(statement);
  }
  const bool is_volatile_statement = Usage(statement).is_volatile;
  if (is_volatile_statement) {
    visit_levels(statement, LevelOrder::kInnerFirst, [&](const QueryLevel& level) {
      if (level.query != nullptr) {
        share_window_keys(*level.query, statement.variable_types);
      }
      record_lateral_references(level, statement.variable_types);
    });
  }
  inline_common_tables(statement);
  copy_common_tables(statement);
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
    normalize_conditions(level, statement.variable_types);
    push_down_conditions(level);
    simplify_outer_joins(level);
  });
  for (BoundIndexes* indexes : list_target_indexes(statement)) {
    normalize_indexes(*indexes);
  }
  visit_levels(statement, LevelOrder::kInnerFirst,
               [](const QueryLevel& level) { visit_leaf_items(level.from, restore_common_table); });
  return statement;
}

}  // namespace walshift::sql
