#pragma once

#include <sched.h>

#include <cstddef>

#include "common/check.h"

namespace walshift {

// Returns the number of cores on which this thread may run. std::thread::hardware_concurrency
// ignores the affinity mask.
inline size_t get_core_count() {
  cpu_set_t cores;
  WALSHIFT_CHECK(::sched_getaffinity(0, sizeof(cores), &cores) == 0);
  return CPU_COUNT(&cores);
}

}  // namespace walshift
