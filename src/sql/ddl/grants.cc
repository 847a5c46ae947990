#include <algorithm>

#include "sql/access/privileges.h"
#include "sql/ddl/access_statements.h"
#include "sql/ddl/composite_type.h"
#include "sql/ddl/domain.h"
#include "sql/ddl/enum.h"
#include "sql/ddl/routine.h"
#include "sql/ddl/statements.h"
#include "sql/parser/options.h"
#include "sql/parser/statement_name.h"

namespace walshift::sql::ddl {
namespace {

using catalog::Grant;

// Conflicts with itself and with DROP, but not with reads and writes of rows.
constexpr LockMode kGrantLockMode = LockMode::kShareUpdateExclusive;

void change_grant(std::vector<Grant>& grants, Oid grantee_oid, Privileges privileges,
                  bool is_grant) {
  auto grant = std::ranges::find(grants, grantee_oid, &Grant::grantee_oid);
  if (grant == grants.end()) {
    grant = grants.insert(grant, Grant{grantee_oid});
  }
  grant->privileges = is_grant ? grant->privileges | privileges : grant->privileges & ~privileges;
  if (grant->privileges == privilege::kNone) {
    grants.erase(grant);
  }
}

void append_schema_relations(Oid schema_oid, const auto& relations, std::vector<Oid>& oids) {
  for (const auto& [oid, relation] : relations) {
    if (relation->schema_oid == schema_oid) {
      oids.push_back(oid);
    }
  }
}

// Returns kInvalidOid only if `is_missing_ok`. The keyword TABLE also accepts the other kinds.
Oid open_secured_relation(const Node& range_variable, std::string_view keyword, LockMode mode,
                          bool is_missing_ok, Privileges privileges, Context& context) {
  const QualifiedName name = read_range_variable(range_variable);
  const catalog::Relation match = context.get_catalog().resolve_relation(
      name.schema_name, name.name, context.get_session().get_search_path());
  RelationKind kind = RelationKind::kTable;
  if (keyword == "SEQUENCE" || (keyword == "TABLE" && match.sequence != nullptr)) {
    kind = RelationKind::kSequence;
  } else if (keyword == "VIEW" || (match.table != nullptr && match.table->is_view())) {
    kind = RelationKind::kView;
  }
  const catalog::Relation relation =
      context.open_relation(name, kind, mode, is_missing_ok, privileges);
  if (relation.sequence != nullptr) {
    return relation.sequence->oid;
  }
  return relation.table != nullptr ? relation.table->oid : kInvalidOid;
}

std::vector<Oid> resolve_grant_targets(const Node& statement, Context& context) {
  const std::string keyword = describe_enumerator(statement["objtype"].get_string());
  std::vector<Oid> oids;
  for (const Node& object : statement["objects"]) {
    if (keyword == "DATABASE") {
      if (object.get_string() != context.get_session().get_database_name()) {
        throw Error(sql_state::kInvalidCatalogName, "database \"{}\" does not exist",
                    object.get_string());
      }
      oids.push_back(kDatabaseOid);
    } else if (keyword == "SCHEMA") {
      oids.push_back(context.open_schema(object.get_string()).oid);
    } else if (keyword != "TABLE" && keyword != "SEQUENCE" && !is_routine_keyword(keyword)) {
      throw_unsupported("a privilege ON " + keyword);
    } else if (statement["targtype"].get_string() == "ACL_TARGET_OBJECT") {
      oids.push_back(is_routine_keyword(keyword)
                         ? open_routine(object, LockMode::kAccessShare, context)->oid
                         : open_secured_relation(object, keyword, LockMode::kAccessShare, false,
                                                 privilege::kNone, context));
    } else {
      const Oid schema_oid = context.open_schema(object.get_string()).oid;
      context.get_authorizer().check_privilege(schema_oid, privilege::kUsage);
      if (keyword == "TABLE") {
        append_schema_relations(schema_oid, context.get_catalog().list_tables(), oids);
      } else if (is_routine_keyword(keyword)) {
        append_schema_relations(schema_oid, context.get_catalog().list_routines(), oids);
      } else {
        append_schema_relations(schema_oid, context.get_catalog().list_sequences(), oids);
      }
    }
  }
  return oids;
}

// An empty `list` is ALL PRIVILEGES.
Privileges read_privileges(const Node& list, const SecuredObject& object) {
  Privileges privileges = list.empty() ? object.grantable_privileges : privilege::kNone;
  for (const Node& element : list) {
    reject_fields(element, {{"cols", "a column privilege"}});
    const std::string& name = element["priv_name"].get_string();
    const Privileges parsed = parse_privilege(name);
    if ((parsed & object.grantable_privileges) == 0) {
      throw Error(
          parsed == privilege::kNone ? sql_state::kSyntaxError : sql_state::kInvalidGrantOperation,
          "invalid privilege type \"{}\" for {}", name, object.kind);
    }
    privileges |= parsed;
  }
  return privileges;
}

// Throws 42501 unless the session may give an object to `owner`, and the role `creator_oid` could
// create one in `container_oid`.
void check_transfer(const catalog::Role& owner, Oid creator_oid, Oid container_oid,
                    Context& context) {
  check_new_owner(owner, context);
  if (!context.get_authorizer().is_superuser()) {
    Authorizer(context.get_catalog(), creator_oid)
        .check_privilege(container_oid, privilege::kCreate);
  }
}

std::vector<Oid> open_grantees(const Node& statement, Context& context) {
  std::vector<Oid> grantee_oids;
  for (const Node& grantee : statement["grantees"]) {
    const bool is_public = grantee["roletype"].get_string() == "ROLESPEC_PUBLIC";
    grantee_oids.push_back(is_public ? kPublicRoleOid : open_role(grantee, context).oid);
  }
  return grantee_oids;
}

void check_grant_clauses(const Node& statement, Context& context) {
  reject_fields(statement, {{"grantor", "GRANTED BY"}});
  // The initial role is always a superuser, so the option gives it nothing.
  if (statement["grant_option"].get_boolean() &&
      (!statement["is_grant"].get_boolean() ||
       open_grantees(statement, context) != std::vector{kInitialRoleOid})) {
    throw_unsupported("GRANT OPTION");
  }
}

// The grants of a new object if its owner has no default grants, in the order of the grantees.
std::vector<Grant> list_built_in_grants(const SecuredObject& object, Oid owner_oid) {
  std::vector<Grant> grants;
  change_grant(grants, kPublicRoleOid, object.default_public_privileges, /*is_grant=*/true);
  change_grant(grants, owner_oid, object.grantable_privileges, /*is_grant=*/true);
  return grants;
}

// Applies the GrantStmt `action` to the default grants of a role for objects like `prototype`.
void change_default_grants(const Node& action, const SecuredObject& prototype, Oid role_oid,
                           Context& context) {
  const std::vector<Oid> grantee_oids = open_grantees(action, context);
  catalog::Role role = context.lock_role(role_oid);
  const std::vector<Grant> built_in_grants = prototype.schema_oid == kInvalidOid
                                                 ? list_built_in_grants(prototype, role_oid)
                                                 : std::vector<Grant>();
  auto entry = std::ranges::find_if(role.default_grants, [&](const catalog::DefaultGrants& other) {
    return other.schema_oid == prototype.schema_oid && other.object_kind == prototype.kind;
  });
  if (entry == role.default_grants.end()) {
    entry = role.default_grants.insert(
        entry, catalog::DefaultGrants{context.allocate_oid(), prototype.schema_oid,
                                      std::string(prototype.kind), built_in_grants});
  }
  std::vector<Grant>& grants = entry->grants;
  for (const Oid grantee_oid : grantee_oids) {
    change_grant(grants, grantee_oid, read_privileges(action["privileges"], prototype),
                 action["is_grant"].get_boolean());
  }
  std::ranges::sort(grants, {}, &Grant::grantee_oid);
  if (grants == built_in_grants) {
    role.default_grants.erase(entry);
  }
  context.put_object(std::move(role));
}

}  // namespace

void check_new_owner(const catalog::Role& owner, Context& context) {
  if (!context.get_authorizer().can_set_role(owner.oid)) {
    throw Error(sql_state::kInsufficientPrivilege, "must be member of role \"{}\"", owner.name);
  }
}

void initialize_access(Oid object_oid, Oid owner_oid, Context& context) {
  const catalog::Role& owner = owner_oid == kInitialRoleOid
                                   ? *find_role(context.get_catalog(), owner_oid)
                                   : context.lock_role(owner_oid);
  const SecuredObject object = describe_object(context.get_catalog(), object_oid);
  catalog::ObjectAccess access{object_oid, owner_oid, list_built_in_grants(object, owner_oid)};
  bool needs_entry =
      owner_oid != kInitialRoleOid || context.get_catalog().find_access(object_oid) != nullptr;
  std::vector<Grant> schema_grants;
  for (const catalog::DefaultGrants& entry : owner.default_grants) {
    if (entry.object_kind == (object.kind == "view" ? "table" : object.kind) &&
        (entry.schema_oid == kInvalidOid || entry.schema_oid == object.schema_oid)) {
      (entry.schema_oid == kInvalidOid ? access.grants : schema_grants) = entry.grants;
      needs_entry = true;
    }
  }
  if (!needs_entry) {
    return;
  }
  for (const Grant& grant : schema_grants) {
    change_grant(access.grants, grant.grantee_oid, grant.privileges, /*is_grant=*/true);
  }
  std::ranges::sort(access.grants, {}, &Grant::grantee_oid);
  for (const Grant& grant : access.grants) {
    if (grant.grantee_oid != kPublicRoleOid) {
      context.lock_role(grant.grantee_oid);
    }
  }
  context.put_object(std::move(access));
}

void assign_owner(Oid object_oid, Oid owner_oid, Context& context) {
  catalog::ObjectAccess access = describe_object(context.get_catalog(), object_oid).access;
  if (access.owner_oid == owner_oid) {
    return;
  }
  context.lock_role(owner_oid);
  for (const Grant& grant : std::exchange(access.grants, {})) {
    change_grant(access.grants,
                 grant.grantee_oid == access.owner_oid ? owner_oid : grant.grantee_oid,
                 grant.privileges, /*is_grant=*/true);
  }
  access.owner_oid = owner_oid;
  context.put_object(std::move(access));
}

std::string execute_grant(const Node& statement, Context& context) {
  check_grant_clauses(statement, context);
  const bool is_grant = statement["is_grant"].get_boolean();
  const std::vector<Oid> object_oids = resolve_grant_targets(statement, context);
  const std::vector<Oid> grantee_oids = open_grantees(statement, context);
  for (const Oid oid : object_oids) {
    // The first check keeps other roles from taking the lock, and the second sees a new owner.
    context.get_authorizer().check_privilege(oid, privilege::kOwnership);
    context.get_transaction().get_object_locker().lock_object(oid, kGrantLockMode);
    SecuredObject object = describe_object(context.get_catalog(), oid);
    if (object.kind.empty()) {
      continue;  // Dropped during the wait for the lock.
    }
    context.get_authorizer().check_privilege(oid, privilege::kOwnership);
    const Privileges privileges = read_privileges(statement["privileges"], object);
    for (const Oid grantee_oid : grantee_oids) {
      change_grant(object.access.grants, grantee_oid, privileges, is_grant);
    }
    context.put_object(std::move(object.access));
  }
  return is_grant ? "GRANT" : "REVOKE";
}

std::string execute_alter_default_privileges(const Node& statement, Context& context) {
  static const std::map<std::string, SecuredObject> kPrototypes = {
      {"TABLE", {.kind = "table", .grantable_privileges = privilege::kAllOnTable}},
      {"SEQUENCE", {.kind = "sequence", .grantable_privileges = privilege::kAllOnSequence}},
      {"FUNCTION",
       {.kind = "function",
        .grantable_privileges = privilege::kExecute,
        .default_public_privileges = privilege::kExecute}},
      {"SCHEMA", {.kind = "schema", .grantable_privileges = privilege::kAllOnSchema}}};
  const Node& action = statement["action"];
  check_grant_clauses(action, context);
  const std::string keyword = describe_enumerator(action["objtype"].get_string());
  if (!kPrototypes.contains(keyword)) {
    throw_unsupported("a privilege ON " + keyword);
  }
  context.require_cluster_version_4("ALTER DEFAULT PRIVILEGES");
  const auto options = read_options(statement["options"]);
  std::vector<Oid> schema_oids{kInvalidOid};
  if (options.contains("schemas")) {
    if (keyword == "SCHEMA") {
      throw Error(sql_state::kInvalidGrantOperation,
                  "cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS");
    }
    schema_oids.clear();
    for (const Node& name : *options.at("schemas")) {
      schema_oids.push_back(context.open_schema(name.get_string()).oid);
    }
  }
  lock_roles(context);
  std::vector<Oid> role_oids{context.get_session().get_role_oid()};
  if (options.contains("roles")) {
    role_oids.clear();
    for (const Node& specification : *options.at("roles")) {
      role_oids.push_back(open_role(specification, context).oid);
    }
  }
  SecuredObject prototype = kPrototypes.at(keyword);
  for (const Oid role_oid : role_oids) {
    if (!context.get_authorizer().has_privileges_of(role_oid)) {
      throw Error(sql_state::kInsufficientPrivilege,
                  "permission denied to change default privileges");
    }
    for (const Oid schema_oid : schema_oids) {
      prototype.schema_oid = schema_oid;
      change_default_grants(action, prototype, role_oid, context);
    }
  }
  return "ALTER DEFAULT PRIVILEGES";
}

std::string execute_alter_owner(const Node& statement, Context& context) {
  const std::string keyword = describe_enumerator(statement["objectType"].get_string());
  if (keyword != "SCHEMA" && keyword != "PUBLICATION" && keyword != "TYPE" && keyword != "DOMAIN" &&
      !is_routine_keyword(keyword)) {
    throw_unsupported(fmt::format("ALTER {} ... OWNER TO", keyword));
  }
  const std::string& name = statement["object"].get_string();
  const catalog::Role& owner = open_role(statement["newowner"], context);
  if (keyword == "SCHEMA") {
    const Oid oid = context.open_schema(name).oid;
    context.get_transaction().get_object_locker().lock_object(oid, kGrantLockMode);
    context.get_authorizer().check_privilege(oid, privilege::kOwnership);
    check_transfer(owner, context.get_session().get_role_oid(), kDatabaseOid, context);
    assign_owner(oid, owner.oid, context);
  } else if (keyword != "PUBLICATION") {
    const Node& name_node = statement["object"];
    const auto* domain =
        keyword == "DOMAIN" ? open_domain(name_node, kGrantLockMode, context) : nullptr;
    if (keyword == "DOMAIN" && domain == nullptr) {
      throw make_missing_domain_error(name_node, context);
    }
    const auto* composite =
        keyword == "TYPE" ? open_composite_type(name_node, kGrantLockMode, context) : nullptr;
    const Oid oid = domain != nullptr      ? domain->oid
                    : composite != nullptr ? composite->oid
                    : keyword == "TYPE"    ? open_enum(name_node, kGrantLockMode, context)->oid
                                           : open_routine(name_node, kGrantLockMode, context)->oid;
    check_transfer(owner, owner.oid, describe_object(context.get_catalog(), oid).schema_oid,
                   context);
    assign_owner(oid, owner.oid, context);
  } else {
    const catalog::Publication& publication = *open_publication(name, context);
    check_transfer(owner, owner.oid, kDatabaseOid, context);
    if (!context.get_authorizer().is_superuser()) {
      check_publication_scope(publication, Authorizer(context.get_catalog(), owner.oid));
    }
    assign_owner(publication.oid, owner.oid, context);
  }
  return "ALTER " + keyword;
}

std::string execute_alter_relation_owner(const Node& statement, Context& context) {
  const std::string keyword = describe_enumerator(statement["objtype"].get_string());
  if (keyword != "TABLE" && keyword != "SEQUENCE" && keyword != "VIEW") {
    throw_unsupported(fmt::format("ALTER {} ... OWNER TO", keyword));
  }
  const Oid oid =
      open_secured_relation(statement["relation"], keyword, LockMode::kAccessExclusive,
                            statement["missing_ok"].get_boolean(), privilege::kOwnership, context);
  if (oid == kInvalidOid) {
    return "ALTER " + keyword;
  }
  const catalog::Role& owner = open_role(statement["cmds"].at(0)["newowner"], context);
  if (const SecuredObject object = describe_object(context.get_catalog(), oid);
      object.access.owner_oid != owner.oid) {
    if (const catalog::Sequence* sequence = context.get_catalog().find_sequence(oid);
        sequence != nullptr && sequence->owner_table_oid != kInvalidOid) {
      throw_unsupported("changing the owner of a sequence that is linked to a table");
    }
    check_transfer(owner, owner.oid, object.schema_oid, context);
    assign_owner(oid, owner.oid, context);
    for (const catalog::Sequence& sequence : open_owned_sequences(oid, 0, context)) {
      assign_owner(sequence.oid, owner.oid, context);
    }
  }
  return "ALTER " + keyword;
}

}  // namespace walshift::sql::ddl
