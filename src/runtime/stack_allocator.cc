#include "runtime/stack_allocator.h"

#include <boost/context/protected_fixedsize_stack.hpp>
#include <mutex>
#include <thread>
#include <vector>

#include "runtime/event_loop.h"

namespace walshift::runtime {
namespace {

using Stack = boost::context::stack_context;

class StackPool {
 public:
  Stack acquire_stack() {
    if (const std::lock_guard lock(mutex_); !free_stacks_.empty()) {
      return pop_stack_unlocked();
    }
    return allocator_.allocate();
  }

  void release_stack(const Stack& stack) {
    const std::lock_guard lock(mutex_);
    free_stacks_.push_back(stack);
    try {
      if (!std::exchange(is_unmapping_, true)) {
        std::thread([this] { unmap_free_stacks(); }).detach();
      }
    } catch (const std::system_error&) {
      // Boost.Context's caller is noexcept. The next release tries again.
      is_unmapping_ = false;
    }
  }

 private:
  static constexpr Duration kReuseTimeout = 1s;
  static constexpr Duration kUnmapInterval = 2ms;

  Stack pop_stack_unlocked() {
    const Stack stack = free_stacks_.back();
    free_stacks_.pop_back();
    return stack;
  }

  void unmap_free_stacks() {
    set_thread_name("unmap-stacks");
    std::this_thread::sleep_for(kReuseTimeout);
    std::unique_lock lock(mutex_);
    while (!free_stacks_.empty()) {
      Stack stack = pop_stack_unlocked();
      lock.unlock();
      allocator_.deallocate(stack);
      std::this_thread::sleep_for(kUnmapInterval);
      lock.lock();
    }
    is_unmapping_ = false;
  }

  boost::context::protected_fixedsize_stack allocator_{EventLoop::kStackSize};
  std::mutex mutex_;
  std::vector<Stack> free_stacks_;
  bool is_unmapping_ = false;
};

StackPool& get_pool() {
  // Never destroyed, because its thread is detached.
  static StackPool* const pool = new StackPool;
  return *pool;
}

}  // namespace

Stack StackAllocator::allocate() { return get_pool().acquire_stack(); }

void StackAllocator::deallocate(const Stack& stack) { get_pool().release_stack(stack); }

}  // namespace walshift::runtime
