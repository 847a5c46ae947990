#include "cli/allocator.h"

#include <fmt/core.h>
#include <jemalloc/jemalloc.h>
#include <unistd.h>

#include <fstream>

#include "common/memory_budget.h"

namespace walshift::cli {
namespace {

// The sanitizers replace jemalloc.
// NOLINTNEXTLINE(misc-redundant-expression): both macros can expand to 0.
constexpr bool kHasJemalloc = !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer);

size_t read_anonymous_memory_size() {
  size_t total_pages = 0;
  size_t resident_pages = 0;
  size_t file_pages = 0;
  std::ifstream("/proc/self/statm") >> total_pages >> resident_pages >> file_pages;
  return (resident_pages - file_pages) * sysconf(_SC_PAGESIZE);
}

}  // namespace

void purge_excess_memory() {
  if constexpr (kHasJemalloc) {
    if (read_anonymous_memory_size() > get_memory_budget()) {
      mallctl(fmt::format("arena.{}.purge", MALLCTL_ARENAS_ALL).c_str(), nullptr, nullptr, nullptr,
              0);
    }
  }
}

}  // namespace walshift::cli
