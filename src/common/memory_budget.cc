#include "common/memory_budget.h"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <fstream>
#include <string>

#include "common/error.h"
#include "common/file.h"

namespace walshift {
namespace {

constexpr size_t kMinBudget = size_t{16} << 20;

std::atomic<size_t> configured_budget = 0;
std::atomic<size_t> reserved_work_memory = 0;

// Returns the lowest number in the files named `file_name` of `group` and its ancestors.
size_t read_group_limit(const Path& mount_point, Path group, std::string_view file_name) {
  size_t lowest_limit = SIZE_MAX;
  for (;; group = group.parent_path()) {
    if (size_t limit = 0; std::ifstream(mount_point / group / file_name) >> limit) {
      lowest_limit = std::min(lowest_limit, limit);
    }
    if (group.empty()) {
      return lowest_limit;
    }
  }
}

}  // namespace

size_t get_machine_memory_size() {
  size_t size = static_cast<size_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const Path group = line.substr(line.find('/') + 1);
    if (line.starts_with("0::")) {
      size = std::min(size, read_group_limit("/sys/fs/cgroup", group, "memory.max"));
    } else if (line.find(":memory:") != std::string::npos) {
      size =
          std::min(size, read_group_limit("/sys/fs/cgroup/memory", group, "memory.limit_in_bytes"));
    }
  }
  return size;
}

void set_memory_budget(size_t size) { configured_budget = size; }

size_t get_memory_budget() {
  // The remainder is for the kernel's page cache, which holds table blocks and WAL.
  static const size_t kDefaultBudget = get_machine_memory_size() / 4;
  const size_t size = configured_budget.load(std::memory_order_relaxed);
  return std::max(size != 0 ? size : kDefaultBudget, kMinBudget);
}

size_t get_reserved_work_memory() { return reserved_work_memory.load(std::memory_order_relaxed); }

bool MemoryReservation::charge_budget(size_t new_size, bool is_limited) const {
  // Wraps around for a release.
  const size_t difference = (new_size / kGranularity - size_ / kGranularity) * kGranularity;
  size_t reserved_size = get_reserved_work_memory();
  do {
    if (is_limited && reserved_size + difference > get_work_memory_limit()) {
      return false;
    }
  } while (!reserved_work_memory.compare_exchange_weak(reserved_size, reserved_size + difference,
                                                       std::memory_order_relaxed));
  return true;
}

void MemoryReservation::throw_out_of_memory(size_t size, std::string_view purpose) const {
  throw Error(sql_state::kOutOfMemory, "out of memory for {}", purpose)
      .with_detail(fmt::format("Cannot add {} bytes to {}: the node has reserved {} of {} bytes.",
                               size, size_, get_reserved_work_memory(), get_work_memory_limit()))
      .with_hint("Increase \"memory_budget\".");
}

}  // namespace walshift
