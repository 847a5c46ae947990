#pragma once

#include <atomic>
#include <cerrno>

namespace walshift {

// Whether the last write that the kernel refused for lack of space got EDQUOT instead of ENOSPC.
inline std::atomic<bool> is_last_refusal_by_quota = false;

// Returns whether the errno value `code` means a lack of space, and if so records its cause.
inline bool record_space_refusal(int code) {
  if (code != ENOSPC && code != EDQUOT) {
    return false;
  }
  is_last_refusal_by_quota = code == EDQUOT;
  return true;
}

}  // namespace walshift
