#pragma once

#include <span>

#include "catalog/catalog.h"

// The extensions that CREATE EXTENSION accepts. Their functions are built in, and a call needs the
// extension to be installed.
namespace walshift::sql {

struct AvailableExtension {
  std::string_view name;
  std::string_view version;
  std::string_view comment;
  std::vector<std::string_view> function_names;
  std::vector<std::string_view> unsupported_function_names;
};

std::span<const AvailableExtension> list_available_extensions();
// These return nullptr if there is no match.
const AvailableExtension* find_available_extension(std::string_view name);
const AvailableExtension* find_extension_of_function(std::string_view function_name);
// Also finds the extension's synonym of a built-in function, which only its schema selects.
const AvailableExtension* find_called_extension(std::span<const std::string> qualified_name);

// Both pointers are null unless the extension is installed.
struct InstalledExtension {
  const catalog::Schema* schema = nullptr;
  const catalog::Extension* extension = nullptr;
};
InstalledExtension find_installed_extension(const catalog::Catalog& catalog, std::string_view name);
InstalledExtension find_installed_extension(const catalog::Catalog& catalog, Oid oid);

// Returns nullptr unless `function_name` belongs to an installed extension.
const catalog::Schema* find_function_schema(const catalog::Catalog& catalog,
                                            std::string_view function_name);

}  // namespace walshift::sql
