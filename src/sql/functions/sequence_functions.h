#pragma once

#include "sql/functions/function.h"

namespace walshift::sql {

// Returns the nextval of an identity column, which needs no privilege on the sequence. It is in no
// registry, so a statement cannot name it.
const Function& get_identity_function();

}  // namespace walshift::sql
