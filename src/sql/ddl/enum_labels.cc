// ALTER TYPE ... RENAME VALUE. Rows and stored expressions have the label itself.
#include <absl/strings/str_replace.h>

#include "catalog/enum_values.h"
#include "sql/ddl/enum.h"
#include "sql/ddl/partition_commands.h"
#include "sql/ddl/table_editor.h"
#include "sql/ddl/temporary_table.h"
#include "sql/parser/parser.h"
#include "transaction/bulk/table_loader.h"
#include "types/identifier.h"

namespace walshift::sql::ddl {
namespace {

struct LabelChange {
  catalog::Enum type;  // With the new label.
  std::string old_label;
  std::string new_label;
};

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
        types::get_scalar_type(node.type.oid) == change.type.oid &&
        catalog::update_enum_labels(node.value, change.type) != node.value) {
      if (node.type.oid != change.type.oid) {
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

void convert_partition_bound(catalog::Table& table, const LabelChange& change, Context& context) {
  const catalog::Table& parent = *context.get_catalog().find_partitioned_table(table);
  const catalog::Index& key = parent.partition_key->definition;
  for (auto* values : {&table.partition_bound->values, &table.partition_bound->upper_values}) {
    for (size_t position = 0; catalog::BoundValue & value : *values) {
      // All values of a list belong to the only key column.
      const Oid type_oid = parent.get_key_type(key, position++ % key.columns.size()).oid;
      if (value.kind == catalog::BoundKind::kValue &&
          types::get_scalar_type(type_oid) == change.type.oid) {
        const types::Value converted =
            catalog::update_enum_labels(value.decode_value(), change.type);
        value.encoded_value.clear();
        types::append_field(value.encoded_value, 1, converted);
      }
    }
  }
}

// A partition's bound can have the type although none of its columns has.
std::set<Oid> lock_affected_relations(Oid type_oid, Context& context) {
  std::set<Oid> oids;
  for (const Oid oid : lock_dependent_relations(type_oid, context)) {
    if (!oids.contains(oid)) {
      const std::vector<Oid> tree = lock_partition_tree(oid, LockMode::kAccessExclusive, context);
      oids.insert(tree.begin(), tree.end());
    }
  }
  return oids;
}

void rewrite_table(const catalog::Table& old_table, catalog::Table table, const LabelChange& change,
                   Context& context) {
  const auto has_type = [&](const catalog::Column& column) {
    return !column.is_dropped && types::get_scalar_type(column.type.oid) == change.type.oid;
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
        row[column.number - 1] = catalog::update_enum_labels(row[column.number - 1], change.type);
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
  if (is_type_used_by_other_session(type.oid, context)) {
    throw_unsupported(
        fmt::format("renaming a label of type {}, which a temporary table of another session uses,",
                    type.name));
  }
  label->name = new_label;
  // A rollback to a savepoint restores the catalog, but not the variables.
  context.get_session().get_nesting().initial_catalog = nullptr;
  const LabelChange change{type, old_label, new_label};
  const std::set<Oid> oids = lock_affected_relations(type.oid, context);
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
                 oids.contains(source.relation_oid);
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
      if (table.partition_bound) {
        convert_partition_bound(table, change, context);
      }
      if (table.partition_key) {  // Sessions cache its bound expressions by this identifier.
        table.partition_key->definition.storage_id = context.allocate_oid();
      }
    }
  }
  context.put_object(std::move(type));
  for (auto& [old_table, table] : tables) {
    rewrite_table(*old_table, std::move(table), change, context);
  }
}

}  // namespace walshift::sql::ddl
