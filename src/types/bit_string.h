#pragma once

#include <string>
#include <string_view>

#include "common/bytes.h"
#include "types/cast.h"

// A value of bit or varbit is its text of 0s and 1s, which also sorts correctly. Thread-safe.
namespace walshift::types {

// Reads binary digits, optionally after "b", or hexadecimal ones after "x". Throws 22P02.
std::string parse_bits(std::string_view text);

std::string read_bits_binary(ByteReader& reader);
void append_bits_binary(std::string& output, std::string_view bits);

// Returns the lowest `length` bits of `value`, with its sign extended.
std::string convert_integer_to_bits(int64_t value, size_t length);
// `target` is int4 or int8. Throws 22003.
int64_t convert_bits_to_integer(std::string_view bits, Oid target);

// Applies the length in the typmod of `type`. Throws 22001 or 22026.
std::string constrain_bits(std::string_view bits, Type type, CastContext context);

}  // namespace walshift::types
