#include "sql/binder/modify_binder.h"

#include <algorithm>

#include "sql/binder/index_binder.h"
#include "sql/binder/partition_binder.h"
#include "sql/binder/query_binder.h"
#include "sql/functions/sequence_functions.h"
#include "sql/parser/parser.h"
#include "sql/parser/statement_name.h"
#include "types/input_memory.h"

namespace walshift::sql {
namespace {

using catalog::Column;
using catalog::Table;

const Column& get_inserted_column(const Table& table, const Node& target) {
  if (target["indirection"]) {
    throw_unsupported("INSERT into an array element or a field");
  }
  return require_column(table, target["name"].get_string());
}

Expression bind_stored_default(const Column& column, Scope& scope) {
  // The statement has not named the sequences of a default.
  const ScopedValue names(scope.state.named_sequence_oids, {});
  const ScopedValue is_stored(scope.state.is_stored_expression, true);
  return column.default_expression.empty()
             ? make_constant(column.type)
             : bind_column_default(*parse_expression(column.default_expression), column,
                                   scope.state);
}

Expression bind_column_value(const Node& node, const Column& column, Scope& scope) {
  return bind_with_position(node, [&] {
    Expression value = bind_expression(node, scope);
    coerce_to_column(value, column, scope);
    return value;
  });
}

void check_not_generated_always(const Column& column) {
  if (column.identity == catalog::Identity::kAlways || column.is_generated()) {
    throw Error(sql_state::kGeneratedAlways, "cannot store a non-DEFAULT value in column \"{}\"",
                column.name)
        .with_detail(fmt::format("Column \"{}\" is {}.", column.name,
                                 column.is_generated()
                                     ? "a generated column"
                                     : "an identity column defined as GENERATED ALWAYS"));
  }
}

// Leaves the old row as the only relation of `scope`.
ModifyTarget bind_target(const Node& node, Scope& scope) {
  ModifyTarget target{.common_tables = bind_with_clause(node["withClause"], scope)};
  const Node& relation = node["relation"];
  const FromItem source =
      bind_with_position(relation, [&] { return bind_catalog_relation(relation, scope); });
  // For a table whose rows are hidden, bind_target_condition selects none.
  const FromItem& item = source.kind == FromKind::kBarrier ? source.children[0] : source;
  if (scope.relations.back().is_view) {
    throw_unsupported(fmt::format("modification of view \"{}\"", relation["relname"].get_string()));
  }
  if (item.table == nullptr) {
    throw_unsupported(
        fmt::format("modification of system relation \"{}\"", relation["relname"].get_string()));
  }
  target.table = item.table;
  target.indexes = item.indexes;
  target.old_row = target.new_row = item.variables;
  bind_target_partitions(target, item, scope.state.environment.catalog);
  return target;
}

std::optional<FromItem> bind_joined_relations(const Node& list, Scope& scope) {
  scope.relations[0].is_referenceable = false;
  std::optional<FromItem> from = bind_from_clause(list, scope);
  scope.relations[0].is_referenceable = true;
  return from;
}

std::optional<Expression> bind_target_condition(const Node& node, const ModifyTarget& target,
                                                Scope& scope) {
  std::optional<Expression> condition = bind_clause(node["whereClause"], {"WHERE"}, scope);
  const bool is_hidden =
      std::ranges::any_of(scope.state.secured_references, [&](const SecuredReference& reference) {
        return reference.table_oid == target.table->oid && reference.view_oid == kInvalidOid &&
               reference.is_hidden;
      });
  return is_hidden ? make_boolean(false) : std::move(condition);
}

// Allocates the new row, binds the generated columns and checks on it, and makes the target's name
// refer to it. `assignments` is null for an INSERT.
void bind_new_row(ModifyTarget& target, const std::vector<Assignment>* assignments, Scope& scope) {
  const Table& table = *target.table;
  allocate_relation_row(table, target.new_row, scope.relations[0], scope);
  const ScopedValue names(scope.state.named_sequence_oids, {});
  const ScopedValue independence(scope.state.is_session_independent, true);
  Scope row_scope(scope.state);
  row_scope.add_relation({.name = table.name, .columns = scope.relations[0].columns});
  const ScopedValue is_stored(scope.state.is_stored_expression, true);
  const auto is_assigned = [&](size_t number) {
    return assignments == nullptr || target.has_triggers() ||  // A trigger can set any column.
           std::ranges::count(*assignments, number - 1, &Assignment::column_index) > 0;
  };
  for (const Column& column : table.columns) {
    if (column.is_generated() && (is_assigned(column.number) ||
                                  std::ranges::any_of(column.generation_columns, is_assigned))) {
      target.generated_values.push_back(
          {static_cast<size_t>(column.number - 1),
           *bind_clause(*parse_expression(column.generation_expression),
                        {"column generation expressions"}, row_scope, column.type)});
    }
  }
  for (const catalog::CheckConstraint& check : table.checks) {
    const ScopedValue rules(scope.state.uses_unicode_rules,
                            scope.state.uses_unicode_rules || check.replaced_oid != kInvalidOid);
    target.checks.push_back(
        {check.name, *bind_clause(*parse_expression(check.expression), {"CHECK"}, row_scope)});
  }
}

void bind_returning(const Node& node, ModifyTarget& target, Scope& scope) {
  const ScopedValue clause(scope.clause, {"RETURNING"});
  target.returning = bind_target_list(node["returningList"], scope);
  for (OutputColumn& output : target.returning) {
    coerce_unknown_to_text(output.expression, scope);
  }
}

// Returns the value of a SET entry, which is one field of a row in SET (a, b) = (x, y).
const Node& get_assigned_value(const Node& target) {
  const Node& value = target["val"];
  if (!value.has_type("MultiAssignRef")) {
    return value;
  }
  const Node& fields = value["source"]["args"];
  if (!value["source"].has_type("RowExpr") || std::ranges::any_of(fields, is_star_expansion)) {
    throw_unsupported("a multiple-column SET whose source is not a list of values");
  }
  if (std::cmp_not_equal(fields.size(), value["ncolumns"].get_integer())) {
    throw Error(sql_state::kSyntaxError, "number of columns does not match number of values");
  }
  return fields.at(value["colno"].get_integer() - 1);
}

// Returns the new array for SET column[index] = value.
Expression bind_element_assignment(const Node& target, Column column, Scope& scope) {
  const Node& indices = target["indirection"].at(0);
  const Node& value = get_assigned_value(target);
  if (!types::is_array_type(column.type.oid) || target["indirection"].size() > 1 ||
      !indices.has_type("A_Indices") || indices["is_slice"].get_boolean() ||
      value.has_type("SetToDefault")) {
    throw_unsupported("assignment to part of a column, other than of a value to an array element,");
  }
  Expression array = find_column_by_name(scope.relations[0].columns, column.name)->expression;
  Expression index = *bind_clause(indices["uidx"], {"array subscript"}, scope, types::kInt4);
  column.type.oid = types::get_element_type(column.type.oid);
  std::vector<Expression> arguments =
      make_list(std::move(array), std::move(index), bind_column_value(value, column, scope));
  const ResolvedFunction resolved = scope.state.environment.functions.resolve_function(
      "array_set_element", list_types(arguments));
  return make_call(resolved, std::move(arguments), scope);
}

std::vector<Assignment> bind_assignments(const Node& list, const Table& table, Scope& scope) {
  const ScopedValue clause(scope.clause, {"UPDATE"});
  std::vector<Assignment> assignments;
  std::vector<bool> has_element_assignment(table.columns.size());
  for (const Node& target : list) {
    const Column& column = require_column(table, target["name"].get_string());
    const size_t column_index = column.number - 1;
    if (target["indirection"] && has_element_assignment[column_index]) {
      throw_unsupported("assignment to several elements of one array");
    }
    if (std::ranges::count(assignments, column_index, &Assignment::column_index) > 0) {
      throw Error(sql_state::kSyntaxError, "multiple assignments to same column \"{}\"",
                  column.name);
    }
    const Node& value = get_assigned_value(target);
    if (target["indirection"]) {
      check_not_generated_always(column);
      has_element_assignment[column_index] = true;
      assignments.push_back({column_index, bind_element_assignment(target, column, scope)});
    } else if (value.has_type("SetToDefault")) {
      assignments.push_back({column_index, bind_stored_default(column, scope)});
    } else {
      check_not_generated_always(column);
      assignments.push_back({column_index, bind_column_value(value, column, scope)});
    }
  }
  std::ranges::sort(assignments, {}, &Assignment::column_index);
  return assignments;
}

// Returns the column that receives each of the `value_count` values of an inserted row.
std::vector<const Column*> list_insert_columns(const Node& node, const Table& table,
                                               size_t value_count) {
  std::vector<const Column*> columns;
  for (const Node& target : node["cols"]) {
    const Column* column = &get_inserted_column(table, target);
    if (std::ranges::count(columns, column) > 0) {
      throw Error(sql_state::kDuplicateColumn, "column \"{}\" specified more than once",
                  column->name);
    }
    columns.push_back(column);
  }
  for (const Column& column : table.columns) {
    if (!node["cols"] && !column.is_dropped && columns.size() < value_count) {
      columns.push_back(&column);
    }
  }
  if (columns.size() != value_count) {
    throw Error(sql_state::kSyntaxError, "INSERT has more {}",
                columns.size() < value_count ? "expressions than target columns"
                                             : "target columns than expressions");
  }
  return columns;
}

// Completes the rows of an INSERT with the defaults, which it binds once each.
class InsertRowBuilder {
 public:
  InsertRowBuilder(const Node& node, const Table& table, Scope& scope)
      : overriding_(node["override"].get_string()),
        table_(table),
        scope_(scope),
        values_(table.columns.size()),
        defaults_(table.columns.size()) {}

  void set_value(const Column& column, Expression value) {
    if (overriding_ == "OVERRIDING_NOT_SET" || column.is_generated()) {
      check_not_generated_always(column);
    }
    if (overriding_ != "OVERRIDING_USER_VALUE" || column.identity == catalog::Identity::kNone) {
      values_[column.number - 1] = std::move(value);
    }
  }

  std::vector<Expression> finish_row() {
    std::vector<Expression> row;
    row.reserve(values_.size());
    for (size_t index = 0; index < values_.size(); ++index) {
      if (values_[index]) {
        row.push_back(*std::exchange(values_[index], std::nullopt));
        continue;
      }
      if (!defaults_[index]) {
        defaults_[index] = bind_stored_default(table_.columns[index], scope_);
      }
      for (const Expression& argument : defaults_[index]->arguments) {
        visit_nodes(argument, [&](const Expression&) { scope_.charge_growth(sizeof(Expression)); });
      }
      row.push_back(*defaults_[index]);
    }
    return row;
  }

 private:
  std::string_view overriding_;
  const Table& table_;
  Scope& scope_;
  std::vector<std::optional<Expression>> values_;
  std::vector<std::optional<Expression>> defaults_;
};

bool is_plain_values_list(const Node& select) {
  return select["valuesLists"] && !has_query_modifiers(select);
}

// For a single row such as VALUES (DEFAULT, new.*).
std::vector<Expression> bind_expanded_row(const Node& node, const Table& table,
                                          InsertRowBuilder& builder, Scope& scope) {
  std::vector<std::optional<Expression>> values;
  for (const Node& element : node["selectStmt"]["valuesLists"].at(0)) {
    if (element.has_type("SetToDefault")) {
      values.emplace_back();
      continue;
    }
    for (OutputColumn& column : bind_columns(element, scope)) {
      values.emplace_back(std::move(column.expression));
    }
    check_column_count(values.size());
  }
  const std::vector<const Column*> columns = list_insert_columns(node, table, values.size());
  for (size_t index = 0; index < columns.size(); ++index) {
    if (std::optional<Expression>& value = values[index]) {
      coerce_to_column(*value, *columns[index], scope);
      builder.set_value(*columns[index], *std::move(value));
    }
  }
  return builder.finish_row();
}

void bind_insert_rows(const Node& node, Insert& insert, Scope& scope) {
  const ScopedValue visibility(scope.first_visible_relation, scope.relations.size());
  const ScopedValue clause(scope.clause, {"VALUES"});
  const Table& table = *insert.target.table;
  const Node& select = node["selectStmt"];
  InsertRowBuilder builder(node, table, scope);
  if (const Node& rows = select["valuesLists"];
      is_plain_values_list(select) && rows.size() == 1 &&
      std::ranges::any_of(rows.at(0), is_star_expansion)) {
    insert.rows.push_back(bind_expanded_row(node, table, builder, scope));
    return;
  }
  if (is_plain_values_list(select)) {
    const Node& rows = select["valuesLists"];
    check_values_rows(rows);
    // The text's own reservation does not cover the columns that it omits.
    const MemoryReservation reservation = types::reserve_input_memory(
        rows.size() * table.columns.size() * sizeof(Expression), "the rows of VALUES");
    const std::vector<const Column*> columns = list_insert_columns(node, table, rows.at(0).size());
    for (const Node& row : rows) {
      for (size_t index = 0; index < columns.size(); ++index) {
        if (!row.at(index).has_type("SetToDefault")) {
          builder.set_value(*columns[index],
                            bind_column_value(row.at(index), *columns[index], scope));
        }
      }
      insert.rows.push_back(builder.finish_row());
    }
    return;
  }
  if (select) {
    const std::shared_ptr<Query> source = bind_untyped_query(select, scope);
    const std::vector<const Column*> columns =
        list_insert_columns(node, table, source->visible_count);
    for (size_t index = 0; index < columns.size(); ++index) {
      if (Expression& output = source->outputs[index].expression;
          output.type.oid == types::kUnknown) {
        coerce_to_column(output, *columns[index], scope);
      }
    }
    std::vector<OutputColumn> values = describe_result_columns(*source);
    insert.source = source;
    insert.source_row = scope.allocate_columns(values);
    for (size_t index = 0; index < columns.size(); ++index) {
      coerce_to_column(values[index].expression, *columns[index], scope);
      builder.set_value(*columns[index], std::move(values[index].expression));
    }
  }
  insert.rows.push_back(builder.finish_row());
}

OnConflict bind_on_conflict(const Node& node, const Table& table, Scope& scope) {
  OnConflict result{infer_arbiter_indexes(node["infer"], table, scope),
                    static_cast<bool>(node["infer"])};
  if (node["action"].get_string() == "ONCONFLICT_NOTHING") {
    return result;
  }
  if (!node["infer"]) {
    throw Error(sql_state::kSyntaxError,
                "ON CONFLICT DO UPDATE requires inference specification or constraint name");
  }
  if (table.find_index(result.arbiter_index_oids[0])->is_exclusion) {
    throw Error(sql_state::kWrongObjectType,
                "ON CONFLICT DO UPDATE not supported with exclusion constraints");
  }
  const ScopedValue hidden_names(scope.first_conflicting_relation, scope.relations.size());
  scope.add_relation(
      {.name = "excluded", .columns = allocate_table_row(table, result.excluded_row, scope)});
  result.assignments = bind_assignments(node["targetList"], table, scope);
  result.where = bind_clause(node["whereClause"], {"WHERE"}, scope);
  scope.relations.pop_back();
  return result;
}

bool has_xmax_reference(const Node& node) {
  return node.has_type("ColumnRef") ? node["fields"].get_strings().back() == "xmax"
                                    : std::ranges::any_of(node, has_xmax_reference);
}

// Applications tell an inserted row from an updated one by xmax = 0.
void add_xmax_column(Insert& insert, Scope& scope) {
  Expression xmax = make_constant(types::kXid, types::Value::from_integer(0));
  if (insert.on_conflict && !insert.on_conflict->assignments.empty()) {
    xmax = allocate_variable_for(xmax, scope);
    insert.on_conflict->xmax_variable = xmax.index;
  }
  scope.relations[0].system_columns.push_back({std::move(xmax), "xmax"});
}

Insert bind_insert(const Node& node, Scope& scope) {
  Insert insert{bind_target(node, scope)};
  bind_insert_rows(node, insert, scope);
  if (node["onConflictClause"]) {
    insert.on_conflict = bind_on_conflict(node["onConflictClause"], *insert.target.table, scope);
  }
  bind_new_row(insert.target, nullptr, scope);
  if (has_xmax_reference(node["returningList"])) {
    add_xmax_column(insert, scope);
  }
  bind_returning(node, insert.target, scope);
  return insert;
}

Update bind_update(const Node& node, Scope& scope) {
  Update update{bind_target(node, scope), bind_joined_relations(node["fromClause"], scope)};
  update.where = bind_target_condition(node, update.target, scope);
  update.assignments = bind_assignments(node["targetList"], *update.target.table, scope);
  bind_new_row(update.target, &update.assignments, scope);
  bind_returning(node, update.target, scope);
  return update;
}

Delete bind_delete(const Node& node, Scope& scope) {
  Delete deletion{bind_target(node, scope), bind_joined_relations(node["usingClause"], scope)};
  deletion.where = bind_target_condition(node, deletion.target, scope);
  bind_returning(node, deletion.target, scope);
  return deletion;
}

}  // namespace

StatementBody bind_modification(const Node& node, Scope& scope) {
  if (node.has_type("InsertStmt")) {
    return bind_insert(node, scope);
  }
  if (node.has_type("UpdateStmt")) {
    return bind_update(node, scope);
  }
  if (node.has_type("DeleteStmt")) {
    return bind_delete(node, scope);
  }
  throw_unsupported(get_statement_name(node));
}

Expression bind_column_default(const Node& node, const Column& column, BindState& state) {
  Scope scope(state);
  scope.clause = {
      .name = "DEFAULT expressions", .allows_subqueries = false, .allows_columns = false};
  Expression value = bind_column_value(node, column, scope);
  if (column.identity != catalog::Identity::kNone) {
    (value.kind == ExpressionKind::kCast ? value.arguments[0] : value).function =
        &get_identity_function();
  }
  return value;
}

}  // namespace walshift::sql
