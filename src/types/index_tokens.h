#pragma once

#include <string_view>
#include <vector>

#include "types/type.h"
#include "types/value.h"

// The keys of an inverted index: hashes of the parts of a jsonb value, an array or a text. A value
// that contains another has all of its tokens. Stored indexes depend on these exact results.
// Thread-safe.
namespace walshift::types {

// Every value but NULL has it, so that it finds what contains an empty value.
inline constexpr int64_t kUniversalToken = 0;

// True for the array types whose elements have a key encoding.
bool has_element_tokens(Oid type);

// Returns the distinct tokens of `value` in ascending order, without kUniversalToken. With
// `includes_keys`, a jsonb value also has the make_key_token of each key that `?` finds.
std::vector<int64_t> list_tokens(const Value& value, Oid type, bool includes_keys);

int64_t make_key_token(std::string_view key);

// Returns tokens that each text has which matches the LIKE or ILIKE `pattern`.
std::vector<int64_t> list_pattern_tokens(std::string_view pattern, bool ignores_case);

}  // namespace walshift::types
