// The members of Catalog that resolve and describe user-defined types.
#include "catalog/catalog.h"
#include "types/enum.h"
#include "types/identifier.h"
#include "types/text.h"

namespace walshift::catalog {
namespace {

static_assert(kFirstUserOid == types::kFirstUserTypeOid);

// `type` is an enum or its array type.
const Enum& require_enum(const Catalog& catalog, Oid type) {
  if (const Enum* definition = catalog.find_enum(types::get_scalar_type(type))) {
    return *definition;
  }
  throw Error(sql_state::kUndefinedObject, "type with OID {} does not exist", type);
}

}  // namespace

const Enum* Catalog::find_enum(Oid oid) const {
  const auto match = enums_->find(oid);
  return match == enums_->end() ? nullptr : match->second.get();
}

const Enum* Catalog::find_enum(Oid schema_oid, std::string_view name) const {
  for (const auto& [oid, definition] : *enums_) {
    if (definition->schema_oid == schema_oid && definition->name == name) {
      return definition.get();
    }
  }
  return nullptr;
}

Oid Catalog::resolve_user_type(std::string_view schema_name, std::string_view name,
                               std::span<const std::string> search_path) const {
  if (const Schema* schema = find_schema(schema_name)) {
    if (const Enum* definition = find_enum(schema->oid, name)) {
      return definition->oid;
    }
    const Enum* element = name.starts_with('_') ? find_enum(schema->oid, name.substr(1)) : nullptr;
    return element == nullptr ? kInvalidOid : types::get_array_type(element->oid);
  }
  // pg_catalog precedes the search path.
  if (schema_name.empty() && !enums_->empty() && types::find_type_by_name(name) == nullptr) {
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
    const std::string& name = require_enum(*this, oid).name;
    const bool is_enum = types::is_enum_type(oid);
    info.oid = oid;
    info.name = types::truncate_name(is_enum ? name : '_' + name);
    info.sql_name = types::quote_identifier(name) + (is_enum ? "" : "[]");
    info.array_type = is_enum ? types::get_array_type(oid) : kInvalidOid;
    info.element_type = types::get_element_type(oid);
  }
  return info;
}

std::string Catalog::format_type(types::Type type, std::span<const std::string> search_path) const {
  if (!types::is_user_type(type.oid)) {
    return types::format_type(type);
  }
  const Enum& definition = require_enum(*this, type.oid);
  const bool is_visible = resolve_user_type("", definition.name, search_path) == definition.oid;
  return (is_visible ? ""
                     : types::quote_identifier(find_schema(definition.schema_oid)->name) + '.') +
         get_type_info(type.oid).sql_name;
}

std::string Catalog::format_exact_type(types::Type type,
                                       std::span<const std::string> search_path) const {
  // Without a length, "character" would be read back as character(1).
  if (types::get_scalar_type(type.oid) == types::kBpchar && type.typmod == types::kNoTypmod) {
    return type.oid == types::kBpchar ? "bpchar" : "bpchar[]";
  }
  return format_type(type, search_path);
}

types::Value Catalog::resolve_enum_label(Oid type, std::string_view label) const {
  const Enum& definition = require_enum(*this, type);
  if (const EnumLabel* match = definition.find_label(label)) {
    return types::make_enum_value(match->sort_key, label);
  }
  throw Error(sql_state::kInvalidTextRepresentation, "invalid input value for enum {}: \"{}\"",
              types::quote_identifier(definition.name), label);
}

}  // namespace walshift::catalog
