#include "sql/binder/display.h"

#include <set>

#include "sql/binder/deparse.h"
#include "sql/binder/printer.h"
#include "sql/binder/query_binder.h"
#include "sql/parser/parser.h"

namespace walshift::sql {
namespace {

void rethrow_unless_caused_by_definition(const Error& error) {
  const std::string_view error_class = error.get_state().substr(0, 2);
  if (!std::set<std::string_view>{"0A", "22", "3F", "42", "54"}.contains(error_class)) {
    throw error;
  }
}

// Returns `print(printer, scope)`, or `stored_text` if that meets a construct without a rule or a
// constant that has become invalid, such as the name of a dropped table.
std::string print_definition(std::string_view stored_text, const catalog::Table* table,
                             const DisplayOptions& options, const auto& print) {
  BindState state{options.environment};
  Scope scope(state);
  Printer printer(scope, options);
  if (VariableRange row; table != nullptr) {
    scope.add_relation({.name = table->name, .columns = allocate_table_row(*table, row, scope)});
  }
  try {
    return Printer::finish_text(print(printer, scope));
  } catch (const Error& error) {
    rethrow_unless_caused_by_definition(error);
    return std::string(stored_text);
  }
}

std::map<catalog::AttributeNumber, std::string> list_used_columns(
    const catalog::ViewSource& source) {
  std::map<catalog::AttributeNumber, std::string> names;
  for (size_t index = 0; index < source.columns.size(); ++index) {
    if (std::ranges::count(source.used_columns, source.columns[index]) > 0) {
      names[source.columns[index]] = source.column_names[index];
    }
  }
  return names;
}

// Returns whether a new view with the text of `view` would read the same relations and columns.
bool is_stored_query_current(const catalog::Table& view, const BindEnvironment& environment) {
  try {
    return std::ranges::equal(
        bind_view_query(*parse_sql(view.view_query).front().root, environment).sources,
        view.view_sources, [](const catalog::ViewSource& left, const catalog::ViewSource& right) {
          return left.relation_oid == right.relation_oid &&
                 list_used_columns(left) == list_used_columns(right);
        });
  } catch (const Error& error) {
    rethrow_unless_caused_by_definition(error);
    return false;
  }
}

}  // namespace

std::string display_expressions(std::string_view text, const catalog::Table* table,
                                const DisplayOptions& options) {
  return print_definition(text, table, options, [&](Printer& printer, Scope&) {
    const auto row = parse_expression(fmt::format("ROW({})", text));
    std::vector<std::string> texts;
    for (const Node& node : (*row)["args"]) {
      texts.push_back(printer.print_typed(node).text);
    }
    return join_texts(texts);
  });
}

std::string display_index_key(std::string_view text, const catalog::Table& table,
                              const DisplayOptions& options) {
  return print_definition(fmt::format("({})", text), &table, options,
                          [&](Printer& printer, Scope&) {
                            const Fragment key = printer.print_typed(*parse_expression(text));
                            return key.form == Form::kCall ? key.text : '(' + key.text + ')';
                          });
}

std::optional<std::string> find_visible_default(const catalog::Column& column,
                                                const BindEnvironment& environment) {
  const std::string& text = column.default_expression;
  if (text.empty() || column.identity != catalog::Identity::kNone) {
    return std::nullopt;
  }
  // pg_attribute calls this for every column, and most defaults need no parsing.
  if (!text.ends_with('\'') && text.find("NULL") == std::string::npos) {
    return text;
  }
  // A literal is read without the type's modifier, unless it is an interval.
  const auto get_literal_type = [](types::Type type) {
    return type.oid == types::kInterval ? type : types::Type(type.oid);
  };
  const auto expression = parse_expression(text);
  const Node* operand = &*expression;
  while (operand->has_type("TypeCast") &&
         resolve_type_name((*operand)["typeName"], environment) == column.type) {
    operand = &(*operand)["arg"];
  }
  if ((*operand)["isnull"] && get_literal_type(column.type) == column.type) {
    return std::nullopt;
  }
  return (*expression)["isnull"] || (*expression)["sval"]
             ? text + "::" + environment.catalog.format_exact_type(get_literal_type(column.type))
             : text;
}

std::optional<std::string> display_default(const catalog::Column& column,
                                           const DisplayOptions& options) {
  const std::optional<std::string> text = find_visible_default(column, options.environment);
  return text ? std::optional(display_expressions(*text, nullptr, options)) : std::nullopt;
}

std::optional<std::string> display_view(const catalog::Table& view, const DisplayOptions& options) {
  const auto print_view = [&](Printer& printer, Scope& scope) {
    scope.state.expanding_views.push_back(&view);
    std::vector<std::string> names;
    std::ranges::transform(view.columns, std::back_inserter(names), &catalog::Column::name);
    return printer.print_query(*parse_sql(view.view_query).front().root, {.names = names});
  };
  if (const std::string text = print_definition("", nullptr, options, print_view); !text.empty()) {
    return text + ';';
  }
  return is_stored_query_current(view, options.environment) ? std::optional(view.view_query + ';')
                                                            : std::nullopt;
}

}  // namespace walshift::sql
