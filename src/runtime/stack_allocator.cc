#include "runtime/stack_allocator.h"

#include <sys/mman.h>
#include <unistd.h>

#include <new>
#include <set>
#include <thread>
#include <vector>

#include "common/mutex.h"
#include "runtime/event_loop.h"

namespace walshift::runtime {
namespace {

using Stack = boost::context::stack_context;

// Boost's protected_fixedsize_stack only asserts that mprotect succeeds, and it fails at
// vm.max_map_count.
Stack map_stack() {
  const auto page_size = static_cast<size_t>(sysconf(_SC_PAGESIZE));
  Stack stack;
  stack.size = EventLoop::kStackSize + page_size;
  void* const start =
      mmap(nullptr, stack.size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) {
    throw std::bad_alloc();
  }
  if (mprotect(start, page_size, PROT_NONE) != 0) {
    munmap(start, stack.size);
    throw std::bad_alloc();
  }
  stack.sp = static_cast<char*>(start) + stack.size;
  return stack;
}

class StackPool {
 public:
  Stack acquire_stack() {
    if (const LockGuard lock(mutex_); !free_stacks_.empty()) {
      return pop_stack_unlocked();
    }
    return create_stack();
  }

  // Returns true if it has added a stack, and false once there are `count`.
  bool extend_reserve(size_t count) {
    // What a session uses for a short statement.
    constexpr size_t kResidentSize = size_t{16} << 10;
    {
      const LockGuard lock(mutex_);
      reserved_count_ = count;
      if (free_stacks_.size() >= count) {
        start_unmapping_unlocked();
        return false;
      }
    }
    const Stack stack = create_stack();
    madvise(static_cast<char*>(stack.sp) - kResidentSize, kResidentSize, MADV_POPULATE_WRITE);
    release_stack(stack);
    return true;
  }

  // Returns the highest address, exclusive, of the stack that contains `address`.
  char* get_stack_end(char* address) {
    const LockGuard lock(mutex_);
    return *stack_ends_.upper_bound(address);
  }

  void release_stack(const Stack& stack) {
    const LockGuard lock(mutex_);
    free_stacks_.push_back(stack);
    start_unmapping_unlocked();
  }

 private:
  static constexpr Duration kReuseTimeout = 1s;
  static constexpr Duration kUnmapInterval = 2ms;

  Stack create_stack() {
    const Stack stack = map_stack();
    const LockGuard lock(mutex_);
    stack_ends_.insert(static_cast<char*>(stack.sp));
    return stack;
  }

  void start_unmapping_unlocked() REQUIRES(mutex_) {
    try {
      if (free_stacks_.size() > reserved_count_ && !std::exchange(is_unmapping_, true)) {
        std::thread([this] { unmap_free_stacks(); }).detach();
      }
    } catch (const std::system_error&) {
      // Boost.Context's caller is noexcept. The next release tries again.
      is_unmapping_ = false;
    }
  }

  Stack pop_stack_unlocked() REQUIRES(mutex_) {
    const Stack stack = free_stacks_.back();
    free_stacks_.pop_back();
    return stack;
  }

  void unmap_free_stacks() {
    set_thread_name("unmap-stacks");
    std::this_thread::sleep_for(kReuseTimeout);
    UniqueLock lock(mutex_);
    while (free_stacks_.size() > reserved_count_) {
      const Stack stack = pop_stack_unlocked();
      stack_ends_.erase(static_cast<char*>(stack.sp));
      lock.unlock();
      munmap(static_cast<char*>(stack.sp) - stack.size, stack.size);
      std::this_thread::sleep_for(kUnmapInterval);
      lock.lock();
    }
    is_unmapping_ = false;
  }

  Mutex mutex_;
  std::vector<Stack> free_stacks_ GUARDED_BY(mutex_);
  std::set<char*> stack_ends_ GUARDED_BY(mutex_);
  size_t reserved_count_ GUARDED_BY(mutex_) = 0;
  bool is_unmapping_ GUARDED_BY(mutex_) = false;
};

StackPool& get_pool() {
  // Never destroyed, because its thread is detached.
  static StackPool* const pool = new StackPool;
  return *pool;
}

}  // namespace

Stack StackAllocator::allocate() { return get_pool().acquire_stack(); }

void StackAllocator::deallocate(const Stack& stack) { get_pool().release_stack(stack); }

void reserve_stacks(size_t count) {
  try {
    while (get_pool().extend_reserve(count)) {
      yield_if_due();
    }
  } catch (const std::bad_alloc&) {
    get_pool().extend_reserve(0);  // The running coroutines need the address space.
  }
}

[[gnu::no_sanitize_address]] void release_unused_stack() {
  constexpr size_t kRetainedSize = size_t{64} << 10;
  constexpr size_t kProbeWordCount = 512;
  if (!Task::get_current().is_coroutine()) {
    return;
  }
  char* const frame = static_cast<char*>(__builtin_frame_address(0));
  char* const end = get_pool().get_stack_end(frame);
  // An unused page reads as zeros, and the frames of a recursion are smaller than the probe.
  const auto* probe = reinterpret_cast<const uint64_t*>(end - kRetainedSize) - kProbeWordCount;
  uint64_t used_bits = 0;
  for (size_t index = 0; index < kProbeWordCount; ++index) {
    used_bits |= probe[index];
  }
  if (used_bits != 0 && frame > end - kRetainedSize / 2) {
    madvise(end - EventLoop::kStackSize, EventLoop::kStackSize - kRetainedSize, MADV_DONTNEED);
  }
}

}  // namespace walshift::runtime
