#pragma once

#include <sys/types.h>

#include <cstdint>
#include <span>

namespace walshift::storage {

// Like pread, but parks the current task, without interruption, and returns -errno after a failure.
// One thread submits the reads of many tasks to io_uring, and wakes the tasks in batches. Where the
// kernel refuses io_uring, the I/O pool reads instead (journal/uncached-reads.md).
ssize_t read_asynchronously(int descriptor, uint64_t offset, std::span<char> buffer);

// Returns true once the kernel has refused io_uring.
bool is_io_uring_refused();

}  // namespace walshift::storage
