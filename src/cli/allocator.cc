#include "cli/allocator.h"

#include <fmt/core.h>
#include <jemalloc/jemalloc.h>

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
    if (read_anonymous_memory_size() > get_memory_budget()) {
      mallctl(fmt::format("arena.{}.purge", MALLCTL_ARENAS_ALL).c_str(), nullptr, nullptr, nullptr,
              0);
    }
  }
}

}  // namespace walshift::cli
