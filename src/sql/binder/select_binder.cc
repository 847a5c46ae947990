#include <algorithm>
#include <set>

#include "runtime/task.h"
#include "sql/binder/grouping.h"
#include "sql/binder/query_binder.h"
#include "types/compare.h"

namespace walshift::sql {
namespace {

constexpr Clause kSelectList{.name = "SELECT",
                             .allows_aggregates = true,
                             .allows_windows = true,
                             .allows_row_functions = true};

// Returns the index of the result column that `node` names by ordinal or by output name.
std::optional<size_t> find_output_reference(const Node& node, std::string_view clause_name,
                                            const Query& query) {
  if (node.has_type("A_Const")) {
    if (!node["ival"]) {
      throw Error(sql_state::kSyntaxError, "non-integer constant in {}", clause_name);
    }
    const int64_t position = node["ival"]["ival"].get_integer();
    if (position < 1 || std::cmp_greater(position, query.visible_count)) {
      throw Error(sql_state::kInvalidColumnReference, "{} position {} is not in select list",
                  clause_name, position);
    }
    return position - 1;
  }
  if (!node.has_type("ColumnRef") || node["fields"].size() != 1) {
    return std::nullopt;
  }
  const std::string& name = node["fields"].at(0).get_string();
  std::optional<size_t> match;
  for (size_t index = 0; index < query.visible_count; ++index) {
    if (query.outputs[index].name != name) {
      continue;
    }
    if (!match) {
      match = index;
    } else if (!are_expressions_equal(query.outputs[*match].expression,
                                      query.outputs[index].expression)) {
      throw Error(sql_state::kAmbiguousColumn, "{} \"{}\" is ambiguous", clause_name, name);
    }
  }
  return match;
}

// Returns the output index of an ORDER BY or DISTINCT ON key, adding a hidden output if necessary.
size_t bind_output_key(const Node& node, std::string_view clause_name, Scope& scope) {
  std::vector<OutputColumn>& outputs = scope.query->outputs;
  if (const std::optional<size_t> index = find_output_reference(node, clause_name, *scope.query)) {
    coerce_unknown_to_text(outputs[*index].expression, scope);
    return *index;
  }
  if ((*scope.select)["larg"] && !node.has_type("ColumnRef")) {
    throw_unsupported("an expression in the ORDER BY of UNION, INTERSECT or EXCEPT");
  }
  Expression key = bind_typed_expression(node, scope);
  for (size_t index = 0; index < outputs.size(); ++index) {
    runtime::yield_if_due();
    if (are_expressions_equal(outputs[index].expression, key)) {
      return index;
    }
  }

  outputs.push_back({std::move(key)});
  check_column_count(outputs.size());
  return outputs.size() - 1;
}

void check_group_key(const Expression& key, const Query& query) {
  const auto is_read = [&](const auto& call) {
    runtime::yield_if_due();
    return reads_variables(key, {call.variable, 1});
  };
  if (std::ranges::any_of(query.aggregates, is_read)) {
    throw Error(sql_state::kGroupingError, "aggregate functions are not allowed in GROUP BY");
  }
  if (std::ranges::any_of(query.windows, is_read)) {
    throw Error(sql_state::kWindowingError, "window functions are not allowed in GROUP BY");
  }
}

// A set-returning call in GROUP BY expands rows before the grouping, as a lateral join does.
void join_grouped_row_function(Scope& scope) {
  Query& query = *scope.query;
  const auto is_grouped = [&](const RowFunction& function) {
    return std::ranges::any_of(query.group_keys, [&](const GroupKey& key) {
      return reads_variables(key.expression, function.variables);
    });
  };
  if (std::ranges::count_if(query.row_functions, is_grouped) > 1) {
    throw_unsupported("more than one set-returning function in GROUP BY");
  }
  const auto function = std::ranges::find_if(query.row_functions, is_grouped);
  if (function == query.row_functions.end()) {
    return;
  }
  check_group_key(function->call, query);
  const VariableRange variables = function->variables;
  std::fill_n(scope.state.variable_levels.begin() + variables.first, variables.count, scope.level);
  append_from_item(query.from,
                   {.kind = FromKind::kFunction, .variables = variables, .functions = {*function}},
                   scope);
  query.row_functions.erase(function);
}

Expression bind_group_key(const Node& node, Scope& scope) {
  Query& query = *scope.query;
  // Unlike ORDER BY, GROUP BY prefers an input column to an output name.
  const bool is_input_column =
      node["fields"].size() == 1 &&
      std::ranges::count(scope.list_columns(), node["fields"].at(0).get_string(),
                         &OutputColumn::name) > 0;
  const std::optional<size_t> index =
      is_input_column ? std::nullopt : find_output_reference(node, "GROUP BY", query);
  if (!index) {
    return bind_typed_expression(node, scope);
  }
  Expression& key = query.outputs[*index].expression;
  check_group_key(key, query);
  coerce_unknown_to_text(key, scope);
  scope.charge_expansion(key, 1);
  return key;
}

void bind_group_keys(const Node& list, Scope& scope) {
  const ScopedValue clause(scope.clause, {.name = "GROUP BY", .allows_row_functions = true});
  for (const Node& node : list) {
    if (node.has_type("GroupingSet")) {
      if (node["kind"].get_string() != "GROUPING_SET_EMPTY") {
        throw_unsupported("GROUPING SETS, ROLLUP or CUBE");
      }
    } else if (node["row_format"].get_string() == "COERCE_IMPLICIT_CAST") {  // GROUP BY (a, b)
      bind_group_keys(node["args"], scope);
    } else {
      Expression key = bind_group_key(node, scope);
      const VariableIndex variable = scope.allocate_variable(key.type);
      scope.query->group_keys.push_back({std::move(key), variable});
      check_column_count(scope.query->group_keys.size());
    }
  }
}

void bind_distinct(const Node& list, Scope& scope) {
  Query& query = *scope.query;
  std::set<size_t> keys;
  if (list.at(0)) {
    for (const Node& node : list) {
      keys.insert(bind_output_key(node, "DISTINCT ON", scope));
    }
    std::set<size_t> unsorted_keys = keys;
    for (const OutputSortKey& key : query.order_by) {
      unsorted_keys.erase(key.output_index);
      if (!keys.contains(key.output_index) && !unsorted_keys.empty()) {
        throw Error(sql_state::kInvalidColumnReference,
                    "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
      }
    }
  } else if (list) {
    if (query.outputs.size() > query.visible_count) {
      throw Error(sql_state::kInvalidColumnReference,
                  "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
    }
    for (size_t index = 0; index < query.visible_count; ++index) {
      coerce_unknown_to_text(query.outputs[index].expression, scope);
      keys.insert(index);
    }
  }
  query.distinct_outputs.assign(keys.begin(), keys.end());
}

void check_key_types(const Query& query) {
  for (const OutputSortKey& key : query.order_by) {
    types::check_comparable_type(query.outputs[key.output_index].expression.type.oid);
  }
  for (const size_t index : query.distinct_outputs) {
    types::check_comparable_type(query.outputs[index].expression.type.oid);
  }
  for (const GroupKey& key : query.group_keys) {
    types::check_comparable_type(key.expression.type.oid);
  }
}

// The FROM clause has already marked the locked tables.
void check_locking_clauses(const Node& node, const Scope& scope) {
  const Query& query = *scope.query;
  for (const Node& clause : node["lockingClause"]) {
    if (query.is_grouped || node["distinctClause"] || node["larg"] || node["valuesLists"] ||
        !query.windows.empty() || !query.row_functions.empty()) {
      throw_unsupported(
          "FOR UPDATE with grouping, DISTINCT, VALUES, set operations, or window or set-returning "
          "functions");
    }
    for (const Node& relation : clause["lockedRels"]) {
      const std::string& name = relation["relname"].get_string();
      if (relation["schemaname"]) {
        throw Error(sql_state::kSyntaxError, "FOR UPDATE must specify unqualified relation names");
      }
      const auto match = std::ranges::find(scope.relations, name, &ScopeRelation::name);
      if (match == scope.relations.end()) {
        throw Error(sql_state::kUndefinedTable,
                    "relation \"{}\" in FOR UPDATE clause not found in FROM clause", name);
      }
      if (!match->is_catalog_relation && !match->is_subquery) {
        throw_unsupported("FOR UPDATE of a function, a join or a WITH query");
      }
    }
  }
}

// Equal set-returning calls share their rows. PostgreSQL makes an exception if every such call is a
// whole element of the select list, which shows when they are volatile.
[[gnu::noinline]] void separate_volatile_row_functions(Scope& scope) {
  std::vector<RowFunction>& functions = scope.query->row_functions;
  std::vector<std::pair<Expression*, size_t>> repeated_calls;
  for (size_t index = 0; index < functions.size(); ++index) {
    size_t read_count = 0;
    for (OutputColumn& output : scope.query->outputs) {
      if (!reads_variables(output.expression, functions[index].variables)) {
        continue;
      }
      if (output.expression.kind != ExpressionKind::kVariable ||
          functions[index].variables.count > 1) {
        return;
      }
      if (++read_count > 1 && is_volatile(functions[index].call)) {
        repeated_calls.emplace_back(&output.expression, index);
      }
    }
  }
  for (const auto& [variable, index] : repeated_calls) {
    variable->index = scope.allocate_variable(variable->type);
    functions.push_back({functions[index].call, {variable->index, 1}});
  }
}

// This and the next two functions are not inlined, so that a chain of set operations recurses
// through small stack frames.
[[gnu::noinline]] void bind_values(const Node& rows, Scope& scope) {
  const ScopedValue clause(scope.clause, {"VALUES"});
  Query& query = *scope.query;
  FromItem& item = query.from.emplace();
  item.kind = FromKind::kValues;
  check_values_rows(rows);
  for (const Node& row : rows) {
    item.rows.push_back(bind_expressions(row, scope));
  }
  for (size_t index = 0; index < item.rows[0].size(); ++index) {
    std::vector<Expression*> column;
    for (std::vector<Expression>& row : item.rows) {
      column.push_back(&row[index]);
    }
    query.outputs.push_back(
        {make_common_column(column, "VALUES", scope), fmt::format("column{}", index + 1)});
  }
  item.variables = scope.allocate_columns(query.outputs);
  scope.add_relation({.columns = query.outputs});  // For expressions in ORDER BY.
}

[[gnu::noinline]] void bind_simple_select(const Node& node, Scope& scope) {
  if (node["intoClause"]) {
    throw_unsupported("SELECT INTO");
  }
  Query& query = *scope.query;
  query.from = bind_from_clause(node["fromClause"], scope);
  query.outputs = bind_target_list(node["targetList"], scope);
  separate_volatile_row_functions(scope);
  query.where = bind_clause(node["whereClause"], {"WHERE"}, scope);
  query.having =
      bind_clause(node["havingClause"], {.name = "HAVING", .allows_aggregates = true}, scope);
}

}  // namespace

[[gnu::noinline]] void bind_result_clauses(const Node& node, Scope& scope) {
  Query& query = *scope.query;
  query.visible_count = query.outputs.size();
  for (const Node& sort_by : node["sortClause"]) {
    const SortKey direction = bind_sort_direction(sort_by);
    query.order_by.push_back({bind_output_key(sort_by["node"], "ORDER BY", scope),
                              direction.is_descending, direction.nulls_first});
  }
  check_window_clause(node["windowClause"], scope);
  bind_group_keys(node["groupClause"], scope);
  join_grouped_row_function(scope);
  bind_distinct(node["distinctClause"], scope);
  check_key_types(query);
  if (node["limitOption"].get_string() == "LIMIT_OPTION_WITH_TIES") {
    throw_unsupported("FETCH ... WITH TIES");
  }
  query.offset = bind_row_count(node["limitOffset"], "OFFSET", scope);
  query.limit = bind_row_count(node["limitCount"], "LIMIT", scope);
  query.is_grouped = node["groupClause"] || query.having || !query.aggregates.empty();
  check_locking_clauses(node, scope);
  if (query.is_grouped) {
    apply_grouping(scope);
  }
}

std::shared_ptr<Query> bind_untyped_query(const Node& node, Scope& parent) {
  auto query = std::make_shared<Query>();
  Scope scope = parent.make_child();
  scope.query = query.get();
  scope.select = &node;
  scope.clause = kSelectList;
  query->common_tables = bind_with_clause(node["withClause"], scope);
  if (node["larg"]) {
    bind_set_operation(node, scope);
  } else if (node["valuesLists"]) {
    bind_values(node["valuesLists"], scope);
  } else {
    bind_simple_select(node, scope);
  }
  bind_result_clauses(node, scope);
  return query;
}

std::shared_ptr<Query> bind_query(const Node& node, Scope& parent) {
  std::shared_ptr<Query> query = bind_untyped_query(node, parent);
  for (OutputColumn& output : query->outputs) {
    coerce_unknown_to_text(output.expression, parent);
  }
  return query;
}

std::vector<OutputColumn> bind_target_list(const Node& list, Scope& scope) {
  std::vector<OutputColumn> outputs;
  for (const Node& target : list) {
    std::vector<OutputColumn> columns = bind_columns(target["val"], scope);
    if (target["name"] && !is_star_expansion(target["val"])) {
      columns[0].name = target["name"].get_string();
    }
    std::ranges::move(columns, std::back_inserter(outputs));
    check_column_count(outputs.size());
  }
  return outputs;
}

std::vector<OutputColumn> describe_result_columns(const Query& query) {
  std::vector<OutputColumn> columns;
  for (const OutputColumn& output : std::span(query.outputs).first(query.visible_count)) {
    columns.push_back(
        {make_variable_for(output.expression, 0), output.name, output.table_oid, output.attnum});
  }
  return columns;
}

std::optional<Expression> bind_row_count(const Node& node, std::string_view clause_name,
                                         Scope& scope) {
  std::optional<Expression> count = bind_clause(node, {clause_name}, scope, types::kInt8);
  if (count && find_column_level(*count, scope) == scope.level) {
    throw Error(sql_state::kInvalidColumnReference, "argument of {} must not contain variables",
                clause_name);
  }
  return count;
}

bool has_query_modifiers(const Node& node) {
  return node["withClause"] || node["sortClause"] || node["limitCount"] || node["limitOffset"] ||
         node["lockingClause"];
}

void check_values_rows(const Node& rows) {
  for (const Node& row : rows) {
    check_column_count(row.size());
    if (row.size() != rows.at(0).size()) {
      throw Error(sql_state::kSyntaxError, "VALUES lists must all be the same length");
    }
    if (std::ranges::any_of(row, is_star_expansion)) {
      throw_unsupported("* in VALUES");
    }
  }
}

}  // namespace walshift::sql
