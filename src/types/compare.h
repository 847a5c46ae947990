#pragma once

#include <cstddef>

#include "types/type.h"
#include "types/value.h"

namespace walshift::types {

// Throws 42883 if SQL defines neither equality nor an order for `type`.
void check_comparable_type(Oid type);

// Returns a negative, zero or positive result. NULL equals NULL and follows all other values, as
// in ORDER BY. Strings use the C collation.
int compare_values(const Value& left, const Value& right, Oid type);

}  // namespace walshift::types
