#pragma once

#include <atomic>
#include <cstddef>

namespace walshift {

// Numbers the threads from 0 in the order of their first call, to select a shard of counters. Not
// inlined, because a coroutine must not keep the address of a thread_local.
[[gnu::noinline]] inline size_t get_thread_index() {
  static std::atomic<size_t> thread_count = 0;
  thread_local const size_t thread_index = thread_count++;
  return thread_index;
}

}  // namespace walshift
