#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstddef>
#include <cstdint>

// A busy node touches more pages than the TLB maps, and a miss is slow in a virtual machine. Huge
// pages for the whole heap would inflate an idle node, and the kernel would make purged memory
// resident again. So only memory that is mostly resident gets them. See journal/huge-pages.md.
namespace walshift::runtime {

// Not thread-safe.
class HugePageCollapser {
 public:
  static constexpr size_t kHugePageSize = size_t{2} << 20;

  // Asks the kernel for a huge page for each aligned range of kHugePageSize in [begin, end) of
  // which at most `max_missing_size` is not resident. Sleeps for most of the time. Returns the
  // number of requests, and repeats one only after it has seen a page of the range missing.
  size_t collapse_mapping(uintptr_t begin, uintptr_t end, size_t max_missing_size);

  // Calls collapse_mapping for each anonymous mapping of the process.
  void collapse_heap();

 private:
  absl::flat_hash_set<uintptr_t> collapsed_addresses_;
};

// Collapses the heap while the process uses more than a core. Ends only by an interrupt.
[[noreturn]] void run_huge_page_task();

}  // namespace walshift::runtime
