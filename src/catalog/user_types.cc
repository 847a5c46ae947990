// The members of Catalog that resolve and describe user-defined types.
#include "catalog/catalog.h"
#include "types/enum.h"
#include "types/identifier.h"
#include "types/text.h"

namespace walshift::catalog {
namespace {

static_assert(kFirstUserOid == types::kFirstUserTypeOid);

[[noreturn]] void throw_missing_type(Oid type) {
  throw Error(sql_state::kUndefinedObject, "type with OID {} does not exist", type);
}

// Returns the schema and the name of a user-defined type, or of the element type of an array type.
std::optional<std::pair<Oid, std::string_view>> find_type_name(const Catalog& catalog, Oid type) {
  type = types::get_scalar_type(type);
  if (const Enum* definition = catalog.find_enum(type)) {
    return {{definition->schema_oid, definition->name}};
  }
  if (const Domain* definition = catalog.find_domain(type)) {
    return {{definition->schema_oid, definition->name}};
  }
  if (const std::optional<RowType> definition = catalog.find_row_type(type)) {
    return {{definition->schema_oid, definition->name}};
  }
  return std::nullopt;
}

std::pair<Oid, std::string_view> require_type_name(const Catalog& catalog, Oid type) {
  if (const auto name = find_type_name(catalog, type)) {
    return *name;
  }
  throw_missing_type(type);
}

template <typename Object>
const Object* find_in_schema(const std::map<Oid, std::shared_ptr<const Object>>& objects,
                             Oid schema_oid, std::string_view name) {
  for (const auto& [oid, definition] : objects) {
    if (definition->schema_oid == schema_oid && definition->name == name) {
      return definition.get();
    }
  }
  return nullptr;
}

Oid find_scalar_type(const Catalog& catalog, Oid schema_oid, std::string_view name) {
  if (const Enum* definition = catalog.find_enum(schema_oid, name)) {
    return definition->oid;
  }
  if (const Domain* definition = catalog.find_domain(schema_oid, name)) {
    return definition->oid;
  }
  if (const CompositeType* definition = catalog.find_composite_type(schema_oid, name)) {
    return types::get_row_type(definition->oid);
  }
  const Table* table = catalog.find_table(schema_oid, name);
  return table == nullptr ? kInvalidOid : types::get_row_type(table->oid);
}

}  // namespace

const Enum* Catalog::find_enum(Oid oid) const {
  const auto match = enums_->find(oid);
  return match == enums_->end() ? nullptr : match->second.get();
}

const Enum* Catalog::find_enum(Oid schema_oid, std::string_view name) const {
  return find_in_schema(*enums_, schema_oid, name);
}

const CompositeType* Catalog::find_composite_type(Oid oid) const {
  const auto match = composite_types_->find(oid);
  return match == composite_types_->end() ? nullptr : match->second.get();
}

const CompositeType* Catalog::find_composite_type(Oid schema_oid, std::string_view name) const {
  return find_in_schema(*composite_types_, schema_oid, name);
}

const Domain* Catalog::find_domain(Oid oid) const {
  const auto match = domains_->find(oid);
  return match == domains_->end() ? nullptr : match->second.get();
}

const Domain* Catalog::find_domain(Oid schema_oid, std::string_view name) const {
  return find_in_schema(*domains_, schema_oid, name);
}

std::optional<RowType> Catalog::find_row_type(Oid type) const {
  if (!types::is_row_type(type)) {
    return std::nullopt;
  }
  if (const Table* table = find_table(types::get_defining_oid(type))) {
    return RowType{table->schema_oid, table->name, table->columns};
  }
  if (const CompositeType* definition = find_composite_type(types::get_defining_oid(type))) {
    return RowType{definition->schema_oid, definition->name, definition->columns};
  }
  return std::nullopt;
}

Oid Catalog::find_type_schema(Oid type) const {
  const auto name = find_type_name(*this, type);
  return name ? name->first : kInvalidOid;
}

types::RowFields Catalog::resolve_row_type(Oid type) const {
  const std::optional<RowType> definition = find_row_type(type);
  if (!definition) {
    throw_missing_type(type);
  }
  types::RowFields fields;
  std::vector<types::Value> names;
  fields.types.reserve(definition->columns.size());
  names.reserve(definition->columns.size());
  for (const Column& column : definition->columns) {
    if (!column.is_dropped) {
      fields.types.push_back(column.type);
      names.push_back(types::Value::from_text(column.name));
    }
  }
  fields.names = types::Value::from_array(std::move(names));
  return fields;
}

Oid Catalog::resolve_user_type(std::string_view schema_name, std::string_view name,
                               std::span<const std::string> search_path) const {
  if (const Schema* schema = find_schema(schema_name);
      schema && schema->oid != kTemporarySchemaOid) {
    if (const Oid oid = find_scalar_type(*this, schema->oid, name)) {
      return oid;
    }
    const Oid element_oid =
        name.starts_with('_') ? find_scalar_type(*this, schema->oid, name.substr(1)) : kInvalidOid;
    return element_oid == kInvalidOid ? kInvalidOid : types::get_array_type(element_oid);
  }
  // The row type of a temporary table has no usable name, but hides the types of the search path.
  if (const Relation relation =
          schema_name.empty() ? resolve_relation("", name, search_path) : Relation();
      relation.is_table() && relation.table->is_temporary()) {
    return kInvalidOid;
  }
  // pg_catalog precedes the search path.
  if (schema_name.empty() && types::find_type_by_name(name) == nullptr) {
    for (const std::string& candidate : search_path) {
      if (const Oid oid = resolve_user_type(candidate, name, {})) {
        return oid;
      }
    }
  }
  return kInvalidOid;
}

types::TypeInfo Catalog::get_type_info(Oid oid) const {
  types::TypeInfo info = types::get_type_info(oid);
  if (types::is_user_type(oid)) {
    const std::string name(require_type_name(*this, oid).second);
    const bool is_array = types::is_array_type(oid);
    info.oid = oid;
    info.name = types::truncate_name(is_array ? '_' + name : name);
    info.sql_name = types::quote_identifier(name) + (is_array ? "[]" : "");
    info.array_type = is_array ? kInvalidOid : types::get_array_type(oid);
    info.element_type = types::get_element_type(oid);
  }
  return info;
}

std::string Catalog::format_type(types::Type type, std::span<const std::string> search_path) const {
  if (!types::is_user_type(type.oid)) {
    return types::format_type(type);
  }
  const auto [schema_oid, name] = require_type_name(*this, type.oid);
  const bool is_visible =
      resolve_user_type("", name, search_path) == types::get_scalar_type(type.oid);
  return (is_visible ? "" : types::quote_identifier(find_schema(schema_oid)->name) + '.') +
         get_type_info(type.oid).sql_name;
}

std::string Catalog::format_exact_type(types::Type type,
                                       std::span<const std::string> search_path) const {
  // Without a length, "character" would be read back as character(1).
  if (types::get_scalar_type(type.oid) == types::kBpchar && type.typmod == types::kNoTypmod) {
    return type.oid == types::kBpchar ? "bpchar" : "bpchar[]";
  }
  if (types::get_scalar_type(type.oid) == types::kBit && type.typmod == types::kNoTypmod) {
    return type.oid == types::kBit ? "\"bit\"" : "\"bit\"[]";
  }
  return format_type(type, search_path);
}

types::Value Catalog::resolve_enum_label(Oid type, std::string_view label) const {
  const Enum* definition = find_enum(type);
  if (definition == nullptr) {
    throw_missing_type(type);
  }
  if (const EnumLabel* match = definition->find_label(label)) {
    return types::make_enum_value(match->sort_key, label);
  }
  throw Error(sql_state::kInvalidTextRepresentation, "invalid input value for enum {}: \"{}\"",
              types::quote_identifier(definition->name), label);
}

}  // namespace walshift::catalog
