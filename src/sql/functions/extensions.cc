#include "sql/functions/extensions.h"

#include <absl/algorithm/container.h>

namespace walshift::sql {
namespace {

InstalledExtension find_installed_by(const catalog::Catalog& catalog, const auto& key,
                                     auto member) {
  for (const auto& [oid, schema] : catalog.get_schemas()) {
    if (const auto match = std::ranges::find(schema->extensions, key, member);
        match != schema->extensions.end()) {
      return {schema.get(), &*match};
    }
  }
  return {};
}

}  // namespace

std::span<const AvailableExtension> list_available_extensions() {
  static const AvailableExtension kExtensions[] = {
      // It only permits scalar keys beside the others of a GIN index.
      {"btree_gin", "1.3", "support for indexing common datatypes in GIN"},
      // Its views and functions are built in, and work without it.
      {"pg_stat_statements", "1.12",
       "track planning and execution statistics of all SQL statements executed"},
      // Only for its operator class gin_trgm_ops.
      {"pg_trgm",
       "1.6",
       "text similarity measurement and index searching based on trigrams",
       {},
       {"set_limit", "show_limit", "show_trgm", "similarity", "strict_word_similarity",
        "word_similarity"}},
      {"pgcrypto",
       "1.4",
       "cryptographic functions",
       {"digest", "gen_random_bytes", "hmac"},
       {"armor", "crypt", "dearmor", "decrypt", "decrypt_iv", "encrypt", "encrypt_iv", "fips_mode",
        "gen_salt", "pgp_armor_headers", "pgp_key_id", "pgp_pub_decrypt", "pgp_pub_decrypt_bytea",
        "pgp_pub_encrypt", "pgp_pub_encrypt_bytea", "pgp_sym_decrypt", "pgp_sym_decrypt_bytea",
        "pgp_sym_encrypt", "pgp_sym_encrypt_bytea"}},
      {"uuid-ossp",
       "1.1",
       "generate universally unique identifiers (UUIDs)",
       {"uuid_generate_v1", "uuid_generate_v1mc", "uuid_generate_v3", "uuid_generate_v4",
        "uuid_generate_v5", "uuid_nil", "uuid_ns_dns", "uuid_ns_oid", "uuid_ns_url",
        "uuid_ns_x500"}}};
  return kExtensions;
}

const AvailableExtension* find_available_extension(std::string_view name) {
  const auto extensions = list_available_extensions();
  const auto match = std::ranges::find(extensions, name, &AvailableExtension::name);
  return match != extensions.end() ? &*match : nullptr;
}

const AvailableExtension* find_extension_of_function(std::string_view function_name) {
  for (const AvailableExtension& extension : list_available_extensions()) {
    if (absl::c_linear_search(extension.function_names, function_name) ||
        absl::c_linear_search(extension.unsupported_function_names, function_name)) {
      return &extension;
    }
  }
  return nullptr;
}

const AvailableExtension* find_called_extension(std::span<const std::string> qualified_name) {
  const bool is_synonym = qualified_name.size() == 2 && qualified_name[0] != "pg_catalog" &&
                          qualified_name[1] == "gen_random_uuid";
  return is_synonym ? find_available_extension("pgcrypto")
                    : find_extension_of_function(qualified_name.back());
}

InstalledExtension find_installed_extension(const catalog::Catalog& catalog,
                                            std::string_view name) {
  return find_installed_by(catalog, name, &catalog::Extension::name);
}

InstalledExtension find_installed_extension(const catalog::Catalog& catalog, Oid oid) {
  return find_installed_by(catalog, oid, &catalog::Extension::oid);
}

const catalog::Schema* find_function_schema(const catalog::Catalog& catalog,
                                            std::string_view function_name) {
  const AvailableExtension* extension = find_extension_of_function(function_name);
  return extension != nullptr ? find_installed_extension(catalog, extension->name).schema : nullptr;
}

}  // namespace walshift::sql
