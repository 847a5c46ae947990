#include "cli/allocator.h"

#include <fmt/core.h>
#include <jemalloc/jemalloc.h>

#include <algorithm>

#include "common/memory_budget.h"
#include "common/resident_memory.h"

namespace walshift::cli {
namespace {

// The sanitizers replace jemalloc.
// NOLINTNEXTLINE(misc-redundant-expression): both macros can expand to 0.
constexpr bool kHasJemalloc = !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer);

}  // namespace

void purge_excess_memory() {
  if constexpr (kHasJemalloc) {
    // Sessions are outside the budget, and a purge that frees little only causes page faults.
    static size_t purged_size = 0;
    const size_t size = read_anonymous_memory_size();
    purged_size = std::min(purged_size, size);
    if (size > std::max(get_memory_budget(), purged_size + get_memory_budget() / 32)) {
      mallctl(fmt::format("arena.{}.purge", MALLCTL_ARENAS_ALL).c_str(), nullptr, nullptr, nullptr,
              0);
      purged_size = read_anonymous_memory_size();
    }
  }
}

}  // namespace walshift::cli
