#pragma once
#include <fcntl.h>
#include <sys/mman.h>

#include <cstdint>
#include <cstdlib>
namespace walshift::runtime {
// Switches of an experiment, in a file that the benchmark shares.
inline volatile int64_t* get_knobs() {
  static int64_t zeros[512];
  static volatile int64_t* const knobs =
      getenv("WALSHIFT_KNOBS")
          ? static_cast<int64_t*>(mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_SHARED,
                                       open(getenv("WALSHIFT_KNOBS"), O_RDWR), 0))
          : zeros;
  return knobs;
}
}  // namespace walshift::runtime
