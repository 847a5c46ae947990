#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.h"

// Decides what a role may do. Thread-safe. Returned pointers and views live as long as the catalog.
namespace walshift::sql {

class SessionContext;

// The bits are in the order in which PostgreSQL prints privileges.
using Privileges = uint32_t;
namespace privilege {
inline constexpr Privileges kNone = 0;
inline constexpr Privileges kInsert = 1 << 0;
inline constexpr Privileges kSelect = 1 << 1;
inline constexpr Privileges kUpdate = 1 << 2;
inline constexpr Privileges kDelete = 1 << 3;
inline constexpr Privileges kTruncate = 1 << 4;
inline constexpr Privileges kReferences = 1 << 5;
inline constexpr Privileges kTrigger = 1 << 6;
inline constexpr Privileges kUsage = 1 << 7;
inline constexpr Privileges kCreate = 1 << 8;
inline constexpr Privileges kTemporary = 1 << 9;
inline constexpr Privileges kConnect = 1 << 10;
inline constexpr Privileges kExecute = 1 << 11;
inline constexpr Privileges kOwnership = 1 << 30;  // Cannot be granted.
inline constexpr Privileges kAllOnTable =
    kInsert | kSelect | kUpdate | kDelete | kTruncate | kReferences | kTrigger;
inline constexpr Privileges kAllOnSequence = kSelect | kUpdate | kUsage;
inline constexpr Privileges kAllOnSchema = kUsage | kCreate;
}  // namespace privilege

inline constexpr Oid kPublicRoleOid = kInvalidOid;
// The only database, with the OID of its PostgreSQL namesake.
inline constexpr Oid kDatabaseOid = 5;

// A database, schema, relation or publication with its owner and grants, or their defaults.
struct SecuredObject {
  std::string_view kind;  // As in error messages. Empty if there is no such object.
  std::string_view name;
  Oid schema_oid = kInvalidOid;
  Privileges grantable_privileges = privilege::kNone;
  catalog::ObjectAccess access;
  Privileges default_public_privileges = privilege::kNone;
};

// An index stands for its table.
SecuredObject describe_object(const catalog::Catalog& catalog, Oid oid);
Oid get_owner_oid(const catalog::Catalog& catalog, Oid object_oid);
std::string get_owner_name(const catalog::Catalog& catalog, Oid object_oid);

// Returns the grants as PostgreSQL's aclitem texts, such as "reader=r/postgres".
std::vector<std::string> format_grants(const catalog::Catalog& catalog,
                                       const catalog::ObjectAccess& access);

// Omits the entries whose schema was dropped.
std::vector<const catalog::DefaultGrants*> list_default_grants(const catalog::Catalog& catalog,
                                                               const catalog::Role& role);

// Returns a role as an aclitem names it.
std::string format_grant_role(const catalog::Catalog& catalog, Oid role_oid);

// Returns kNone if `name`, in lower case, is not a privilege.
Privileges parse_privilege(std::string_view name);

// Unlike the catalog's own functions, these include the initial role. require_role throws 42704.
const catalog::Role* find_role(const catalog::Catalog& catalog, Oid oid);
const catalog::Role* find_role(const catalog::Catalog& catalog, std::string_view name);
const catalog::Role& require_role(const catalog::Catalog& catalog, std::string_view name);
std::vector<const catalog::Role*> list_roles(const catalog::Catalog& catalog);
std::string get_role_name(const catalog::Catalog& catalog, Oid oid);

// The rights of one role in one catalog, which must outlive it. A role that was dropped has those
// of PUBLIC. The check functions throw 42501.
class Authorizer {
 public:
  Authorizer(const catalog::Catalog& catalog, Oid role_oid);
  // For the objects of `catalog`, with the roles and grants of `newest_catalog`.
  Authorizer(const catalog::Catalog& catalog, catalog::CatalogPtr newest_catalog, Oid role_oid);
  // For the objects of the session's transaction, with the newest roles and grants: an old snapshot
  // must not restore a revoked privilege. Valid until the session next waits.
  Authorizer(SessionContext& session, Oid role_oid);
  // For the current role.
  explicit Authorizer(SessionContext& session);

  bool is_superuser() const { return role_ != nullptr && role_->is_superuser; }
  // Directly or indirectly. Unlike the next two functions, it makes no exception for a superuser.
  bool is_member_of(Oid role_oid, bool requires_inheritance) const;
  bool can_set_role(Oid role_oid) const;
  bool has_privileges_of(Oid role_oid) const;

  // Each of these needs any one of `privileges`.
  bool has_privilege(Oid object_oid, Privileges privileges) const;
  void check_privilege(Oid object_oid, Privileges privileges) const;
  // Also needs USAGE on the relation's schema, and only that for kNone.
  void check_relation_access(Oid relation_oid, Privileges privileges) const;

  // `action` completes "permission denied to ...".
  void check_superuser(std::string_view action) const;
  void check_replication(std::string_view action) const;

 private:
  const catalog::Catalog& get_newest_catalog() const {
    return newest_catalog_ != nullptr ? *newest_catalog_ : catalog_;
  }

  const catalog::Catalog& catalog_;
  catalog::CatalogPtr newest_catalog_;
  const catalog::Role* role_;
};

}  // namespace walshift::sql
