#pragma once

#include <algorithm>
#include <array>
#include <cstring>
#include <string_view>

#include "common/bytes.h"

namespace walshift::storage {

// The first 16 bytes of a key, padded with zeros, as a big-endian number. Keys with different
// prefixes compare like those.
using KeyPrefix = unsigned __int128;

inline KeyPrefix make_key_prefix(std::string_view key) {
  std::array<uint64_t, 2> words{};
  if (key.size() >= sizeof(words)) {
    std::memcpy(words.data(), key.data(), sizeof(words));
  } else {
    std::ranges::copy(key, reinterpret_cast<char*>(words.data()));
  }
  return (KeyPrefix{swap_bytes(words[0])} << 64) | swap_bytes(words[1]);
}

}  // namespace walshift::storage
