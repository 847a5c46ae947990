#pragma once

#include <boost/context/stack_context.hpp>

namespace walshift::runtime {

// Allocates stacks of EventLoop::kStackSize with a guard page, as a StackAllocator of
// Boost.Context. Thread-safe.
//
// munmap interrupts every core that runs the process, and calls are serialized. Hundreds of
// sessions that end together would occupy all threads of their event loop, so released stacks are
// unmapped gradually in the background, unless they are reused first.
struct StackAllocator {
  static boost::context::stack_context allocate();
  static void deallocate(const boost::context::stack_context& stack);
};

// Keeps `count` free stacks with their first pages resident, for coroutines that will start at
// once. Yields while it maps them, and stops when memory is exhausted.
void reserve_stacks(size_t count);

// Returns the pages that a deep recursion has left on the calling coroutine's stack to the kernel.
// Makes no system call if there are none, and does nothing on a plain thread.
void release_unused_stack();

}  // namespace walshift::runtime
