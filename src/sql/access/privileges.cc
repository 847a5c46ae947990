#include "sql/access/privileges.h"

#include <algorithm>

#include "sql/session_context.h"
#include "transaction/transaction.h"

namespace walshift::sql {
namespace {

using namespace privilege;
using catalog::Catalog;
using catalog::Role;

// Both are indexed by bit number.
constexpr std::string_view kPrivilegeLetters = "arwdDxtUCTcX";
constexpr std::string_view kPrivilegeNames[] = {"insert",   "select",     "update",  "delete",
                                                "truncate", "references", "trigger", "usage",
                                                "create",   "temporary",  "connect", "execute"};

// The catalog stores this role only after it has become a member of another.
const Role& get_initial_role() {
  static const Role role{.oid = kInitialRoleOid,
                         .name = "postgres",
                         .is_superuser = true,
                         .can_login = true,
                         .can_replicate = true};
  return role;
}

std::string quote_role_name(const std::string& name) {
  std::string quoted = "\"";
  bool needs_quotes = false;
  for (const char character : name) {
    needs_quotes |= std::isalnum(static_cast<unsigned char>(character)) == 0 && character != '_';
    quoted.append(character == '"' ? 2 : 1, character);
  }
  return needs_quotes ? quoted + '"' : name;
}

}  // namespace

SecuredObject describe_object(const Catalog& catalog, Oid oid) {
  SecuredObject object;
  Privileges public_privileges = kNone;
  if (const catalog::Relation relation = catalog.find_relation(oid); relation.table != nullptr) {
    oid = relation.table->oid;
    object = {get_kind_name(relation.table->get_kind()), relation.table->name,
              relation.table->schema_oid, kAllOnTable};
  } else if (const catalog::Sequence* sequence = relation.sequence) {
    object = {"sequence", sequence->name, sequence->schema_oid, kAllOnSequence};
  } else if (const catalog::Schema* schema = catalog.find_schema(oid)) {
    object = {"schema", schema->name, kInvalidOid, kAllOnSchema};
    public_privileges = oid < catalog::kFirstUserOid ? kUsage : kNone;
  } else if (const catalog::Enum* type = catalog.find_enum(oid)) {
    object = {"type", type->name, type->schema_oid};
  } else if (const catalog::CompositeType* type = catalog.find_composite_type(oid)) {
    object = {"type", type->name, type->schema_oid};
  } else if (const catalog::Domain* domain = catalog.find_domain(oid)) {
    object = {"type", domain->name, domain->schema_oid};
  } else if (const catalog::Routine* routine = catalog.find_routine(oid)) {
    object = {"function", routine->name, routine->schema_oid, kExecute};
    public_privileges = kExecute;
  } else if (catalog.get_publications().contains(oid)) {
    object = {"publication", catalog.get_publications().at(oid)->name};
  } else if (oid == kDatabaseOid) {
    object = {"database", "of this cluster", kInvalidOid, kCreate | kTemporary | kConnect};
    public_privileges = kTemporary | kConnect;
  }
  object.default_public_privileges = public_privileges;
  if (const catalog::ObjectAccess* access = catalog.find_access(oid)) {
    object.access = *access;
    return object;
  }
  object.access = {oid, kInitialRoleOid, {{kInitialRoleOid, object.grantable_privileges}}};
  if (public_privileges != kNone) {
    auto& grants = object.access.grants;
    grants.insert(public_privileges == kExecute ? grants.begin() : grants.end(),
                  {kPublicRoleOid, public_privileges});
  }
  return object;
}

Oid get_owner_oid(const Catalog& catalog, Oid object_oid) {
  return describe_object(catalog, object_oid).access.owner_oid;
}

std::string get_owner_name(const Catalog& catalog, Oid object_oid) {
  return get_role_name(catalog, get_owner_oid(catalog, object_oid));
}

std::string format_grant_role(const Catalog& catalog, Oid role_oid) {
  return role_oid == kPublicRoleOid ? "" : quote_role_name(get_role_name(catalog, role_oid));
}

std::vector<const catalog::DefaultGrants*> list_default_grants(const Catalog& catalog,
                                                               const Role& role) {
  std::vector<const catalog::DefaultGrants*> entries;
  for (const catalog::DefaultGrants& entry : role.default_grants) {
    if (entry.schema_oid == kInvalidOid || catalog.find_schema(entry.schema_oid) != nullptr) {
      entries.push_back(&entry);
    }
  }
  return entries;
}

std::vector<std::string> format_grants(const Catalog& catalog,
                                       const catalog::ObjectAccess& access) {
  std::vector<std::string> items;
  for (const catalog::Grant& grant : access.grants) {
    std::string letters;
    for (size_t bit = 0; bit < kPrivilegeLetters.size(); ++bit) {
      if ((grant.privileges >> bit & 1) != 0) {
        letters += kPrivilegeLetters[bit];
      }
    }
    items.push_back(fmt::format("{}={}/{}", format_grant_role(catalog, grant.grantee_oid), letters,
                                format_grant_role(catalog, access.owner_oid)));
  }
  return items;
}

Privileges parse_privilege(std::string_view name) {
  const auto* match = std::ranges::find(kPrivilegeNames, name == "temp" ? "temporary" : name);
  return match == std::end(kPrivilegeNames) ? kNone : Privileges{1} << (match - kPrivilegeNames);
}

const Role* find_role(const Catalog& catalog, Oid oid) {
  if (const auto entry = catalog.get_roles().find(oid); entry != catalog.get_roles().end()) {
    return entry->second.get();
  }
  return oid == kInitialRoleOid ? &get_initial_role() : nullptr;
}

const Role* find_role(const Catalog& catalog, std::string_view name) {
  return name == get_initial_role().name ? find_role(catalog, kInitialRoleOid)
                                         : catalog.find_role(name);
}

const Role& require_role(const Catalog& catalog, std::string_view name) {
  if (const Role* role = find_role(catalog, name)) {
    return *role;
  }
  throw Error(sql_state::kUndefinedObject, "role \"{}\" does not exist", name);
}

std::vector<const Role*> list_roles(const Catalog& catalog) {
  std::vector<const Role*> roles{find_role(catalog, kInitialRoleOid)};
  for (const auto& [oid, role] : catalog.get_roles()) {
    if (oid != kInitialRoleOid) {
      roles.push_back(role.get());
    }
  }
  return roles;
}

std::string get_role_name(const Catalog& catalog, Oid oid) {
  const Role* role = find_role(catalog, oid);
  return role != nullptr ? role->name : fmt::format("unknown (OID={})", oid);
}

Authorizer::Authorizer(const Catalog& catalog, Oid role_oid)
    : catalog_(catalog), role_(find_role(catalog, role_oid)) {}

Authorizer::Authorizer(const Catalog& catalog, catalog::CatalogPtr newest_catalog, Oid role_oid)
    : catalog_(catalog),
      newest_catalog_(std::move(newest_catalog)),
      role_(find_role(*newest_catalog_, role_oid)) {}

Authorizer::Authorizer(SessionContext& session, Oid role_oid)
    : catalog_(*session.get_transaction().get_catalog()),
      newest_catalog_(session.get_transaction().get_newest_catalog()),
      role_(find_role(*newest_catalog_, role_oid)) {}

Authorizer::Authorizer(SessionContext& session) : Authorizer(session, session.get_role_oid()) {}

bool Authorizer::is_member_of(Oid role_oid, bool requires_inheritance) const {
  if (role_ == nullptr || role_->oid == role_oid) {
    return role_ != nullptr;
  }
  std::vector<Oid> ancestor_oids;
  const auto add_parents = [&](const Role& role) {
    for (const Oid oid : role.parent_oids) {
      if ((role.inherits || !requires_inheritance) && std::ranges::count(ancestor_oids, oid) == 0) {
        ancestor_oids.push_back(oid);
      }
    }
  };
  add_parents(*role_);
  for (size_t visited_count = 0; visited_count < ancestor_oids.size();) {
    if (const Role* ancestor = find_role(get_newest_catalog(), ancestor_oids[visited_count++])) {
      add_parents(*ancestor);
    }
  }
  return std::ranges::count(ancestor_oids, role_oid) != 0;
}

bool Authorizer::can_set_role(Oid role_oid) const {
  return is_superuser() || is_member_of(role_oid, /*requires_inheritance=*/false);
}

bool Authorizer::has_privileges_of(Oid role_oid) const {
  return is_superuser() || is_member_of(role_oid, /*requires_inheritance=*/true);
}

bool Authorizer::has_privilege(Oid object_oid, Privileges privileges) const {
  const auto is_permitted = [&](const catalog::ObjectAccess& access) {
    return ((privileges & kOwnership) != 0 && has_privileges_of(access.owner_oid)) ||
           std::ranges::any_of(access.grants, [&](const catalog::Grant& grant) {
             return (grant.privileges & privileges) != 0 &&
                    (grant.grantee_oid == kPublicRoleOid || has_privileges_of(grant.grantee_oid));
           });
  };
  if (is_superuser()) {
    return true;
  }
  if (const catalog::ObjectAccess* access = get_newest_catalog().find_access(object_oid)) {
    return is_permitted(*access);
  }
  // The object has default grants, or was dropped after the snapshot.
  const SecuredObject object = describe_object(get_newest_catalog(), object_oid);
  return is_permitted(object.kind.empty() ? describe_object(catalog_, object_oid).access
                                          : object.access);
}

void Authorizer::check_privilege(Oid object_oid, Privileges privileges) const {
  if (!has_privilege(object_oid, privileges)) {
    const SecuredObject object = describe_object(catalog_, object_oid);
    throw Error(sql_state::kInsufficientPrivilege, "{} {} {}",
                privileges == kOwnership ? "must be owner of" : "permission denied for",
                object.kind, object.name);
  }
}

void Authorizer::check_relation_access(Oid relation_oid, Privileges privileges) const {
  const catalog::Relation relation = catalog_.find_relation(relation_oid);
  if (relation.table == nullptr && relation.sequence == nullptr) {
    throw Error(sql_state::kUndefinedTable, "relation with OID {} does not exist", relation_oid);
  }
  check_privilege(
      relation.table != nullptr ? relation.table->schema_oid : relation.sequence->schema_oid,
      kUsage);
  if (privileges != kNone) {
    check_privilege(relation_oid, privileges);
  }
}

void Authorizer::check_superuser(std::string_view action) const {
  if (!is_superuser()) {
    throw Error(sql_state::kInsufficientPrivilege, "permission denied to {}", action)
        .with_detail("This needs the SUPERUSER attribute.");
  }
}

void Authorizer::check_replication(std::string_view action) const {
  if (!is_superuser() && (role_ == nullptr || !role_->can_replicate)) {
    throw Error(sql_state::kInsufficientPrivilege, "permission denied to {}", action)
        .with_detail("This needs the REPLICATION attribute.");
  }
}

}  // namespace walshift::sql
