#pragma once

#include <cstddef>
#include <cstdint>

namespace walshift {

inline constexpr size_t kCacheLineSize = 64;

// Starts loading memory that the caller is about to use, so that its cache misses overlap. The
// address need not be valid.
inline void prefetch_bytes(const void* address, size_t size = 1) {
  const auto begin = reinterpret_cast<uintptr_t>(address);
  for (uintptr_t line = begin - begin % kCacheLineSize; line < begin + size;
       line += kCacheLineSize) {
#ifdef __x86_64__
    // Without -mprfchw the builtin would load a shared copy, and the first write would miss again.
    asm volatile("prefetchw (%0)" : : "r"(line));
#else
    __builtin_prefetch(reinterpret_cast<const void*>(line), /*rw=*/1);
#endif
  }
}

template <typename Object>
void prefetch_object(const Object* object) {
  if (object != nullptr) {
    prefetch_bytes(object, sizeof(Object));
  }
}

}  // namespace walshift
