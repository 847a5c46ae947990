#pragma once

#include "sql/session_context.h"
#include "types/value.h"

// A value has its enum label's name, so a variable can have received it before a rename.
namespace walshift::sql {

bool can_have_labels(Oid type);

// False if every enum is as it was committed when the outermost running function started.
bool have_enums_changed(SessionContext& session);

// Returns `value` with the current names of its labels.
types::Value update_labels(const types::Value& value, Oid type, SessionContext& session);

}  // namespace walshift::sql
