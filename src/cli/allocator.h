#pragma once

namespace walshift::cli {

// Returns the allocator's free pages to the kernel if the process exceeds its memory budget, and
// has grown since the last time. jemalloc keeps them for ten seconds in each thread's arena, so
// they add up over the threads. Not thread-safe.
void purge_excess_memory();

}  // namespace walshift::cli
