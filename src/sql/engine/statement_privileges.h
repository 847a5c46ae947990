#pragma once

#include <vector>

#include "common/error.h"
#include "sql/access/privileges.h"
#include "sql/binder/statement.h"

namespace walshift::sql {

class Usage;

struct RequiredPrivilege {
  Oid object_oid = kInvalidOid;
  Privileges privilege = privilege::kNone;
  Oid view_oid = kInvalidOid;  // If set, that view's owner needs the privilege instead.
  bool is_relation = true;     // Otherwise a function or a schema.
};

// `usage` is that of the whole statement.
std::vector<RequiredPrivilege> list_required_privileges(const BoundStatement& statement,
                                                        const Usage& usage);

}  // namespace walshift::sql
