#pragma once

#include <algorithm>
#include <cstdint>

namespace walshift {

// Returns `left` - `right`, or 0 if `right` is larger.
constexpr uint64_t subtract_saturating(uint64_t left, uint64_t right) {
  return left - std::min(left, right);
}

}  // namespace walshift
