#include "common/checksum.h"

// libpg_query's archive exports its own copy of xxHash, so this one must have no linker symbols.
#define XXH_INLINE_ALL
#include <xxhash.h>

namespace walshift {

uint64_t compute_checksum(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace walshift
