#include "sql/ddl/context.h"

#include "common/checksum.h"
#include "sql/ddl/access_statements.h"
#include "sql/ddl/column_options.h"
#include "sql/ddl/enum.h"
#include "sql/ddl/extension.h"
#include "sql/ddl/routine_dependencies.h"
#include "sql/ddl/stored_sql.h"
#include "sql/ddl/temporary_table.h"
#include "sql/ddl/unicode_migration.h"
#include "sql/executor/enclosing_write.h"
#include "sql/executor/triggers.h"
#include "transaction/database.h"
#include "types/identifier.h"
#include "types/text.h"

namespace walshift::sql::ddl {
namespace {

// Lock ids above the range of OIDs.
constexpr uint64_t kPublicationsLockId = uint64_t{1} << 32;
constexpr uint64_t kNameLockFlag = uint64_t{1} << 63;

}  // namespace

const catalog::Catalog& Context::get_catalog() {
  const catalog::CatalogPtr& catalog = get_transaction().get_catalog();
  if (catalogs_.empty() || catalogs_.back() != catalog) {
    catalogs_.push_back(catalog);
  }
  return *catalog;
}

BindEnvironment Context::make_bind_environment() {
  return {get_catalog(),
          session_.get_functions(),
          &session_.get_virtual_tables(),
          session_.get_search_path(),
          nullptr,
          session_.get_format_options().enums,
          std::nullopt,
          session_.get_format_options().datetime_style};
}

void Context::lock_character_rules() {
  const auto is_new_catalog = [&] { return get_catalog().get_version() == 0; };
  if (is_new_catalog()) {
    get_transaction().get_object_locker().lock_object(kCharacterRulesLockId, LockMode::kShare);
    enables_unicode_rules_ = is_new_catalog();
  }
  if (!enables_unicode_rules_ && (is_new_catalog() || !get_catalog().has_unicode_rules())) {
    get_transaction().get_object_locker().lock_object(kCharacterRulesLockId,
                                                      LockMode::kRowExclusive);
  }
}

void Context::apply_change(const catalog::Change& change) {
  if (std::exchange(enables_unicode_rules_, false)) {
    enable_unicode_rules(get_transaction());
  }
  if (const catalog::Table* table = EnclosingWrite::is_using_table(session_, change.oid)
                                        ? get_catalog().find_table(change.oid)
                                        : nullptr) {
    throw Error(sql_state::kObjectInUse,
                "cannot change \"{}\" because it is being used by active queries in this session",
                table->name);
  }
  check_temporary_objects(change, *get_transaction().get_catalog());
  check_stored_sql_version(change, *this);
  if (const auto* table = std::get_if<catalog::TablePtr>(&change.object)) {
    check_reservable_columns(**table);
    lock_used_types(**table, *this);
    lock_used_extensions(**table, *this);
    lock_used_routines(**table, *this);
  }
  const auto is_secured_object = [&] {
    return !describe_object(*get_transaction().get_catalog(), change.oid).kind.empty();
  };
  const bool has_existed = is_secured_object();
  get_transaction().get_schema_writer().change_catalog({&change, 1});
  if (!has_existed && is_secured_object()) {
    initialize_access(change.oid, session_.get_role_oid(), *this);
  }
}

void Context::create_temporary_schema() {
  constexpr Oid kOid = catalog::kTemporarySchemaOid;
  if (std::exchange(enables_unicode_rules_, false)) {
    enable_unicode_rules(get_transaction());
  }
  const catalog::ObjectAccess access{
      kOid, kInitialRoleOid, {{kPublicRoleOid, privilege::kUsage | privilege::kCreate}}};
  for (const catalog::Change& change :
       {catalog::make_put_change(catalog::Schema{kOid, std::string(catalog::kTemporarySchemaName)}),
        catalog::Change{kOid, std::make_shared<const catalog::ObjectAccess>(access)}}) {
    get_transaction().get_schema_writer().change_catalog({&change, 1});
  }
}

void Context::throw_or_send_notice(bool is_notice, const Error& error) {
  if (!is_notice) {
    throw error;
  }
  has_skipped_object_ = true;
  session_.send_notice(NoticeSeverity::kNotice,
                       Error(error.get_state(), "{}, skipping", error.get_message()));
}

void Context::require_cluster_version_4(std::string_view feature) const {
  if (get_transaction().get_database().get_cluster_version() < kFormatVersion4) {
    throw Error(sql_state::kObjectNotInPrerequisiteState, "{} needs cluster version 4", feature)
        .with_hint("Upgrade all nodes first.");
  }
}

void Context::require_cascade(bool is_cascade, std::string_view object,
                              std::string_view dependent) {
  if (!is_cascade) {
    throw Error(sql_state::kDependentObjectsStillExist,
                "cannot drop {} because other objects depend on it", object)
        .with_detail(fmt::format("{} depends on {}", dependent, object))
        .with_hint("Use DROP ... CASCADE to drop the dependent objects too.");
  }
  session_.send_notice(NoticeSeverity::kNotice,
                       Error(sql_state::kSuccessfulCompletion, "drop cascades to {}", dependent));
}

void Context::check_table_not_in_use(const catalog::Table& table, std::string_view command) const {
  const auto is_read = [&](const catalog::Table* read_table) {
    return std::ranges::any_of(session_.get_table_readers(), [&](const TableReader* reader) {
      return reader->is_reading_table(read_table->oid);
    });
  };
  if (!table.is_view() &&
      std::ranges::any_of(get_transaction().get_catalog()->list_lineage(table), is_read)) {
    throw Error(sql_state::kObjectInUse,
                "cannot {} \"{}\" because it is being used by active queries in this session",
                command, table.name);
  }
  if (has_deferred_trigger_events(session_, table.oid) ||
      std::ranges::count(session_.get_deferred_checks().modes.pending_checks, table.oid,
                         &std::pair<Oid, Oid>::first) > 0) {
    throw Error(sql_state::kObjectInUse, "cannot {} \"{}\" because it has pending trigger events",
                command, table.name)
        .with_hint("Run SET CONSTRAINTS ALL IMMEDIATE first.");
  }
}

void Context::check_database_name(const QualifiedName& name) const {
  if (!name.database_name.empty() && name.database_name != session_.get_database_name()) {
    throw_unsupported("a cross-database reference");
  }
}

void Context::lock_relation(Oid oid, LockMode mode, transaction::WaitPolicy policy) {
  if (is_write_) {
    get_transaction().get_object_locker().lock_object(oid, mode, policy);
  } else {
    get_transaction().get_object_locker().lock_table(oid, mode, policy);
  }
}

catalog::Relation Context::open_relation(const QualifiedName& name,
                                         std::optional<RelationKind> kind, LockMode mode,
                                         bool is_missing_ok, Privileges privileges,
                                         transaction::WaitPolicy policy) {
  check_database_name(name);
  // The name can refer to another relation after the wait for the lock.
  for (Oid locked_oid = kInvalidOid;;) {
    const catalog::Relation relation =
        get_catalog().resolve_relation(name.schema_name, name.name, session_.get_search_path());
    if (!relation) {
      break;
    }
    if (kind && get_command_kind(relation.get_kind()) != kind) {
      throw Error(sql_state::kWrongObjectType, "\"{}\" is not {} {}", name.name,
                  kind == RelationKind::kIndex ? "an" : "a", get_kind_name(*kind));
    }
    const Oid oid = relation.table != nullptr ? relation.table->oid : relation.sequence->oid;
    get_authorizer().check_relation_access(oid, privileges);
    if (oid == locked_oid) {
      return relation;
    }
    lock_relation(oid, mode, policy);
    locked_oid = oid;
  }
  const bool is_qualified = !name.schema_name.empty();
  throw_or_send_notice(
      is_missing_ok,
      is_qualified && get_catalog().find_schema(name.schema_name) == nullptr
          ? Error(sql_state::kInvalidSchemaName, "schema \"{}\" does not exist", name.schema_name)
          : Error(kind == RelationKind::kIndex ? sql_state::kUndefinedObject
                                               : sql_state::kUndefinedTable,
                  "relation \"{}{}{}\" does not exist", name.schema_name, is_qualified ? "." : "",
                  name.name));
  return {};
}

const catalog::Table& Context::open_table(const Node& range_variable, LockMode mode,
                                          Privileges privileges) {
  return *open_relation(read_range_variable(range_variable), RelationKind::kTable, mode, false,
                        privileges)
              .table;
}

const catalog::Schema& Context::open_schema(std::string_view name) {
  for (const std::string& candidate : session_.get_search_path()) {
    if (name.empty() && candidate != catalog::kTemporarySchemaName &&
        get_catalog().find_schema(candidate) != nullptr) {
      name = candidate;
    }
  }
  if (name.empty()) {
    throw Error(sql_state::kInvalidSchemaName, "no schema has been selected to create in");
  }
  lock_name(kInvalidOid, name, LockMode::kAccessShare);
  const catalog::Schema* schema = get_catalog().find_schema(name);
  if (schema == nullptr) {
    throw Error(sql_state::kInvalidSchemaName, "schema \"{}\" does not exist", name);
  }
  return *schema;
}

Oid Context::open_creation_schema(const QualifiedName& name) {
  check_database_name(name);
  if (const auto& path = session_.get_search_path();
      (name.schema_name.empty() && !path.empty() ? path[0] : name.schema_name) ==
      catalog::kTemporarySchemaName) {
    throw_unsupported("this use of the schema pg_temp");
  }
  const catalog::Schema& schema = open_schema(name.schema_name);
  if (schema.is_system()) {
    throw Error(sql_state::kInsufficientPrivilege, "permission denied to create \"{}.{}\"",
                schema.name, name.name);
  }
  get_authorizer().check_privilege(schema.oid, privilege::kCreate);
  return schema.oid;
}

void Context::lock_name(Oid schema_oid, std::string_view name, LockMode mode) {
  if (schema_oid == catalog::kTemporarySchemaOid) {
    return;  // Each session has its own names.
  }
  get_transaction().get_object_locker().lock_object(
      compute_checksum(name, schema_oid) | kNameLockFlag, mode);
}

const catalog::Role& Context::lock_role(Oid oid) {
  get_transaction().get_object_locker().lock_object(oid, LockMode::kAccessShare);
  if (const catalog::Role* role = find_role(get_catalog(), oid)) {
    return *role;
  }
  throw Error(sql_state::kUndefinedObject, "role {} was concurrently dropped", oid);
}

void Context::lock_publications() {
  get_transaction().get_object_locker().lock_object(kPublicationsLockId,
                                                    LockMode::kAccessExclusive);
}

bool Context::reserve_relation_name(Oid schema_oid, std::string_view name, bool is_duplicate_ok) {
  get_authorizer().check_privilege(schema_oid, privilege::kCreate);
  lock_name(schema_oid, name, LockMode::kAccessExclusive);
  if (get_catalog().find_composite_type(schema_oid, name) != nullptr) {
    throw_or_send_notice(is_duplicate_ok,
                         Error(sql_state::kDuplicateTable, "relation \"{}\" already exists", name));
    return false;
  }
  if (get_catalog().find_enum(schema_oid, name) != nullptr ||
      get_catalog().find_domain(schema_oid, name) != nullptr) {
    throw Error(sql_state::kDuplicateObject, "type \"{}\" already exists", name);
  }
  if (!get_catalog().find_relation(schema_oid, name)) {
    return true;
  }
  throw_or_send_notice(is_duplicate_ok,
                       Error(sql_state::kDuplicateTable, "relation \"{}\" already exists", name));
  return false;
}

std::string Context::generate_relation_name(const catalog::Table& table,
                                            std::string_view column_names, std::string_view label) {
  get_authorizer().check_privilege(table.schema_oid, privilege::kCreate);
  return generate_name(table.name, column_names, label, [&](const std::string& name) {
    lock_name(table.schema_oid, name, LockMode::kAccessExclusive);
    return name != table.name && table.find_index(name) == nullptr && !table.has_constraint(name) &&
           !get_catalog().find_relation(table.schema_oid, name);
  });
}

std::string generate_name(std::string_view table_name, std::string_view column_names,
                          std::string_view label,
                          const std::function<bool(const std::string&)>& is_available) {
  const std::string_view separator = column_names.empty() ? "" : "_";
  for (int attempt = 0;; ++attempt) {
    const std::string suffix =
        fmt::format("_{}{}", label, attempt == 0 ? "" : std::to_string(attempt));
    size_t table_size = table_name.size();
    size_t columns_size = column_names.size();
    while (table_size + separator.size() + columns_size + suffix.size() > types::kMaxNameSize) {
      --(table_size > columns_size ? table_size : columns_size);
    }
    std::string name =
        fmt::format("{}{}{}{}", types::get_byte_prefix(table_name, table_size), separator,
                    types::get_byte_prefix(column_names, columns_size), suffix);
    if (is_available(name)) {
      return name;
    }
  }
}

void check_constraint_name(const catalog::Table& table, std::string_view name) {
  if (table.has_constraint(name)) {
    throw Error(sql_state::kDuplicateObject, "constraint \"{}\" for relation \"{}\" already exists",
                name, table.name);
  }
}

std::vector<catalog::AttributeNumber> resolve_columns(const catalog::Table& table,
                                                      const std::vector<std::string>& names) {
  std::vector<catalog::AttributeNumber> columns;
  columns.reserve(names.size());
  for (const std::string& name : names) {
    columns.push_back(require_column(table, name).number);
  }
  return columns;
}

}  // namespace walshift::sql::ddl
