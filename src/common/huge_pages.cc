#include "common/huge_pages.h"

#include <sys/prctl.h>
#include <unistd.h>

#include <fstream>

#include "common/memory_budget.h"

// jemalloc's options. It requests huge pages for each mapping, and the process's flag decides.
const char* malloc_conf = "thp:always";

namespace walshift {
namespace {

constexpr size_t kMinBudget = size_t{1} << 30;
constexpr size_t kMinResidentSize = size_t{64} << 20;

void disable_huge_pages() { ::prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0); }

// Runs before the C++ library's first allocation.
[[gnu::used, gnu::section(".preinit_array")]] void (*const kInitializer)() = disable_huge_pages;

size_t get_resident_size() {
  size_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count >> page_count;
  return page_count * static_cast<size_t>(sysconf(_SC_PAGESIZE));
}

}  // namespace

void enable_huge_pages_if_large() {
  if (get_memory_budget() >= kMinBudget && ::prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0) != 0 &&
      get_resident_size() >= kMinResidentSize) {
    ::prctl(PR_SET_THP_DISABLE, 0, 0, 0, 0);
  }
}

}  // namespace walshift
