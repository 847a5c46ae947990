#include "sql/ddl/extension.h"

#include "sql/ddl/parameter_defaults.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/table_editor.h"
#include "sql/parser/options.h"
#include "sql/parser/parser.h"
#include "transaction/inverted_index.h"

namespace walshift::sql::ddl {
namespace {

using ExtensionNames = std::set<std::string_view>;

// Conflicts with itself and with DROP, but not with a definition that uses the extension.
constexpr LockMode kChangeLockMode = LockMode::kShareUpdateExclusive;

void lock_extension(std::string_view name, LockMode mode, Context& context) {
  context.lock_name(kDatabaseOid, fmt::format("extension {}", name), mode);
}

void add_used_extensions(const Node& node, ExtensionNames& names) {
  for (const Node& child : node) {
    add_used_extensions(child, names);
  }
  if (node.has_type("FuncCall")) {
    if (const auto* extension = find_called_extension(node["funcname"].get_strings())) {
      names.insert(extension->name);
    }
  }
}

ExtensionNames list_used_extensions(catalog::Table table) {
  ExtensionNames names;
  for (const std::string* expression : list_stored_expressions(table)) {
    add_used_extensions(*parse_expression(*expression), names);
  }
  if (std::ranges::count(table.indexes, catalog::IndexMethod::kGinTrigrams,
                         &catalog::Index::method) > 0) {
    names.insert("pg_trgm");
  }
  for (const catalog::Index& index : table.indexes) {
    for (size_t position = 0; index.is_inverted() && position < index.columns.size(); ++position) {
      if (!transaction::has_tokens(table, index, position)) {
        names.insert("btree_gin");
      }
    }
  }
  if (table.is_view()) {
    add_used_extensions(*parse_sql(table.view_query).front().root, names);
  }
  return names;
}

// Returns a copy of the schema, under the lock that its comments need too.
catalog::Schema lock_schema_contents(Oid oid, Context& context) {
  context.lock_relation(oid, kChangeLockMode);
  return *context.get_catalog().find_schema(oid);
}

Error make_missing_extension_error(std::string_view name) {
  return {sql_state::kUndefinedObject, "extension \"{}\" does not exist", name};
}

}  // namespace

std::string execute_create_extension(const Node& statement, Context& context) {
  const std::string& name = statement["extname"].get_string();
  const bool is_duplicate_ok = statement["if_not_exists"].get_boolean();
  // Every Rails schema that was dumped from PostgreSQL has this statement.
  if (name == "plpgsql") {
    context.throw_or_send_notice(is_duplicate_ok, Error(sql_state::kDuplicateObject,
                                                        "extension \"plpgsql\" already exists"));
    return "CREATE EXTENSION";
  }
  const AvailableExtension* available = find_available_extension(name);
  if (available == nullptr) {
    throw_unsupported(fmt::format("CREATE EXTENSION \"{}\"", name));
  }
  const auto is_installed = [&] {
    return find_installed_extension(context.get_catalog(), name).extension != nullptr;
  };
  if (!is_installed()) {
    context.require_cluster_version_4("CREATE EXTENSION");
    context.get_authorizer().check_privilege(kDatabaseOid, privilege::kCreate);
    lock_extension(name, kChangeLockMode, context);
  }
  if (is_installed()) {
    context.throw_or_send_notice(is_duplicate_ok, Error(sql_state::kDuplicateObject,
                                                        "extension \"{}\" already exists", name));
    return "CREATE EXTENSION";
  }
  const auto options = read_options(statement["options"]);
  if (options.contains("new_version") &&
      options.at("new_version")->get_string() != available->version) {
    throw_unsupported(fmt::format("a version of \"{}\" other than {}", name, available->version));
  }
  const Oid schema_oid = context.open_creation_schema(
      {.schema_name = options.contains("schema") ? options.at("schema")->get_string() : "",
       .name = name});
  catalog::Schema schema = lock_schema_contents(schema_oid, context);
  const Oid oid = context.allocate_oid();
  schema.extensions.push_back(
      {oid, name, context.lock_role(context.get_session().get_role_oid()).oid});
  context.put_object(std::move(schema));
  store_comment(schema_oid, {oid, 0, std::string(available->comment)}, context);
  return "CREATE EXTENSION";
}

InstalledExtension open_extension(const std::string& name, Context& context, bool is_missing_ok) {
  const auto find_owned_extension = [&] {
    const InstalledExtension installed = find_installed_extension(context.get_catalog(), name);
    if (installed.extension != nullptr &&
        !context.get_authorizer().has_privileges_of(installed.extension->owner_oid)) {
      throw Error(sql_state::kInsufficientPrivilege, "must be owner of extension {}", name);
    }
    return installed;
  };
  find_owned_extension();  // Another role must not get the lock.
  lock_extension(name, kChangeLockMode, context);
  const InstalledExtension installed = find_owned_extension();
  if (installed.extension == nullptr) {
    context.throw_or_send_notice(is_missing_ok, make_missing_extension_error(name));
  } else {
    lock_schema_contents(installed.schema->oid, context);
  }
  return installed;
}

void drop_extension(InstalledExtension installed, bool is_cascade, Context& context) {
  const catalog::Extension& extension = *installed.extension;
  lock_extension(extension.name, LockMode::kAccessExclusive, context);
  for (const auto& [oid, table] : context.get_catalog().list_tables()) {
    if (list_used_extensions(*table).contains(extension.name)) {
      const std::string dependent = (table->is_view() ? "view " : "table ") + table->name;
      if (is_cascade) {
        throw_unsupported(
            fmt::format("cascading from extension {} to {}", extension.name, dependent));
      }
      context.require_cascade(is_cascade, "extension " + extension.name, dependent);
    }
  }
  drop_routines_of_defaults(
      [&](const std::string& text) {
        ExtensionNames names;
        add_used_extensions(*parse_expression(text), names);
        return names.contains(extension.name);
      },
      "extension " + extension.name, is_cascade, context);
  catalog::Schema schema = lock_schema_contents(installed.schema->oid, context);
  std::erase_if(schema.extensions, [&](const auto& other) { return other.oid == extension.oid; });
  context.put_object(std::move(schema));
  store_comment(installed.schema->oid, {extension.oid}, context);
}

void lock_used_extensions(const catalog::Table& table, Context& context) {
  for (const std::string_view name : list_used_extensions(table)) {
    lock_extension(name, LockMode::kAccessShare, context);
    if (find_installed_extension(context.get_catalog(), name).extension == nullptr) {
      throw make_missing_extension_error(name);
    }
  }
}

}  // namespace walshift::sql::ddl
