#include "sql/ddl/enum.h"

#include <set>

#include "sql/binder/deparse.h"
#include "sql/ddl/composite_type.h"
#include "sql/ddl/parameter_defaults.h"
#include "sql/ddl/routine_dependencies.h"
#include "sql/ddl/table_editor.h"
#include "sql/ddl/temporary_table.h"
#include "sql/ddl/view.h"
#include "sql/parser/parser.h"
#include "types/enum.h"
#include "types/identifier.h"
#include "types/text.h"

namespace walshift::sql::ddl {
namespace {

using catalog::Table;
using EnumOids = std::set<Oid>;

void add_type(Oid type, EnumOids& oids) {
  if (types::is_user_type(type)) {
    oids.insert(types::get_scalar_type(type));
  }
}

void add_cast_types(const Node& node, const BindEnvironment& environment, EnumOids& oids) {
  for (const Node& child : node) {
    add_cast_types(child, environment, oids);
  }
  if (node.has_type("TypeCast")) {
    add_type(resolve_type_name(node["typeName"], environment).oid, oids);
  }
}

EnumOids list_cast_types(const std::string& expression, const BindEnvironment& environment) {
  EnumOids oids;
  if (!expression.empty()) {
    add_cast_types(*parse_expression(expression), environment, oids);
  }
  return oids;
}

EnumOids list_used_types(Table table, Context& context) {
  EnumOids oids;
  for (const catalog::Column& column : table.columns) {
    if (!column.is_dropped) {
      add_type(column.type.oid, oids);
    }
  }
  for (const std::string* expression : list_stored_expressions(table)) {
    oids.merge(list_cast_types(*expression, context.make_bind_environment()));
  }
  for (const catalog::ViewSource& source : table.view_sources) {
    if (!source.is_routine && !context.get_catalog().find_relation(source.relation_oid)) {
      add_type(source.relation_oid, oids);
    }
  }
  return oids;
}

// Drops the parts of the locked `table` that use `type`.
void drop_dependent_parts(Table table, const catalog::Enum& type, Context& context) {
  const auto uses_type = [&](const std::string& expression) {
    return list_cast_types(expression, context.make_bind_environment()).contains(type.oid);
  };
  std::erase_if(table.checks, [&](const auto& check) { return uses_type(check.expression); });
  std::erase_if(table.triggers, [&](const auto& trigger) { return uses_type(trigger.condition); });
  std::erase_if(table.indexes, [&](const catalog::Index& index) {
    return uses_type(index.predicate) ||
           std::ranges::any_of(index.elements, uses_type, &catalog::IndexElement::expression);
  });
  for (catalog::Column& column : table.columns) {
    if (uses_type(column.default_expression)) {
      column.default_expression.clear();
    }
  }
  TableEditor editor(context, table);
  // Generated columns go first, because they are also dropped with the columns that they read.
  std::ranges::partition(table.columns, &catalog::Column::is_generated);
  for (const catalog::Column& column : table.columns) {
    if (!column.is_dropped && (types::get_scalar_type(column.type.oid) == type.oid ||
                               uses_type(column.generation_expression))) {
      editor.drop_column(column.name, /*is_missing_ok=*/false, /*is_cascade=*/true);
    }
  }
  editor.apply_edits();
}

void insert_label(catalog::Enum& type, size_t index, const std::string& name, Context& context) {
  constexpr size_t kMaxLabelCount = 10'000;
  check_enum_label(name);
  std::vector<catalog::EnumLabel>& labels = type.labels;
  if (labels.size() == kMaxLabelCount) {
    throw Error(sql_state::kProgramLimitExceeded, "an enum can have at most {} labels",
                kMaxLabelCount);
  }
  std::string sort_key =
      types::make_enum_sort_key(index > 0 ? labels[index - 1].sort_key : "",
                                index < labels.size() ? labels[index].sort_key : "");
  labels.insert(labels.begin() + static_cast<ptrdiff_t>(index),
                {context.allocate_oid(), name, std::move(sort_key)});
}

}  // namespace

std::vector<Oid> lock_dependent_relations(Oid type_oid, Context& context) {
  std::vector<Oid> oids;
  for (const auto& [oid, table] : context.get_catalog().list_tables()) {
    if (list_used_types(*table, context).contains(type_oid)) {
      context.lock_relation(oid, LockMode::kAccessExclusive);
      oids.push_back(oid);
    }
  }
  return oids;
}

Oid allocate_enum_oid(Context& context) {
  for (Oid previous = context.allocate_oid();;) {
    const Oid oid = context.allocate_oid();
    if (oid >= types::kFirstRowTypeOid) {
      throw Error(sql_state::kProgramLimitExceeded, "OID {} is too large for an enum", oid);
    }
    if (types::is_enum_type(previous) && oid == types::get_array_type(previous)) {
      return previous;
    }
    previous = oid;
  }
}

void check_enum_label(const std::string& name) {
  if (name.size() > types::kMaxNameSize) {
    throw Error(sql_state::kInvalidName, "invalid enum label \"{}\"", name)
        .with_detail(fmt::format("Labels must be {} bytes or less.", types::kMaxNameSize));
  }
}

const catalog::Enum* open_enum(const Node& names, LockMode mode, Context& context,
                               bool is_missing_ok) {
  const QualifiedName name = make_qualified_name(names.get_strings());
  context.check_database_name(name);
  // The name can refer to another type after the wait for the lock.
  for (Oid locked_oid = kInvalidOid;;) {
    const catalog::Catalog& catalog = context.get_catalog();
    const catalog::Enum* type = catalog.find_enum(catalog.resolve_user_type(
        name.schema_name, name.name, context.get_session().get_search_path()));
    if (type == nullptr) {
      break;
    }
    context.get_authorizer().check_privilege(type->oid, privilege::kOwnership);
    if (type->oid == locked_oid) {
      return type;
    }
    locked_oid = type->oid;
    context.lock_relation(locked_oid, mode);
  }
  if (types::find_type_by_name(name.name) != nullptr ||
      context.get_catalog().resolve_user_type(
          name.schema_name, name.name, context.get_session().get_search_path()) != kInvalidOid) {
    throw Error(sql_state::kWrongObjectType, "{} is not an enum", name.name);
  }
  context.throw_or_send_notice(
      is_missing_ok, Error(sql_state::kUndefinedObject, "type \"{}\" does not exist", name.name));
  return nullptr;
}

std::string execute_create_enum(const Node& statement, Context& context) {
  const QualifiedName name = make_qualified_name(statement["typeName"].get_strings());
  const Oid schema_oid = context.open_creation_schema(name);
  reserve_type_name(schema_oid, name.name, context);
  catalog::Enum type{allocate_enum_oid(context), schema_oid, name.name};
  for (const std::string& label : statement["vals"].get_strings()) {
    if (type.find_label(label) != nullptr) {
      throw Error(sql_state::kUniqueViolation, "enum label \"{}\" is used more than once", label);
    }
    insert_label(type, type.labels.size(), label, context);
  }
  context.put_object(std::move(type));
  return "CREATE TYPE";
}

std::string execute_alter_enum(const Node& statement, Context& context) {
  if (const Node& old_label = statement["oldVal"]) {
    rename_enum_label(*open_enum(statement["typeName"], LockMode::kAccessExclusive, context),
                      old_label.get_string(), statement["newVal"].get_string(), context);
    return "ALTER TYPE";
  }
  catalog::Enum type = *open_enum(statement["typeName"], LockMode::kShareUpdateExclusive, context);
  const std::string& label = statement["newVal"].get_string();
  if (type.find_label(label) != nullptr) {
    context.throw_or_send_notice(
        statement["skipIfNewValExists"].get_boolean(),
        Error(sql_state::kDuplicateObject, "enum label \"{}\" already exists", label));
    return "ALTER TYPE";
  }
  size_t index = type.labels.size();
  const bool is_after = statement["newValIsAfter"].get_boolean();
  if (const Node& name = statement["newValNeighbor"]; name || !is_after) {
    const catalog::EnumLabel* neighbor = type.find_label(name.get_string());
    if (neighbor == nullptr) {
      throw Error(sql_state::kInvalidParameterValue, "\"{}\" is not an existing enum label",
                  name.get_string());
    }
    index = neighbor - type.labels.data() + (is_after ? 1 : 0);
  }
  insert_label(type, index, label, context);
  context.put_object(std::move(type));
  return "ALTER TYPE";
}

void rename_enum(catalog::Enum type, const std::string& new_name, Context& context) {
  reserve_type_name(type.schema_oid, new_name, context);
  const std::vector<Oid> relation_oids = lock_dependent_relations(type.oid, context);
  const BindEnvironment old_environment = context.make_bind_environment();
  const Oid type_oid = type.oid;
  type.name = new_name;
  context.put_object(std::move(type));
  const auto replace_name = [&](std::string& expression) {
    expression =
        deparse_expression(*parse_expression(expression), old_environment,
                           {.new_catalog = &context.get_catalog(), .keeps_qualifiers = true});
  };
  // These go first, because storing a table binds the defaults of the functions that it calls.
  edit_parameter_defaults(
      context,
      [&](const std::string& text) {
        return list_cast_types(text, old_environment).contains(type_oid);
      },
      replace_name);
  for (const Oid oid : relation_oids) {
    if (const Table* locked_table = context.get_catalog().find_table(oid)) {
      Table table = *locked_table;
      for (std::string* expression : list_stored_expressions(table)) {
        replace_name(*expression);
      }
      context.put_object(std::move(table));
    }
  }
}

void drop_enum(const catalog::Enum& type, bool is_cascade, Context& context) {
  check_no_fields_of_type(type, is_cascade, context);
  drop_routines_of_type(type.oid, "type " + type.name, is_cascade, context);
  drop_routines_of_defaults(
      [&](const std::string& text) {
        return list_cast_types(text, context.make_bind_environment()).contains(type.oid);
      },
      "type " + type.name, is_cascade, context);
  for (const Oid oid : lock_dependent_relations(type.oid, context)) {
    const Table* table = context.get_catalog().find_table(oid);
    if (table == nullptr || !list_used_types(*table, context).contains(type.oid)) {
      continue;
    }
    const std::string dependent = (table->is_view() ? "view " : "a part of table ") + table->name;
    context.require_cascade(is_cascade, "type " + type.name, dependent);
    if (table->is_view()) {
      drop_routines_of_type(oid, dependent, is_cascade, context);
      context.drop_object(oid);
      drop_dependent_views(oid, 0, dependent, is_cascade, context);
    } else {
      drop_dependent_parts(*table, type, context);
    }
  }
  check_temporary_dependents(type.oid, type.name, is_cascade, context);
  context.drop_object(type.oid);
}

void lock_used_types(const Table& table, Context& context) {
  const EnumOids oids = list_used_types(table, context);
  for (const Oid oid : oids) {
    context.lock_relation(oid, LockMode::kAccessShare);
    context.get_catalog().get_type_info(oid);
  }
  if (!oids.empty() && list_used_types(table, context) != oids) {
    throw Error(sql_state::kUndefinedObject, "a type of \"{}\" was concurrently renamed",
                table.name);
  }
}

void reserve_type_name(Oid schema_oid, const std::string& name, Context& context) {
  context.get_authorizer().check_privilege(schema_oid, privilege::kCreate);
  context.lock_name(schema_oid, name, LockMode::kAccessExclusive);
  const catalog::Catalog& catalog = context.get_catalog();
  if (catalog.find_enum(schema_oid, name) != nullptr ||
      catalog.find_composite_type(schema_oid, name) != nullptr ||
      catalog.find_domain(schema_oid, name) != nullptr ||
      catalog.find_table(schema_oid, name) != nullptr) {
    throw Error(sql_state::kDuplicateObject, "type \"{}\" already exists", name);
  }
}

}  // namespace walshift::sql::ddl
