#pragma once

#include "sql/parser/node.h"

namespace walshift::sql {

// Throws 0A000 if `statement` has a clause that no code has read, and that would therefore be
// ignored. Call it after binding or executing. A field "query" is exempt: it is a statement of its
// own, which gets this check when it is bound. Thread-safe.
void reject_unread_fields(const Node& statement);

// For a clause that is accepted without any effect.
void mark_fields_read(const Node& node);

}  // namespace walshift::sql
