#pragma once

#include <atomic>

// Records that stored data has failed a checksum, so that the process's node replaces its files.
// Other XX001 errors are not recorded: their cause may exist on every node. Thread-safe.
namespace walshift {

namespace internal {
inline std::atomic<bool> has_checksum_failure = false;
}

inline void record_checksum_failure() { internal::has_checksum_failure = true; }
inline bool has_checksum_failure() { return internal::has_checksum_failure; }
inline void clear_checksum_failure() { internal::has_checksum_failure = false; }

}  // namespace walshift
