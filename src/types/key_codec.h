#pragma once

#include <string>
#include <string_view>

#include "types/type.h"
#include "types/value.h"

// An encoding whose byte order is the order of compare_values, for storage, sort and hash keys.
//
// Equal values have equal encodings and none is a prefix of another, so a composite key is a
// concatenation. No encoding starts with 0x00 or 0xFF, so prefix + "\xFF" follows every key that
// extends `prefix` with further values. The integer types share one encoding, as do both float
// types, and text, varchar and name.
namespace walshift::types {

struct KeyOrder {
  bool is_descending = false;
  bool are_nulls_first = false;
};

// `value` may be NULL.
void append_key(std::string& output, const Value& value, Oid type, KeyOrder order = {});

// Returns the size of the first encoded value in `key`. Throws XX001 if it is malformed.
size_t get_key_value_size(std::string_view key, KeyOrder order = {});

}  // namespace walshift::types
