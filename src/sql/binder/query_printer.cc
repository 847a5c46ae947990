#include <algorithm>

#include "sql/binder/deparse.h"
#include "sql/binder/printer.h"
#include "sql/binder/query_binder.h"
#include "sql/binder/view_binder.h"
#include "types/identifier.h"

namespace walshift::sql {
namespace {

using types::quote_identifier;

// The expressions of a query are indented by this much, and its keywords by less.
constexpr int kQueryIndentation = 8;
constexpr int kListItemOffset = -4;

// The bits of WindowDef.frameOptions.
constexpr int kExplicitFrame = 0x1;
constexpr int kRowsFrame = 0x4;
constexpr int kFrameWithEnd = 0x10;
// For the start of the frame. The next higher bit is for its end.
constexpr std::pair<int, std::string_view> kFrameBounds[] = {{0x20, "UNBOUNDED PRECEDING"},
                                                             {0x80, "UNBOUNDED FOLLOWING"},
                                                             {0x200, "CURRENT ROW"},
                                                             {0x800, " PRECEDING"},
                                                             {0x2000, " FOLLOWING"}};

std::string format_name_list(std::vector<std::string> names) {
  for (std::string& name : names) {
    name = quote_identifier(name);
  }
  return names.empty() ? "" : '(' + join_texts(names) + ')';
}

std::vector<std::string> list_column_names(std::span<const OutputColumn> columns) {
  std::vector<std::string> names;
  std::ranges::transform(columns, std::back_inserter(names), &OutputColumn::name);
  return names;
}

// Returns the index of the result column that a sort or group key names, or that of none.
size_t find_output_index(const Node& key, const std::vector<std::string>& names) {
  if (key["ival"]) {
    return key["ival"]["ival"].get_integer() - 1;
  }
  return key["fields"].size() == 1
             ? std::ranges::find(names, key["fields"].at(0).get_string()) - names.begin()
             : names.size();
}

std::string format_set_operator(const Node& operation) {
  return operation["op"].get_string().substr(std::string_view("SETOP_").size()) +
         (operation["all"] ? " ALL " : " ");
}

// Returns the `names` that a view has for the remaining columns of `table`, if one of `joins` could
// match other columns by their current names, or if the first `alias_count` names no longer fit the
// table. Otherwise returns nothing.
std::vector<std::string> list_former_names(const catalog::Table& table,
                                           const catalog::ViewSource& source,
                                           std::span<const std::string> names, size_t alias_count,
                                           std::span<const Node* const> joins) {
  const auto is_join_key = [&](const std::string& name) {
    return std::ranges::any_of(joins, [&](const Node* join) {
      return (*join)["isNatural"] ||
             std::ranges::count((*join)["usingClause"].get_strings(), name) > 0;
    });
  };
  std::vector<std::string> former_names;
  bool is_needed = false;
  for (size_t i = 0; i < names.size(); ++i) {
    if (const catalog::Column& column = table.get_column(source.columns[i]); !column.is_dropped) {
      former_names.push_back(names[i]);
      is_needed |= column.name != names[i] && (is_join_key(names[i]) || is_join_key(column.name));
    }
  }
  is_needed |= alias_count > 0 && former_names.size() < names.size();
  for (const catalog::Column& column : table.columns) {
    is_needed |=
        !column.is_dropped && std::ranges::count(names.first(alias_count), column.name) > 0 &&
        std::ranges::count(std::span(source.columns).first(alias_count), column.number) == 0;
  }
  // A column that was added later must not have one of those names.
  for (const catalog::Column& column : table.columns) {
    if (is_needed && !column.is_dropped && std::ranges::count(source.columns, column.number) == 0) {
      std::string name = column.name;
      for (int number = 1; std::ranges::count(former_names, name) > 0; ++number) {
        name = fmt::format("{}_{}", column.name, number);
      }
      former_names.push_back(std::move(name));
    }
  }
  return is_needed ? former_names : std::vector<std::string>();
}

}  // namespace

std::string Printer::print_query(const Node& node, ResultColumns columns) {
  // Each level binds the levels below it again, which must not count toward the statement's limit.
  scope_->state.join_count = 0;
  const std::vector<OutputColumn> outputs = describe_result_columns(*bind_query(node, *scope_));
  scope_->state.join_count = 0;
  Query query{.outputs = outputs};
  Scope scope = scope_->make_child();
  scope.query = &query;
  const ScopedValue current_scope(scope_, &scope);
  const ScopedValue relation_names(relation_names_, relation_names_);
  const ScopedValue qualifies_columns(qualifies_columns_, true);
  const ScopedValue enclosing_joins(enclosing_joins_, {});
  for (const auto& table : bind_with_clause(node["withClause"], scope)) {
    common_table_names_.push_back(table->name);
  }
  std::string text;
  if (node["larg"]) {
    std::vector<types::Type> result_types;
    for (const OutputColumn& output : outputs) {
      result_types.push_back(output.expression.type);
    }
    columns.literal_types = result_types;
    text += print_set_operation(node, columns);
    if (node["sortClause"]) {
      text +=
          break_line(2) + "ORDER BY " + print_sort_keys(node["sortClause"], [&](const Node& key) {
            return std::to_string(find_output_index(key, list_column_names(outputs)) + 1);
          });
    }
  } else if (node["valuesLists"] && node["sortClause"]) {
    throw_unsupported("VALUES with ORDER BY");
  } else {
    const ScopedValue indentation(indentation_, indentation_ + kQueryIndentation);
    text += node["valuesLists"] ? print_values(node["valuesLists"]) : print_select(node, columns);
  }
  if (const Node& offset = node["limitOffset"]) {
    text += break_line(1) + "OFFSET " + print_typed(offset, types::kInt8).text;
  }
  if (const Node& limit = node["limitCount"]) {
    text += break_line(1) + "LIMIT " +
            (limit["isnull"] ? "ALL" : print_typed(limit, types::kInt8).text);
  }
  // Printed last, because the query's own relations have priority in keeping their names.
  scope.relations.clear();
  return print_with_clause(node["withClause"]) + text;
}

std::string Printer::print_with_clause(const Node& node) {
  if (!node) {
    return "";
  }
  const std::string end = break_line();
  const ScopedValue indentation(indentation_, indentation_ + kQueryIndentation);
  const std::vector<ScopeCommonTable> tables = scope_->common_tables;
  std::vector<std::string> texts;
  for (const Node& table : node["ctes"]) {
    // Without RECURSIVE, a query sees only the earlier ones.
    const ScopedValue visible_tables(
        scope_->common_tables,
        {tables.begin(), node["recursive"] ? tables.end() : tables.begin() + std::ssize(texts)});
    const std::string& policy = table["ctematerialized"].get_string();
    texts.push_back(fmt::format("{0}{1} AS {2}({3}{4}{3})",
                                quote_identifier(table["ctename"].get_string()),
                                format_name_list(table["aliascolnames"].get_strings()),
                                policy == "CTEMaterializeAlways"  ? "MATERIALIZED "
                                : policy == "CTEMaterializeNever" ? "NOT MATERIALIZED "
                                                                  : "",
                                break_line(), print_query(table["ctequery"], {})));
  }
  return (node["recursive"] ? " WITH RECURSIVE " : " WITH ") + join_texts(texts) + end;
}

std::string Printer::print_set_operation(const Node& node, ResultColumns columns) {
  std::vector<const Node*> operations;
  for (const Node& operation : node["leadingOperations"]) {
    operations.push_back(&operation);
  }
  operations.push_back(&node);
  // Each change of the operator encloses all that precedes it.
  const auto changes_operator = [&](size_t index) {
    return index > 0 &&
           format_set_operator(*operations[index]) != format_set_operator(*operations[index - 1]);
  };
  std::string text;
  for (size_t index = 0; index < operations.size(); ++index) {
    if (changes_operator(index)) {
      indentation_ += kQueryIndentation;
      text += '(' + break_line();
    }
  }
  text += print_set_operand(node["larg"], columns);
  columns.are_names_visible = false;
  for (size_t index = 0; index < operations.size(); ++index) {
    indentation_ -= changes_operator(index) ? kQueryIndentation : 0;
    text += break_line() + (changes_operator(index) ? ") " : "") +
            format_set_operator(*operations[index]);
    if (const Node& right = (*operations[index])["rarg"];
        right["larg"] && !has_query_modifiers(right)) {
      const std::string end = break_line() + ')';
      const ScopedValue indentation(indentation_, indentation_ + kQueryIndentation);
      text += '(' + break_line() + print_set_operation(right, columns) + end;
    } else {
      text += break_line() + print_set_operand(right, columns);
    }
  }
  return text;
}

std::string Printer::print_set_operand(const Node& node, ResultColumns columns) {
  const std::string text = print_query(node, columns);
  return has_query_modifiers(node) || node["larg"] ? '(' + text + ')' : text;
}

std::string Printer::print_values(const Node& rows) {
  std::vector<std::vector<std::string>> cells(rows.size());
  for (size_t column = 0; column < rows.at(0).size(); ++column) {
    Fragments values;
    for (const Node& row : rows) {
      values.push_back(print_node(row.at(column)));
    }
    Fragments converted_values = values;
    const types::Type type = coerce_to_common_type(converted_values);
    for (size_t row = 0; row < rows.size(); ++row) {
      cells[row].push_back(type_literal(values[row], type).text);
    }
  }
  std::vector<std::string> texts;
  for (const std::vector<std::string>& row : cells) {
    texts.push_back('(' + join_texts(row, ",") + ')');
  }
  return " VALUES " + join_texts(texts);
}

std::string Printer::print_select(const Node& node, ResultColumns columns) {
  // The items enter the scope again one by one, so that each sees what it did when it was bound.
  bind_from_clause(node["fromClause"], *scope_);
  const std::vector<ScopeRelation> relations = std::exchange(scope_->relations, {});
  qualifies_columns_ = scope_->parent->parent != nullptr || relations.size() != 1;
  std::vector<std::string> items;
  for (const Node& item : node["fromClause"]) {
    items.push_back(print_from_item(item, relations));
  }

  Fragments outputs;
  std::vector<std::string> names;
  std::vector<std::string> aliases;
  std::string targets;
  const auto add_output = [&](const Fragment& output, const std::string& own_name) {
    const std::string name =
        quote_identifier(columns.names.empty() ? own_name : columns.names[outputs.size()]);
    const bool is_implied = output.form == Form::kColumn
                                ? output.text == name || output.text.ends_with('.' + name)
                                : !columns.are_names_visible && name == "\"?column?\"";
    const bool starts_line = finish_text(output.text.substr(0, 1)) == "\n";
    targets += outputs.empty() ? " " : starts_line ? "," : ',' + break_line(kListItemOffset);
    targets += is_implied ? output.text : output.text + " AS " + name;
    outputs.push_back(output);
    names.push_back(own_name);
    aliases.push_back(is_implied ? "" : name);
  };
  for (const Node& target : node["targetList"]) {
    if (target["val"].has_type("ColumnRef") && is_star_expansion(target["val"])) {
      for (const OutputColumn& column : bind_columns(target["val"], *scope_)) {
        add_output(make_column(column), column.name);
      }
    } else {
      add_output(print_typed(target["val"], columns.literal_types.empty()
                                                ? types::kText
                                                : columns.literal_types[outputs.size()]),
                 scope_->query->outputs[outputs.size()].name);
    }
  }

  const auto print_key = [&](const Node& key, bool prefers_input = false) {
    const size_t index = find_output_index(key, names);
    const bool is_output =
        index < names.size() &&
        !(prefers_input && key["fields"] &&
          std::ranges::count(scope_->list_columns(), names[index], &OutputColumn::name) > 0);
    const std::string text = format_key(is_output ? outputs[index] : print_typed(key));
    const bool is_hidden_by_alias =
        !prefers_input && !qualifies_columns_ && std::ranges::count(aliases, text) > 0;
    return is_hidden_by_alias ? quote_identifier(relation_names_[0]) + '.' + text : text;
  };
  const auto print_keys = [&](const Node& keys, bool prefers_input) {
    std::vector<std::string> texts;
    for (const Node& key : keys) {
      if (key.has_type("RowExpr")) {
        throw_unsupported("a row as a key");
      }
      texts.push_back(print_key(key, prefers_input));
    }
    return join_texts(texts);
  };

  std::string text = node["distinctClause"] ? " SELECT DISTINCT" : " SELECT";
  if (node["distinctClause"].at(0)) {
    text += " ON (" + print_keys(node["distinctClause"], false) + ')';
  }
  text += targets;
  const auto add_clause = [&](std::string_view keyword, const std::string& body) {
    text +=
        body.empty() ? "" : fmt::format("{}{} {}", break_line(-kQueryIndentation), keyword, body);
  };
  const auto print_condition = [&](const Node& condition) {
    return condition ? print_typed(condition, types::kBool).text : "";
  };
  std::vector<std::string> windows;
  for (const Node& window : node["windowClause"]) {
    windows.push_back(quote_identifier(window["name"].get_string()) + " AS " +
                      print_window(window));
  }
  add_clause("   FROM", join_texts(items, ',' + break_line(kListItemOffset)));
  add_clause("  WHERE", print_condition(node["whereClause"]));
  add_clause("  GROUP BY", print_keys(node["groupClause"], true));
  add_clause(" HAVING", print_condition(node["havingClause"]));
  add_clause("  WINDOW", join_texts(windows));
  add_clause("  ORDER BY", print_sort_keys(node["sortClause"], print_key));
  return text;
}

std::string Printer::print_from_item(const Node& node, std::span<const ScopeRelation> relations) {
  scope_->check_stack_depth();
  if (node.has_type("JoinExpr")) {
    return print_join(node, relations);
  }
  ScopeRelation relation = relations[scope_->relations.size()];
  relation.exposes_columns = true;
  std::vector<std::string> column_names = list_column_names(relation.columns);
  const Node& column_aliases = node["alias"]["colnames"];
  const catalog::Catalog& catalog = options_.environment.catalog;
  const catalog::ViewSource* source =
      relation.is_catalog_relation ? find_view_source(node, scope_->state) : nullptr;
  const catalog::Table* table = source ? catalog.find_table(source->relation_oid) : nullptr;
  const std::string own_name = table ? table->name : node["relname"].get_string();
  const std::string base_name = table && !node["alias"] ? own_name : relation.name;
  std::string name = base_name;
  for (int number = 1; std::ranges::count(relation_names_, name) > 0; ++number) {
    name = fmt::format("{}_{}", base_name, number);
  }
  relation_names_.push_back(name);

  std::string text = node["lateral"] ? "LATERAL " : "";
  std::vector<std::string> former_names;
  if (table != nullptr) {
    // A WITH query can have the same name.
    const bool is_hidden = std::ranges::count(common_table_names_, table->name) > 0;
    text = node["inh"] ? "" : "ONLY ";
    text += catalog.format_table_name(
        *table, is_hidden ? std::span<const std::string>() : options_.environment.search_path);
    former_names =
        list_former_names(*table, *source, column_names, column_aliases.size(), enclosing_joins_);
    for (size_t i = column_aliases.size(); i < column_names.size() && former_names.empty(); ++i) {
      column_names[i] = table->get_column(source->columns[i]).name;
    }
  } else if (node.has_type("RangeVar")) {
    text = (source && source->schema_name != "pg_catalog" ? source->schema_name + '.' : "") +
           quote_identifier(own_name);
  } else if (node.has_type("RangeSubselect")) {
    const ScopedValue visibility(scope_->first_visible_relation,
                                 node["lateral"] ? size_t{0} : scope_->relations.size());
    text += '(' + print_query(node["subquery"], {}) + ')';
  } else {
    std::vector<std::string> calls;
    for (const Node& entry : node["functions"]) {
      calls.push_back(print_typed(entry.at(0)).text);
    }
    text = fmt::format(fmt::runtime(calls.size() == 1 ? "{}{}{}" : "{}ROWS FROM({}){}"),
                       node["lateral"] || has_column_reference(node["functions"]) ? "LATERAL " : "",
                       join_texts(calls), node["ordinality"] ? " WITH ORDINALITY" : "");
  }
  const bool lists_columns = column_aliases || node.has_type("RangeFunction");
  if (!former_names.empty()) {
    text += ' ' + quote_identifier(name) + format_name_list(former_names);
  } else if (node["alias"] || name != own_name) {
    text += ' ' + quote_identifier(name) + (lists_columns ? format_name_list(column_names) : "");
  }
  for (size_t i = 0; i < column_names.size(); ++i) {
    if (const Expression& value = relation.columns[i].expression;
        value.kind == ExpressionKind::kVariable) {
      labels_.try_emplace(value.index, ColumnLabel{name, column_names[i]});
    }
  }
  scope_->relations.push_back(std::move(relation));
  return text;
}

std::string Printer::print_join(const Node& node, std::span<const ScopeRelation> relations) {
  if (node["alias"] || node["join_using_alias"]) {
    throw_unsupported("the alias of a join");
  }
  const size_t left_index = scope_->relations.size();
  enclosing_joins_.push_back(&node);
  const std::string left = print_from_item(node["larg"], relations);
  std::string right = print_from_item(node["rarg"], relations);
  enclosing_joins_.pop_back();
  if (options_.is_pretty && node["rarg"].has_type("JoinExpr")) {
    right = '(' + right + ')';
  }
  std::string condition;
  if (node["quals"]) {
    const ScopedValue visibility(scope_->first_visible_relation, left_index);
    condition = " ON " + enclose_unless_pretty(print_typed(node["quals"], types::kBool).text);
  } else if (node["usingClause"] || node["isNatural"]) {
    const std::vector<OutputColumn> columns = scope_->list_columns(left_index);
    ScopeRelation merged = relations[scope_->relations.size()];
    const std::vector<std::string> names =
        list_column_names(std::span(merged.columns).first(columns.size() - merged.columns.size()));
    const auto is_renamed = [&](const OutputColumn& column) {
      return std::ranges::count(names, column.name) > 0 &&
             !('.' + make_column(column).text).ends_with('.' + quote_identifier(column.name));
    };
    if (names.empty() || std::ranges::any_of(columns, is_renamed)) {
      throw_unsupported("a join without common column names");
    }
    condition = " USING " + format_name_list(names);
    for (ScopeRelation& operand : std::span(scope_->relations).subspan(left_index)) {
      operand.exposes_columns = false;
    }
    scope_->relations.emplace_back(std::move(merged)).exposes_columns = true;
  }
  std::string kind = node["jointype"].get_string().substr(std::string_view("JOIN_").size()) + ' ';
  if (kind == "INNER ") {
    kind = condition.empty() ? "CROSS " : "";
  }
  return enclose_unless_pretty(
      fmt::format("{}{} {}JOIN {}{}", left, break_line(kListItemOffset), kind, right, condition));
}

Fragment Printer::print_subquery(const Node& node) {
  const std::string& kind = node["subLinkType"].get_string();
  const std::string query = print_query(node["subselect"], {.are_names_visible = false});
  if (kind == "EXISTS_SUBLINK") {
    return {"(EXISTS (" + query + "))", types::kBool, Form::kOperator};
  }
  scope_->state.join_count = 0;
  const types::Type type = bind_query(node["subselect"], *scope_)->outputs[0].expression.type;
  if (kind == "EXPR_SUBLINK") {
    return {'(' + query + ')', type, Form::kOperator};
  }
  if (kind == "ARRAY_SUBLINK") {
    return {"ARRAY(" + query + ')', types::get_array_type(type.oid), Form::kOperator};
  }
  if (node["testexpr"].has_type("RowExpr")) {
    throw_unsupported("a row comparison");
  }
  const std::string name = node["operName"] ? node["operName"].get_strings().back() : "=";
  Fragments operands{print_node(node["testexpr"]), {.type = type}};
  coerce_operands(name, operands);
  const Fragment& operand = operands[0];
  return {fmt::format("({} {} ({}))",
                      operand.type.oid == types::kBool ? enclose_operand(operand, Form::kOpen)
                                                       : operand.text,
                      kind == "ALL_SUBLINK" ? name + " ALL"
                      : name == "="         ? "IN"
                                            : name + " ANY",
                      query),
          types::kBool, Form::kOperator};
}

std::string Printer::print_window(const Node& definition) {
  std::vector<std::string> parts;
  if (definition["refname"]) {
    parts.push_back(quote_identifier(definition["refname"].get_string()));
  }
  std::vector<std::string> keys;
  for (const Node& key : definition["partitionClause"]) {
    keys.push_back(format_key(print_typed(key)));
  }
  if (!keys.empty()) {
    parts.push_back("PARTITION BY " + join_texts(keys));
  }
  if (definition["orderClause"]) {
    parts.push_back("ORDER BY " + print_sort_keys(definition["orderClause"]));
  }
  const int64_t frame = definition["frameOptions"].get_integer();
  const auto print_bound = [&](int64_t bits, const Node& offset) {
    const auto* bound = std::ranges::find_if(
        kFrameBounds, [&](const auto& candidate) { return (bits & candidate.first) != 0; });
    return (offset ? print_typed(offset, types::kInt8).text : "") + std::string(bound->second);
  };
  if ((frame & kExplicitFrame) != 0) {
    parts.emplace_back((frame & kRowsFrame) != 0 ? "ROWS" : "RANGE");
    parts.push_back(print_bound(frame, definition["startOffset"]));
  }
  if ((frame & kFrameWithEnd) != 0) {
    parts.back() = fmt::format("BETWEEN {} AND {}", parts.back(),
                               print_bound(frame >> 1, definition["endOffset"]));
  }
  return '(' + join_texts(parts, " ") + ')';
}

std::string Printer::format_key(const Fragment& key) const {
  // A constant without a cast would be read as an ordinal.
  if (key.form == Form::kConstant && key.text == key.unlabeled_text) {
    return key.text + "::" + types::format_type(key.type);
  }
  return key.form > Form::kColumn && (options_.is_pretty || key.calls_function)
             ? '(' + key.text + ')'
             : key.text;
}

std::string Printer::print_sort_keys(const Node& list,
                                     const std::function<std::string(const Node&)>& print_key) {
  std::vector<std::string> texts;
  for (const Node& key : list) {
    const SortKey order = bind_sort_direction(key);
    texts.push_back((print_key ? print_key(key["node"]) : format_key(print_typed(key["node"]))) +
                    deparse_order({order.is_descending, order.nulls_first}));
  }
  return join_texts(texts);
}

}  // namespace walshift::sql
