#pragma once

#include <string_view>

namespace walshift::storage {

// The number of independent lookups whose waits for memory are overlapped.
inline constexpr size_t kPrefetchGroupSize = 16;

inline void prefetch_bytes(std::string_view bytes) {
  constexpr size_t kCacheLineSize = 64;
  for (size_t offset = 0; offset < bytes.size(); offset += kCacheLineSize) {
    __builtin_prefetch(bytes.data() + offset);
  }
}

}  // namespace walshift::storage
