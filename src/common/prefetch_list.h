#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "common/cache_line.h"

namespace walshift {

// Ranges of memory that will be needed later, when the addresses themselves would be cache misses.
// They need not stay valid.
class PrefetchList {
 public:
  static constexpr size_t kCapacity = 16;

  void clear() { count_ = 0; }

  // Ignores a range beyond kCapacity. `size` is less than 64 KiB.
  void add_range(const void* address, size_t size = 1) {
    if (count_ < kCapacity) {
      addresses_[count_] = address;
      sizes_[count_++] = static_cast<uint16_t>(size);
    }
  }

  template <typename Object>
  void add_object(const Object* object) {
    if (object != nullptr) {
      add_range(object, sizeof(Object));
    }
  }

  std::span<const void* const> get_addresses() const { return {addresses_.data(), count_}; }

  void prefetch_ranges() const {
    for (size_t index = 0; index < count_; ++index) {
      prefetch_bytes(addresses_[index], sizes_[index]);
    }
  }

 private:
  size_t count_ = 0;
  std::array<const void*, kCapacity> addresses_;
  std::array<uint16_t, kCapacity> sizes_;
};

}  // namespace walshift
