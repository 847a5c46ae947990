#include "runtime/fiber.h"

#include <cxxabi.h>
#include <sanitizer/asan_interface.h>
#include <sanitizer/tsan_interface.h>

#include <algorithm>

#include "runtime/stack_allocator.h"

namespace walshift::runtime {

constexpr bool kHasAddressSanitizer = __has_feature(address_sanitizer);
// ThreadSanitizer keeps a call stack per fiber. To keep both balanced, the function that switches
// to tsan_fiber_ also switches back, without a helper function.
constexpr bool kHasThreadSanitizer = __has_feature(thread_sanitizer);

Fiber::Fiber(std::function<void()> function) {
  const boost::context::stack_context stack = StackAllocator::allocate();
  callee_stack_ = {static_cast<char*>(stack.sp) - stack.size, stack.size};
  ASAN_UNPOISON_MEMORY_REGION(callee_stack_.bottom, callee_stack_.size);
  // Boost.Context enters the new stack once during construction.
  void* tsan_caller = nullptr;
  if constexpr (kHasThreadSanitizer) {
    tsan_caller = __tsan_get_current_fiber();
    tsan_fiber_ = __tsan_create_fiber(0);
    __tsan_switch_to_fiber(tsan_fiber_, 0);
  }
  callee_ = boost::context::fiber(
      std::allocator_arg, boost::context::preallocated(stack.sp, stack.size, stack),
      StackAllocator(),
      [this, function = std::move(function)](boost::context::fiber&& caller) mutable {
        caller_stack_ = finish_switch();
        caller_ = std::move(caller);
        // The temporary dies on this stack, where the destructors of its captures may suspend.
        std::exchange(function, nullptr)();
        begin_switch(caller_stack_);
        return std::move(caller_);
      });
  if constexpr (kHasThreadSanitizer) {
    __tsan_switch_to_fiber(tsan_caller, 0);
  }
}

// A session's stack also holds most of its state.
void Fiber::list_stack(PrefetchList& list) const {
  constexpr size_t kMaxSize = size_t{6} << 10;
  constexpr size_t kSavedRegistersSize = 2 * kCacheLineSize;
  constexpr size_t kMinPageSize = 4096;
  const char* begin = suspended_frame_ - kSavedRegistersSize;
  const char* end = static_cast<const char*>(callee_stack_.bottom) + callee_stack_.size;
  for (size_t remaining_size = std::min<size_t>(end - begin, kMaxSize); remaining_size > 0;) {
    const size_t size =
        std::min(remaining_size, kMinPageSize - reinterpret_cast<uintptr_t>(begin) % kMinPageSize);
    list.add_range(begin, size);
    begin += size;
    remaining_size -= size;
  }
}

// The caller's stack enters each stack directly, so that no switch spans a change of threads.
bool Fiber::resume() {
  while (child_ == nullptr || !child_->resume()) {
    child_.reset();
    if (const bool is_suspended = enter_stack(); child_ == nullptr) {
      return is_suspended;
    }
  }
  return true;
}

void Fiber::suspend() { child_ == nullptr ? leave_stack() : child_->suspend(); }

void Fiber::call_on_new_stack(std::function<void()> function) {
  if (child_ != nullptr) {
    return child_->call_on_new_stack(std::move(function));
  }
  child_ = std::make_unique<Fiber>(std::move(function));
  leave_stack();
}

size_t Fiber::get_used_stack_size() const {
  return child_ != nullptr ? child_->get_used_stack_size()
                           : static_cast<const char*>(callee_stack_.bottom) + callee_stack_.size -
                                 static_cast<const char*>(__builtin_frame_address(0));
}

bool Fiber::enter_stack() {
  auto& thread_state = *reinterpret_cast<ExceptionState*>(abi::__cxa_get_globals());
  std::swap(thread_state, exception_state_);
  begin_switch(callee_stack_);
  void* tsan_caller = nullptr;
  if constexpr (kHasThreadSanitizer) {
    tsan_caller = __tsan_get_current_fiber();
    __tsan_switch_to_fiber(tsan_fiber_, 0);
  }
  callee_ = std::move(callee_).resume();
  if constexpr (kHasThreadSanitizer) {
    __tsan_switch_to_fiber(tsan_caller, 0);
    if (!callee_) {
      __tsan_destroy_fiber(tsan_fiber_);
    }
  }
  finish_switch();
  std::swap(thread_state, exception_state_);
  return static_cast<bool>(callee_);
}

void Fiber::leave_stack() {
  suspended_frame_ = static_cast<const char*>(__builtin_frame_address(0));
  begin_switch(caller_stack_);
  caller_ = std::move(caller_).resume();
  caller_stack_ = finish_switch();
}

void Fiber::begin_switch(StackBounds target) {
  if constexpr (kHasAddressSanitizer) {
    __sanitizer_start_switch_fiber(nullptr, target.bottom, target.size);
  }
}

Fiber::StackBounds Fiber::finish_switch() {
  StackBounds source;
  if constexpr (kHasAddressSanitizer) {
    __sanitizer_finish_switch_fiber(nullptr, &source.bottom, &source.size);
  }
  return source;
}

}  // namespace walshift::runtime
