#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <functional>
#include <thread>

#include "common/clock.h"
#include "common/file.h"

namespace walshift::storage {

// Returns false if `condition` is still false after 30 s.
[[nodiscard]] inline bool wait_until(const std::function<bool()>& condition) {
  const TimePoint deadline = make_deadline(30s);
  while (!condition() && get_monotonic_time() < deadline) {
    std::this_thread::sleep_for(1ms);
  }
  return condition();
}

inline void evict_page_cache(const Path& directory) {
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    const int descriptor = ::open(entry.path().c_str(), O_RDONLY);
    ::posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
    ::close(descriptor);
  }
}

}  // namespace walshift::storage
