// The catalogs of installed and available extensions.
#include "sql/functions/extensions.h"
#include "sql/system/relation_builder.h"

namespace walshift::sql::system {
namespace {

using catalog::Catalog;

void add_extension_rows(const Catalog& catalog, RowBuilder& rows) {
  for (const AvailableExtension& available : list_available_extensions()) {
    if (const auto [schema, extension] = find_installed_extension(catalog, available.name);
        extension != nullptr) {
      rows.add_row({{"oid", extension->oid},
                    {"extname", available.name},
                    {"extowner", extension->owner_oid},
                    {"extnamespace", schema->oid},
                    {"extversion", available.version}});
    }
  }
}

void add_available_extension_rows(const Catalog& catalog, RowBuilder& rows) {
  for (const AvailableExtension& available : list_available_extensions()) {
    const bool is_installed = find_installed_extension(catalog, available.name).schema != nullptr;
    rows.add_row({{"name", available.name},
                  {"default_version", available.version},
                  {"installed_version", make_nullable(is_installed, available.version)},
                  {"comment", available.comment}});
  }
}

}  // namespace

void add_extension_catalogs(VirtualTableRegistry& tables, FunctionRegistry& functions) {
  const RelationDefinition available{
      "pg_available_extensions", kInvalidOid,
      "name:name default_version:text installed_version:text comment:text",
      add_available_extension_rows};
  add_table_function(functions, available);
  add_relations(tables, "pg_catalog",
                {available,
                 {"pg_extension", kExtensionCatalogOid,
                  "oid:oid extname:name extowner:oid extnamespace:oid extrelocatable:bool=t "
                  "extversion:text extconfig:_oid extcondition:_text",
                  add_extension_rows}});
}

}  // namespace walshift::sql::system
