#pragma once

#include <string>
#include <string_view>

// The text encodings of byte strings.
namespace walshift::types {

std::string encode_hex(std::string_view bytes);

// Allows white space between bytes. Throws 22023 for invalid input.
std::string decode_hex(std::string_view text);

// The escape format writes a backslash twice, and zero and non-ASCII bytes as \ooo.
std::string encode_escape(std::string_view bytes);

// Throws 22P02 for invalid input.
std::string decode_escape(std::string_view text);

}  // namespace walshift::types
