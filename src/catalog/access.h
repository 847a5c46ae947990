#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/identifiers.h"

// The catalog objects for access control. Immutable once shared.
namespace walshift::catalog {

struct Grant {
  Oid grantee_oid = kInvalidOid;  // kInvalidOid is PUBLIC.
  uint32_t privileges = 0;        // A bit mask.

  bool operator==(const Grant&) const = default;
};

// The grants of the objects that a role creates later.
struct DefaultGrants {
  Oid oid = kInvalidOid;
  // Without a schema, `grants` replace the built-in defaults. With one, they are added.
  Oid schema_oid = kInvalidOid;
  std::string object_kind;  // "table", "sequence", "function" or "schema".
  std::vector<Grant> grants;
};

// A session default from ALTER ROLE ... SET, or a function's SET clause.
struct RoleSetting {
  std::string name;
  std::string value;
  bool is_for_database = false;  // Set with IN DATABASE, which takes precedence.
};

struct Role {
  Oid oid = kInvalidOid;
  std::string name;
  bool is_superuser = false;
  bool can_login = false;
  bool can_replicate = false;
  bool inherits = true;           // Has the privileges of `parent_oids` without SET ROLE.
  std::string password_verifier;  // In PostgreSQL's SCRAM-SHA-256 format. Empty without a password.
  std::vector<Oid> parent_oids;   // The roles of which this role is a direct member.
  std::vector<RoleSetting> settings;
  std::vector<DefaultGrants> default_grants;  // An entry can outlive its schema.
};

// The owner and the grants of the object `oid`. It is dropped with that object.
struct ObjectAccess {
  Oid oid = kInvalidOid;
  Oid owner_oid = kInvalidOid;
  std::vector<Grant> grants;
};

}  // namespace walshift::catalog
