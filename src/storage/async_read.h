#pragma once

#include <absl/functional/function_ref.h>
#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <span>

namespace walshift::storage {

struct ReadOperation {
  int descriptor = -1;
  uint64_t offset = 0;
  std::span<char> buffer;
};

// Takes the result of the previous operation, and returns the next.
using ReadStep = absl::FunctionRef<std::optional<ReadOperation>(ssize_t result)>;
bool try_run_on_reader(ReadStep step);

// Like pread, but parks the current task, without interruption, and returns -errno after a failure.
// One thread submits the reads of many tasks to io_uring, and wakes the tasks in batches. Where the
// kernel refuses io_uring, the I/O pool reads instead (journal/uncached-reads.md).
ssize_t read_asynchronously(int descriptor, uint64_t offset, std::span<char> buffer);

}  // namespace walshift::storage
