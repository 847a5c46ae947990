// ALTER TYPE ... RENAME VALUE. Rows and stored expressions have the label itself.
#include <absl/strings/str_replace.h>

#include "sql/ddl/enum.h"
#include "sql/ddl/table_editor.h"
#include "sql/parser/parser.h"
#include "transaction/bulk/table_loader.h"
#include "types/enum.h"
#include "types/identifier.h"

namespace walshift::sql::ddl {
namespace {

struct LabelChange {
  Oid type_oid;
  std::string old_label;
  std::string new_label;
  types::Value new_value;
};

// `value` has the enum type or its array type.
types::Value convert_value(const types::Value& value, const LabelChange& change) {
  if (value.get_kind() != types::Value::Kind::kArray) {
    return !value.is_null() && types::get_enum_label(value) == change.old_label ? change.new_value
                                                                                : value;
  }
  std::vector<types::Value> elements = value.get_array().elements;
  for (types::Value& element : elements) {
    element = convert_value(element, change);
  }
  return types::Value::from_array(std::move(elements), value.get_array().lower_bound);
}

[[noreturn]] void throw_unsupported_use(const LabelChange& change, std::string_view object) {
  throw_unsupported(fmt::format("renaming label \"{}\", which the definition of {} may use,",
                                change.old_label, object));
}

size_t count_literals(const Node& node, const std::string& text) {
  size_t count =
      node.has_type("A_Const") && node["sval"] && node["sval"]["sval"].get_string() == text ? 1 : 0;
  for (const Node& child : node) {
    count += count_literals(child, text);
  }
  return count;
}

// `text` is a stored expression of `table`. Its literals must all be the label, or none of them.
void convert_expression(std::string& text, const catalog::Table& table, const LabelChange& change,
                        Context& context) {
  const auto tree = parse_expression(text);
  const BindEnvironment environment = context.make_bind_environment();
  types::Type type = types::kUnknown;
  for (const catalog::Column& column : table.columns) {
    if (&text == &column.default_expression || &text == &column.generation_expression) {
      type = column.type;
    }
  }
  const StandaloneExpression bound =
      std::ranges::count(table.triggers, text, &catalog::Trigger::condition) > 0
          ? bind_trigger_condition(*tree, table, environment)
          : bind_table_expression(*tree, table, type, "stored expressions", environment);
  std::set<const Node*> sources;
  visit_nodes(bound.expression, [&](const Expression& node) {
    if (node.kind == ExpressionKind::kConstant &&
        types::get_scalar_type(node.type.oid) == change.type_oid &&
        convert_value(node.value, change) != node.value) {
      if (node.type.oid != change.type_oid) {
        throw_unsupported_use(change, table.name);
      }
      sources.insert(node.source);
    }
  });
  if (sources.empty()) {
    return;
  }
  const int replacement_count =
      absl::StrReplaceAll({{types::quote_literal(change.old_label).c_str(),
                            types::quote_literal(change.new_label).c_str()}},
                          &text);
  if (sources.size() != count_literals(*tree, change.old_label) ||
      std::cmp_not_equal(replacement_count, sources.size())) {
    throw_unsupported_use(change, table.name);
  }
}

void rewrite_table(const catalog::Table& old_table, catalog::Table table, const LabelChange& change,
                   Context& context) {
  const auto has_type = [&](const catalog::Column& column) {
    return !column.is_dropped && types::get_scalar_type(column.type.oid) == change.type_oid;
  };
  if (std::ranges::none_of(table.columns, has_type)) {
    return context.put_object(std::move(table));
  }
  context.check_table_not_in_use(old_table, "ALTER TYPE");
  context.get_transaction().begin_statement();  // For the rows of commits during the lock wait.
  assign_new_storage(table, context);
  context.put_object(table);
  const std::function<void(types::Row&)> convert_row = [&](types::Row& row) {
    for (const catalog::Column& column : table.columns) {
      if (has_type(column)) {
        row[column.number - 1] = convert_value(row[column.number - 1], change);
      }
    }
  };
  // The sort key precedes the label, so the order of rows stays.
  context.get_transaction().get_schema_writer().rewrite_table(
      {old_table, table, convert_row, /*keeps_row_order=*/true});
}

}  // namespace

void rename_enum_label(catalog::Enum type, const std::string& old_label,
                       const std::string& new_label, Context& context) {
  check_enum_label(new_label);
  const auto label = std::ranges::find(type.labels, old_label, &catalog::EnumLabel::name);
  if (label == type.labels.end()) {
    throw Error(sql_state::kInvalidParameterValue, "\"{}\" is not an existing enum label",
                old_label);
  }
  if (type.find_label(new_label) != nullptr) {
    throw Error(sql_state::kDuplicateObject, "enum label \"{}\" already exists", new_label);
  }
  const LabelChange change{type.oid, old_label, new_label,
                           types::make_enum_value(label->sort_key, new_label)};
  const std::vector<Oid> oids = lock_dependent_relations(type.oid, context);
  const auto has_label = [&](std::string_view text) {
    const std::string literal = types::quote_literal(old_label);
    return text.find(literal) != text.npos ||
           (text.find('{') != text.npos && text.find(old_label) != text.npos);
  };
  for (const auto& [oid, routine] : context.get_catalog().list_routines()) {
    if (std::ranges::any_of(routine->parameters, has_label,
                            &catalog::RoutineParameter::default_expression)) {
      throw_unsupported_use(change, routine->name);
    }
  }
  for (const auto& [oid, view] : context.get_catalog().list_tables()) {
    if (has_label(view->view_query) &&
        std::ranges::any_of(view->view_sources, [&](const catalog::ViewSource& source) {
          return source.is_routine || source.relation_oid == type.oid ||
                 std::ranges::count(oids, source.relation_oid) > 0;
        })) {
      throw_unsupported_use(change, view->name);
    }
  }
  std::vector<std::pair<const catalog::Table*, catalog::Table>> tables;
  for (const Oid oid : oids) {
    if (const catalog::Table* old_table = context.get_catalog().find_table(oid);
        old_table != nullptr && !old_table->is_view()) {
      catalog::Table& table = tables.emplace_back(old_table, *old_table).second;
      for (std::string* text : list_stored_expressions(table)) {
        convert_expression(*text, table, change, context);
      }
    }
  }
  label->name = new_label;
  context.put_object(std::move(type));
  for (auto& [old_table, table] : tables) {
    rewrite_table(*old_table, std::move(table), change, context);
  }
}

}  // namespace walshift::sql::ddl
