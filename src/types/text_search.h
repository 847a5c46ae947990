#pragma once

#include <cstring>
#include <string_view>

namespace walshift::types {

// Like text.find(pattern), whose worst case is quadratic. That of glibc's memmem is linear.
inline size_t find_substring(std::string_view text, std::string_view pattern) {
  const void* match = memmem(text.data(), text.size(), pattern.data(), pattern.size());
  return match == nullptr ? std::string_view::npos : static_cast<const char*>(match) - text.data();
}

}  // namespace walshift::types
