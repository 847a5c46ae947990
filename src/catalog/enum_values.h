#pragma once

#include "catalog/objects.h"
#include "types/value.h"

namespace walshift::catalog {

// Returns `value`, of `type` or of its array type, with the names that its labels have in `type`.
// A value has its label's name, which RENAME VALUE outdates.
types::Value update_enum_labels(const types::Value& value, const Enum& type);

}  // namespace walshift::catalog
