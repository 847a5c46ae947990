#include "runtime/huge_pages.h"

#include <linux/mman.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <vector>

#include "common/memory_budget.h"
#include "common/resident_memory.h"
#include "runtime/task.h"

namespace walshift::runtime {
namespace {

constexpr Duration kPassInterval = 1s;

// A collapse blocks the threads that access its range, so a pause of kPauseFactor times the
// duration follows each step.
constexpr int kPauseFactor = 10;
constexpr Duration kMinStepDuration = 200us;

// A purge can have split a huge page, whose memory was then reused between two passes.
constexpr Duration kRetryInterval = 1min;

std::vector<std::pair<uintptr_t, uintptr_t>> list_large_anonymous_mappings() {
  std::vector<std::pair<uintptr_t, uintptr_t>> mappings;
  std::ifstream file("/proc/self/maps");
  for (std::string line; std::getline(file, line);) {
    char* rest = nullptr;
    const uintptr_t begin = std::strtoull(line.c_str(), &rest, 16);
    const uintptr_t end = std::strtoull(rest + 1, &rest, 16);
    if (end - begin >= HugePageCollapser::kHugePageSize &&
        std::string_view(rest).starts_with(" rw-p 00000000 00:00 0 ")) {
      mappings.emplace_back(begin, end);
    }
  }
  return mappings;
}

Duration read_process_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

size_t HugePageCollapser::collapse_mapping(uintptr_t begin, uintptr_t end,
                                           size_t max_missing_size) {
  const auto page_size = static_cast<size_t>(::sysconf(_SC_PAGESIZE));
  std::vector<unsigned char> page_flags(kHugePageSize / page_size);
  size_t request_count = 0;
  TimePoint step_start_time = get_monotonic_time();
  for (uintptr_t address = (begin + kHugePageSize - 1) / kHugePageSize * kHugePageSize;
       address + kHugePageSize <= end; address += kHugePageSize) {
    // Neither call changes the contents of memory, so the mapping may have been replaced.
    void* const range = reinterpret_cast<void*>(address);
    if (::mincore(range, kHugePageSize, page_flags.data()) != 0) {
      break;
    }
    const size_t missing_count =
        std::ranges::count_if(page_flags, [](unsigned char flags) { return (flags & 1) == 0; });
    if (missing_count > 0) {
      collapsed_addresses_.erase(address);
    }
    if (missing_count * page_size <= max_missing_size &&
        collapsed_addresses_.insert(address).second) {
      ::madvise(range, kHugePageSize, MADV_COLLAPSE);  // After a failure, the small pages remain.
      ++request_count;
    }
    if (const Duration duration = get_monotonic_time() - step_start_time;
        duration >= kMinStepDuration) {
      sleep_for(kPauseFactor * duration);
      step_start_time = get_monotonic_time();
    }
  }
  return request_count;
}

void HugePageCollapser::collapse_heap() {
  // The missing pages become resident, which with a quarter of them adds at most a third.
  const bool has_spare_memory = read_anonymous_memory_size() < get_memory_budget() / 2;
  for (const auto& [begin, end] : list_large_anonymous_mappings()) {
    collapse_mapping(begin, end, has_spare_memory ? kHugePageSize / 4 : kHugePageSize / 32);
  }
}

void run_huge_page_task() {
  while (true) {
    HugePageCollapser collapser;
    for (const TimePoint deadline = make_deadline(kRetryInterval);
         get_monotonic_time() < deadline;) {
      const Duration cpu_time = read_process_cpu_time();
      sleep_for(kPassInterval);
      if (read_process_cpu_time() - cpu_time > kPassInterval) {
        collapser.collapse_heap();
      }
    }
  }
}

}  // namespace walshift::runtime
