#pragma once

#include "types/key_codec.h"

// The inverse of append_key.
namespace walshift::types {

// False for a type whose equal values can differ, as numeric 1.0 and 1.00 do, and for a few others.
bool can_decode_key(Oid type);

// Removes the first value from `key` and returns it. Requires can_decode_key for its type.
Value decode_key_value(std::string_view& key, KeyOrder order = {});

}  // namespace walshift::types
