#include "sql/functions/object_names.h"

#include "catalog/catalog.h"
#include "sql/access/privileges.h"
#include "sql/functions/domain_fields.h"
#include "sql/functions/function_oids.h"
#include "sql/functions/signature.h"
#include "sql/session_context.h"
#include "sql/virtual_table.h"
#include "transaction/database.h"
#include "transaction/transaction.h"
#include "types/identifier.h"
#include "types/text.h"

namespace walshift::sql {

Oid CatalogNameResolver::find_relation_oid(std::string_view schema_name,
                                           std::string_view name) const {
  const VirtualTableRegistry& virtual_tables = session_.get_virtual_tables();
  if (const auto* table =
          virtual_tables.find_table(schema_name.empty() ? "pg_catalog" : schema_name, name)) {
    return table->oid;
  }
  const auto [table, index, sequence] = session_.get_transaction().get_catalog()->resolve_relation(
      schema_name, name, session_.get_search_path());
  return sequence ? sequence->oid : index ? index->oid : table ? table->oid : kInvalidOid;
}

Oid CatalogNameResolver::resolve_object_name(Oid alias_type, std::string_view name) const {
  if (alias_type == types::kRegproc || alias_type == types::kRegprocedure) {
    if (const Oid oid = find_routine_by_text(name, alias_type == types::kRegprocedure, session_)) {
      return oid;
    }
  }
  if (alias_type == types::kRegprocedure) {
    return resolve_function_signature(session_.get_functions(), name);
  }
  std::vector<std::string> names = types::split_identifiers(name);
  if (names.size() == 3 && names[0] == session_.get_database_name()) {
    names.erase(names.begin());
  }
  if (alias_type == types::kRegnamespace && names.size() == 1) {
    if (const auto* schema = session_.get_transaction().get_catalog()->find_schema(names[0])) {
      return schema->oid;
    }
    throw Error(sql_state::kInvalidSchemaName, "schema \"{}\" does not exist", names[0]);
  }
  if (alias_type == types::kRegclass && names.size() <= 2) {
    if (const Oid oid = find_relation_oid(names.size() == 2 ? names[0] : "", names.back())) {
      if (checks_schema_usage_ &&
          session_.get_transaction().get_catalog()->find_sequence(oid) != nullptr) {
        Authorizer(session_).check_relation_access(oid, privilege::kNone);
      }
      return oid;
    }
    throw Error(sql_state::kUndefinedTable, "relation \"{}\" does not exist", name);
  }
  if (alias_type == types::kRegproc && names.size() <= 2) {
    return resolve_function_name(
        session_.get_functions(),
        names.size() == 1 || names[0] == "pg_catalog" ? names.back() : name);
  }
  throw_unsupported(fmt::format("the {} name \"{}\"", types::format_type(alias_type), name));
}

Oid CatalogNameResolver::find_user_type(std::string_view name) const {
  name = types::trim_spaces(name);
  const bool is_array = name.ends_with("[]");
  name.remove_suffix(is_array ? 2 : 0);
  // Only the names of built-in types have several words or a modifier.
  if (!name.ends_with('"') && name.substr(name.rfind('"') + 1).find_first_of(" (") != name.npos) {
    return kInvalidOid;
  }
  const std::vector<std::string> names = types::split_identifiers(name);
  const Oid oid = session_.get_transaction().get_catalog()->resolve_user_type(
      names.size() > 1 ? names[0] : "", names.back(), session_.get_search_path());
  return is_array && oid != kInvalidOid && !types::is_array_type(oid) ? types::get_array_type(oid)
                                                                      : oid;
}

types::Value CatalogNameResolver::resolve_enum_label(Oid type, std::string_view label) const {
  transaction::Transaction& transaction = session_.get_transaction();
  const catalog::CatalogPtr catalog = transaction.get_newest_catalog();
  types::Value value = catalog->resolve_enum_label(type, label);
  const Oid label_oid = catalog->find_enum(type)->find_label(label)->oid;  // A rename keeps it.
  const auto find_label_version = [&](const catalog::Enum& version) {
    const auto match = std::ranges::find(version.labels, label_oid, &catalog::EnumLabel::oid);
    return match != version.labels.end() ? &*match : nullptr;
  };
  // The rows of the transaction's snapshot have the label's old name.
  if (const catalog::Enum* visible = transaction.get_catalog()->find_enum(type)) {
    if (const auto* old = find_label_version(*visible); old != nullptr && old->name != label) {
      throw Error(sql_state::kSerializationFailure,
                  "could not serialize access due to a concurrent rename of enum label \"{}\"",
                  old->name);
    }
  }
  if (transaction.create_savepoint().catalog_change_count > 0) {
    const catalog::CatalogPtr committed_catalog = transaction.get_database().get_catalog();
    if (const catalog::Enum* committed = committed_catalog->find_enum(type);
        committed != nullptr && find_label_version(*committed) == nullptr) {
      constexpr SqlState kUnsafeNewEnumValueUsage = "55P04";
      throw Error(kUnsafeNewEnumValueUsage, "unsafe use of new value \"{}\" of enum type {}", label,
                  committed->name)
          .with_hint("New enum values must be committed before they can be used.");
    }
  }
  return value;
}

types::RowFields CatalogNameResolver::resolve_row_type(Oid type) const {
  const catalog::Catalog& catalog = *session_.get_transaction().get_catalog();
  // Casts and input functions cannot evaluate constraints.
  if (const std::optional<catalog::RowType> row_type = catalog.find_row_type(type)) {
    for (const catalog::Column& column : row_type->columns) {
      if (const catalog::Domain* domain = find_constrained_domain(column, catalog)) {
        throw_unsupported(
            fmt::format("a conversion to row type {}, whose domain {} has constraints,",
                        row_type->name, domain->name));
      }
    }
  }
  return catalog.resolve_row_type(type);
}

std::optional<std::string> CatalogNameResolver::find_object_name(Oid alias_type, Oid oid) const {
  const catalog::CatalogPtr catalog = session_.get_transaction().get_catalog();
  if (alias_type == types::kRegnamespace && catalog->find_schema(oid) != nullptr) {
    return types::quote_identifier(catalog->find_schema(oid)->name);
  }
  if (alias_type == types::kRegtype && catalog->find_type_schema(oid) != kInvalidOid) {
    return catalog->format_type(oid, session_.get_search_path());
  }
  if (const catalog::Routine* routine = catalog->find_routine(oid);
      routine != nullptr && (alias_type == types::kRegproc || alias_type == types::kRegprocedure)) {
    return alias_type == types::kRegproc ? format_regproc(*routine, *catalog, session_)
                                         : format_signature(*routine, *catalog, session_);
  }
  if (alias_type == types::kRegproc) {
    return find_function_name(session_.get_functions(), oid);
  }
  if (alias_type == types::kRegprocedure) {
    return find_function_signature(session_.get_functions(), oid);
  }
  if (alias_type != types::kRegclass) {
    return std::nullopt;
  }
  const auto qualify_name = [&](std::string_view schema_name, std::string_view name) {
    const bool is_visible = find_relation_oid("", name) == oid;
    return (is_visible ? "" : types::quote_identifier(schema_name) + '.') +
           types::quote_identifier(name);
  };
  if (const auto* table = session_.get_virtual_tables().find_table(oid)) {
    return qualify_name(table->schema_name, table->name);
  }
  const auto [table, index, sequence] = catalog->find_relation(oid);
  if (sequence != nullptr) {
    return qualify_name(catalog->find_schema(sequence->schema_oid)->name, sequence->name);
  }
  if (table != nullptr) {
    return qualify_name(catalog->find_schema(table->schema_oid)->name,
                        index ? index->name : table->name);
  }
  return std::nullopt;
}

}  // namespace walshift::sql
