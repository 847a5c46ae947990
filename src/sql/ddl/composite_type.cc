#include "sql/ddl/composite_type.h"

#include "sql/ddl/enum.h"
#include "sql/ddl/routine_dependencies.h"
#include "sql/ddl/table_editor.h"

namespace walshift::sql::ddl {
namespace {

// As in PostgreSQL, such a type also has a name among the relations.
void reserve_name(Oid schema_oid, const std::string& name, Context& context) {
  reserve_type_name(schema_oid, name, context);
  context.reserve_relation_name(schema_oid, name);
}

types::Type read_field_type(const std::string& name, const Node& definition, Context& context) {
  reject_fields(definition, {{"collClause", "COLLATE in a composite type"}});
  const types::Type field_type =
      resolve_type_name(definition["typeName"], context.make_bind_environment());
  check_column_type(name, field_type);
  if (types::is_user_type(field_type.oid)) {
    context.lock_relation(types::get_scalar_type(field_type.oid), LockMode::kAccessShare);
    context.get_catalog().get_type_info(field_type.oid);
  }
  return field_type;
}

void check_field_name(const catalog::CompositeType& type, const std::string& name) {
  if (std::ranges::count(type.columns, name, &catalog::Column::name) > 0) {
    throw Error(sql_state::kDuplicateColumn, "column \"{}\" specified more than once", name);
  }
}

catalog::Column read_field(const Node& definition, const catalog::CompositeType& type,
                           Context& context) {
  const std::string& name = definition["colname"].get_string();
  check_field_name(type, name);
  return {name, get_next_column_number(type.columns), read_field_type(name, definition, context)};
}

const catalog::CompositeType* open_named_type(const QualifiedName& name, LockMode mode,
                                              Context& context) {
  context.check_database_name(name);
  // The name can refer to another type after the wait for the lock.
  for (Oid locked_oid = kInvalidOid;;) {
    const catalog::Catalog& catalog = context.get_catalog();
    const Oid row_type = catalog.resolve_user_type(name.schema_name, name.name,
                                                   context.get_session().get_search_path());
    if (!types::is_row_type(row_type)) {
      return nullptr;
    }
    const catalog::CompositeType* type =
        catalog.find_composite_type(types::get_defining_oid(row_type));
    if (type == nullptr) {
      throw Error(mode == LockMode::kAccessExclusive ? sql_state::kDependentObjectsStillExist
                                                     : sql_state::kWrongObjectType,
                  "{} is a table's row type", name.name);
    }
    context.get_authorizer().check_privilege(type->oid, privilege::kOwnership);
    if (std::exchange(locked_oid, type->oid) == type->oid) {
      return type;
    }
    context.lock_relation(locked_oid, mode);
  }
}

catalog::Column* find_field(catalog::CompositeType& type, const std::string& name) {
  const auto field = std::ranges::find(type.columns, name, &catalog::Column::name);
  return field == type.columns.end() ? nullptr : &*field;
}

Error make_missing_field_error(const catalog::CompositeType& type, const std::string& name) {
  return {sql_state::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)", name,
          type.name};
}

// Returns a copy of the locked type that `range_variable` names.
catalog::CompositeType open_altered_type(const Node& range_variable, Context& context) {
  const QualifiedName name = read_range_variable(range_variable);
  const catalog::CompositeType* type = open_named_type(name, LockMode::kAccessExclusive, context);
  if (type == nullptr) {
    throw Error(sql_state::kUndefinedTable, "composite type \"{}\" does not exist", name.name);
  }
  // Stored text names the fields of a function's result.
  for (const auto& [oid, routine] : context.get_catalog().list_routines()) {
    if (std::ranges::count(routine->list_used_types(), types::get_row_type(type->oid),
                           types::get_scalar_type) > 0) {
      context.lock_relation(oid, LockMode::kAccessExclusive);
      if (is_routine_used(oid, context)) {
        throw_unsupported(fmt::format("altering type {} while a view or table calls function {}",
                                      name.name, routine->name));
      }
    }
  }
  return *type;
}

void apply_field_command(const Node& command, catalog::CompositeType& type, Context& context) {
  const std::string& kind = command["subtype"].get_string();
  const std::string& name = command["name"].get_string();
  catalog::Column* field = find_field(type, name);
  if (kind == "AT_AddColumn") {
    type.columns.push_back(read_field(command["def"], type, context));
  } else if (field == nullptr) {
    context.throw_or_send_notice(command["missing_ok"].get_boolean(),
                                 make_missing_field_error(type, name));
  } else if (kind == "AT_AlterColumnType") {
    field->type = read_field_type(name, command["def"], context);
  } else {
    *field = {.name = fmt::format("........pg.dropped.{}........", field->number),
              .number = field->number,
              .type = types::kInt4,
              .is_dropped = true};
  }
}

}  // namespace

std::string execute_create_composite_type(const Node& statement, Context& context) {
  context.require_cluster_version_4("a composite type");
  const QualifiedName name = read_range_variable(statement["typevar"]);
  const Oid schema_oid = context.open_creation_schema(name);
  reserve_name(schema_oid, name.name, context);
  catalog::CompositeType type{context.allocate_oid(), schema_oid, name.name};
  types::get_row_type(type.oid);  // Throws if the OID is too large.
  for (const Node& definition : statement["coldeflist"]) {
    type.columns.push_back(read_field(definition, type, context));
  }
  context.put_object(std::move(type));
  return "CREATE TYPE";
}

const catalog::CompositeType* open_composite_type(const Node& names, LockMode mode,
                                                  Context& context) {
  return open_named_type(make_qualified_name(names.get_strings()), mode, context);
}

std::string execute_alter_fields(const Node& statement, Context& context) {
  catalog::CompositeType type = open_altered_type(statement["relation"], context);
  for (const Node& command : statement["cmds"]) {
    apply_field_command(command, type, context);
  }
  context.put_object(std::move(type));
  return "ALTER TYPE";
}

std::string execute_rename_field(const Node& statement, Context& context) {
  catalog::CompositeType type = open_altered_type(statement["relation"], context);
  const std::string& old_name = statement["subname"].get_string();
  catalog::Column* field = find_field(type, old_name);
  if (field == nullptr) {
    throw make_missing_field_error(type, old_name);
  }
  check_field_name(type, statement["newname"].get_string());
  field->name = statement["newname"].get_string();
  context.put_object(std::move(type));
  return "ALTER TYPE";
}

void rename_composite_type(catalog::CompositeType type, const std::string& new_name,
                           Context& context) {
  reserve_name(type.schema_oid, new_name, context);
  type.name = new_name;
  context.put_object(std::move(type));
}

void drop_composite_type(const catalog::CompositeType& type, bool is_cascade, Context& context) {
  drop_routines_of_type(type.oid, "type " + type.name, is_cascade, context);
  context.drop_object(type.oid);
}

void check_no_fields_of_type(const catalog::Enum& type, bool is_cascade, Context& context) {
  for (const auto& [oid, composite] : context.get_catalog().get_composite_types()) {
    for (const catalog::Column& column : composite->columns) {
      if (types::get_scalar_type(column.type.oid) != type.oid) {
        continue;
      }
      const std::string field =
          fmt::format("column {} of composite type {}", column.name, composite->name);
      if (is_cascade) {
        throw_unsupported(fmt::format("cascading from type {} to {}", type.name, field));
      }
      context.require_cascade(is_cascade, "type " + type.name, field);
    }
  }
}

}  // namespace walshift::sql::ddl
