#include "sql/binder/display.h"

#include <re2/re2.h>

#include <set>

#include "sql/binder/deparse.h"
#include "sql/binder/printer.h"
#include "sql/binder/query_binder.h"
#include "sql/parser/parser.h"
#include "types/identifier.h"
#include "types/text.h"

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

// Returns the stored query with a schema before each name of a relation or type, for a session with
// another search path, such as pg_dump's.
std::string qualify_source_names(const catalog::Table& view, const catalog::Catalog& catalog) {
  std::map<uint32_t, std::string, std::greater<>> schema_names;
  for (const catalog::ViewSource& source : view.view_sources) {
    const catalog::Enum* type = source.schema_name.empty()
                                    ? catalog.find_enum(types::get_scalar_type(source.relation_oid))
                                    : nullptr;
    schema_names[source.position] =
        type != nullptr ? catalog.find_schema(type->schema_oid)->name : source.schema_name;
  }
  static const RE2 qualifier(R"((?:(?:"[^"]*")+|[\w$[:^ascii:]]+)\s*\.)");
  std::string text = view.view_query;
  for (const auto& [position, schema_name] : schema_names) {
    const size_t offset = types::get_character_prefix(text, position - 1).size();
    if (re2::StringPiece rest(text.data() + offset, text.size() - offset);
        !RE2::Consume(&rest, qualifier)) {
      text.insert(offset, types::quote_identifier(schema_name) + '.');
    }
  }
  return text;
}

// Returns whether a new view with `text` would read the same relations and columns as `view`.
bool is_query_current(const std::string& text, const catalog::Table& view,
                      const BindEnvironment& environment) {
  try {
    return std::ranges::equal(
        bind_view_query(*parse_sql(text).front().root, environment).sources, view.view_sources,
        [](const catalog::ViewSource& left, const catalog::ViewSource& right) {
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

std::string display_trigger_condition(std::string_view text, const catalog::Table& table,
                                      const DisplayOptions& options) {
  return print_definition(text, nullptr, options, [&](Printer& printer, Scope& scope) {
    for (const char* name : {"old", "new"}) {
      VariableRange row;
      scope.add_relation({.name = name, .columns = allocate_table_row(table, row, scope)});
    }
    printer.qualify_columns();
    return printer.print_typed(*parse_expression(text), types::kBool).text;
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
  const std::string& text =
      column.is_generated() ? column.generation_expression : column.default_expression;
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
  if ((*operand)["isnull"] && !column.is_generated() &&
      get_literal_type(column.type) == column.type) {
    return std::nullopt;
  }
  return (*expression)["isnull"] || (*expression)["sval"]
             ? text + "::" + environment.catalog.format_exact_type(get_literal_type(column.type))
             : text;
}

std::optional<std::string> display_default(const catalog::Column& column,
                                           const DisplayOptions& options) {
  const std::optional<std::string> text = find_visible_default(column, options.environment);
  return text && !column.is_generated()
             ? std::optional(display_expressions(*text, nullptr, options))
             : std::nullopt;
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
  for (const std::string& text :
       {view.view_query, qualify_source_names(view, options.environment.catalog)}) {
    if (is_query_current(text, view, options.environment)) {
      return text + ';';
    }
  }
  return std::nullopt;
}

}  // namespace walshift::sql
