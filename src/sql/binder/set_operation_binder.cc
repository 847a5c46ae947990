#include <algorithm>

#include "sql/binder/modify_binder.h"
#include "sql/binder/query_binder.h"
#include "sql/binder/statement_body.h"
#include "sql/binder/traversal.h"
#include "types/compare.h"

namespace walshift::sql {
namespace {

void check_operand_widths(const Query& left, const Query& right, std::string_view operation) {
  if (left.visible_count != right.visible_count) {
    throw Error(sql_state::kSyntaxError, "each {} query must have the same number of columns",
                operation);
  }
}

// Returns a query whose outputs can be cast without changing how `query` sorts or deduplicates.
std::shared_ptr<Query> isolate_outputs(std::shared_ptr<Query> query, Scope& scope) {
  if (query->order_by.empty() && query->distinct_outputs.empty()) {
    return query;
  }
  auto wrapper = std::make_shared<Query>();
  wrapper->outputs = describe_result_columns(*query);
  wrapper->visible_count = query->visible_count;
  wrapper->from = FromItem{.kind = FromKind::kSubquery,
                           .variables = scope.allocate_columns(wrapper->outputs),
                           .query = std::move(query)};
  return wrapper;
}

void combine_operands(const Node& node, std::shared_ptr<Query> left, std::shared_ptr<Query> right,
                      Query& query, Scope& scope) {
  const std::string operation = node["op"].get_string().substr(std::string_view("SETOP_").size());
  check_operand_widths(*left, *right, operation);
  left = isolate_outputs(std::move(left), scope);
  right = isolate_outputs(std::move(right), scope);
  for (size_t index = 0; index < left->visible_count; ++index) {
    const std::array operands{&left->outputs[index].expression, &right->outputs[index].expression};
    query.outputs.push_back(
        {make_common_column(operands, operation, scope), left->outputs[index].name});
    if (operation != "UNION" || !node["all"].get_boolean()) {
      types::check_comparable_type(query.outputs.back().expression.type.oid);
    }
  }
  query.visible_count = query.outputs.size();
  query.from = FromItem{.kind = FromKind::kSetOperation,
                        .variables = scope.allocate_columns(query.outputs),
                        .query = std::move(left),
                        .right_queries = {std::move(right)},
                        .set_operator = operation == "UNION"    ? SetOperator::kUnion
                                        : operation == "EXCEPT" ? SetOperator::kExcept
                                                                : SetOperator::kIntersect,
                        .keeps_duplicates = node["all"].get_boolean()};
}

// Returns whether the set operation `outer` only adds an operand to `inner`, its left operand.
bool extends_union(const Query& outer, const Query& inner) {
  return outer.from->set_operator == SetOperator::kUnion &&
         inner.from->set_operator == SetOperator::kUnion &&
         outer.from->keeps_duplicates == inner.from->keeps_duplicates &&
         std::ranges::equal(outer.outputs, inner.outputs, [](auto& result, auto& operand) {
           return operand.expression.kind == ExpressionKind::kVariable &&
                  operand.expression.type == result.expression.type;
         });
}

// Binds all but the last operation of the chain `node`.
std::shared_ptr<Query> bind_left_operand(const Node& node, Scope& scope) {
  std::shared_ptr<Query> left = bind_untyped_query(node["larg"], scope);
  bool is_first = true;
  for (const Node& operation : node["leadingOperations"]) {
    const auto combined = std::make_shared<Query>();
    combine_operands(operation, left, bind_untyped_query(operation["rarg"], scope), *combined,
                     scope);
    if (!std::exchange(is_first, false) && extends_union(*combined, *left)) {
      left->from->right_queries.push_back(combined->from->right_queries[0]);
    } else {
      scope.count_join();
      left = combined;
    }
  }
  return left;
}

void describe_common_table(const Node& definition, const Query& query, ScopeCommonTable& entry) {
  entry.columns = describe_result_columns(query);
  apply_column_aliases(definition["aliascolnames"], entry.table->name, entry.columns);
}

// Throws 42P19 if `query` reads the working table of `table` where further input rows could remove
// result rows. `construct` names such a construct around `query`, if there is one.
void check_recursive_reference(const Query& query, const CommonTable& table,
                               std::string_view construct) {
  const auto check_item = [&](const auto& self, const FromItem& item,
                              std::string_view enclosing) -> void {
    if (item.common_table == &table && (!enclosing.empty() || !query.aggregates.empty())) {
      throw Error(sql_state::kInvalidRecursion,
                  "recursive reference to query \"{}\" must not appear within {}", table.name,
                  enclosing.empty() ? "an aggregation" : enclosing);
    }
    for (size_t i = 0; i < item.children.size(); ++i) {
      self(self, item.children[i], item.is_nullable_child(i) ? "an outer join" : enclosing);
    }
    const bool counts_rows = item.keeps_duplicates && item.set_operator != SetOperator::kUnion;
    if (item.query) {
      check_recursive_reference(*item.query, table,
                                counts_rows ? "INTERSECT ALL or EXCEPT ALL" : enclosing);
    }
    for (const auto& operand : item.right_queries) {
      const bool removes_rows = counts_rows || item.set_operator == SetOperator::kExcept;
      check_recursive_reference(*operand, table,
                                removes_rows ? "INTERSECT ALL or EXCEPT" : enclosing);
    }
  };
  for (const auto& nested_table : query.common_tables) {
    check_recursive_reference(*nested_table->query, table, construct);
  }
  if (query.from) {
    check_item(check_item, *query.from, construct);
  }
}

// Binds a UNION in WITH RECURSIVE. It is recursive only if its right operand names the query.
void bind_recursive_union(const Node& definition, ScopeCommonTable& entry, Scope& parent) {
  const Node& node = definition["ctequery"];
  Scope scope = parent.make_child();
  auto nested_tables = bind_with_clause(node["withClause"], scope);
  const std::shared_ptr<Query> left = bind_left_operand(node, scope);
  describe_common_table(definition, *left, entry);
  for (OutputColumn& column : entry.columns) {
    column.expression.kind = ExpressionKind::kConstant;
    column = {column.expression, column.name};
    column.expression.record_fields = nullptr;
    coerce_unknown_to_text(column.expression, scope);
  }
  entry.state = ScopeCommonTable::State::kInRecursiveTerm;
  const std::shared_ptr<Query> right = bind_untyped_query(node["rarg"], scope);
  const auto combined = std::make_shared<Query>();
  combine_operands(node, left, right, *combined, scope);
  if (!entry.is_recursive) {
    combined->common_tables = std::move(nested_tables);
    scope.query = combined.get();
    scope.select = &node;
    bind_result_clauses(node, scope);
    entry.table->query = combined;
    describe_common_table(definition, *combined, entry);
    return;
  }
  if (node["sortClause"] || node["limitCount"] || node["limitOffset"] || node["lockingClause"]) {
    throw_unsupported("ORDER BY, LIMIT, OFFSET or FOR UPDATE in a recursive query");
  }
  check_recursive_reference(*right, *entry.table, {});
  for (size_t index = 0; index < entry.columns.size(); ++index) {
    const types::Type initial_type = entry.columns[index].expression.type;
    const types::Type overall_type = combined->outputs[index].expression.type;
    if (initial_type != overall_type) {
      throw Error(
          sql_state::kDatatypeMismatch,
          "recursive query \"{}\" column {} has type {} in non-recursive term but type {} overall",
          entry.table->name, index + 1, format_type(initial_type), format_type(overall_type));
    }
  }
  // Each evaluation starts with the non-recursive term.
  std::ranges::move(nested_tables,
                    std::back_inserter(get_mutable_query(combined->from->query).common_tables));
  entry.table->query = combined->from->query;
  entry.table->recursive_query = combined->from->right_queries[0];
  entry.table->is_distinct = !combined->from->keeps_duplicates;
}

// Not inlined, because bind_common_table recurses and its stack frame must stay small.
[[gnu::noinline]] void bind_writing_table(ScopeCommonTable& entry, Scope& parent) {
  Scope scope = parent.make_child();
  CommonTable& table = *entry.table;
  table.modification =
      std::make_shared<Modification>(bind_modification((*entry.definition)["ctequery"], scope));
  const auto query = std::make_shared<Query>();
  query->outputs = find_target(table.modification->body)->returning;
  query->visible_count = query->outputs.size();
  describe_common_table(*entry.definition, *query, entry);
  for (OutputColumn& output : query->outputs) {
    output.expression = make_constant(output.expression.type);
  }
  table.query = query;
  table.is_materialized = true;
  scope.state.writing_tables.push_back(&table);
}

}  // namespace

void bind_common_table(ScopeCommonTable& entry, Scope& scope) {
  const ScopedValue<const ScopeCommonTable*> current(scope.current_common_table, &entry);
  const bool allows_recursion = entry.state == ScopeCommonTable::State::kUnbound;
  if (allows_recursion) {
    entry.state = ScopeCommonTable::State::kInDefinition;
  }
  const Node& definition = *entry.definition;
  const Node& node = definition["ctequery"];
  if (definition["search_clause"] || definition["cycle_clause"]) {
    throw_unsupported("SEARCH or CYCLE");
  }
  if (!node.has_type("SelectStmt")) {
    bind_writing_table(entry, scope);
  } else if (allows_recursion && node["op"].get_string() == "SETOP_UNION") {
    bind_recursive_union(definition, entry, scope);
  } else {
    entry.table->query = bind_query(node, scope);
    describe_common_table(definition, *entry.table->query, entry);
  }
  entry.state = ScopeCommonTable::State::kBound;
}

void bind_set_operation(const Node& node, Scope& scope) {
  std::shared_ptr<Query> left = bind_left_operand(node, scope);
  combine_operands(node, std::move(left), bind_untyped_query(node["rarg"], scope), *scope.query,
                   scope);
}

std::vector<std::shared_ptr<const CommonTable>> bind_with_clause(const Node& node, Scope& scope) {
  const bool allows_recursion = node["recursive"].get_boolean();
  std::vector<std::shared_ptr<const CommonTable>> tables;
  for (const Node& definition : node["ctes"]) {
    if (!definition["ctequery"].has_type("SelectStmt") && &node != scope.state.top_with_clause) {
      throw Error(sql_state::kFeatureNotSupported,
                  "WITH clause containing a data-modifying statement must be at the top level");
    }
    scope.count_join();
    const auto table = std::make_shared<CommonTable>();
    table->name = definition["ctename"].get_string();
    table->is_materialized = definition["ctematerialized"].get_string() == "CTEMaterializeAlways";
    table->is_copyable = definition["ctematerialized"].get_string() == "CTEMaterializeNever";
    if (std::ranges::count(tables, table->name, &CommonTable::name) > 0) {
      throw Error(sql_state::kDuplicateAlias, "WITH query name \"{}\" specified more than once",
                  table->name);
    }
    tables.push_back(table);
    scope.common_tables.push_back(
        {table,
         allows_recursion ? ScopeCommonTable::State::kUnbound : ScopeCommonTable::State::kHidden,
         &definition});
  }
  for (ScopeCommonTable& entry : scope.common_tables) {
    // In WITH RECURSIVE, a reference from an earlier query has bound it.
    if (entry.state != ScopeCommonTable::State::kBound) {
      bind_common_table(entry, scope);
    }
  }
  return tables;
}

}  // namespace walshift::sql
