#pragma once

#include <cstdint>
#include <string_view>

namespace walshift {

// Returns the XXH3 hash of `bytes`. Stored formats depend on this exact function.
uint64_t compute_checksum(std::string_view bytes, uint64_t seed = 0);

}  // namespace walshift
