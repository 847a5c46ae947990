#include "runtime/fiber.h"

#include <cxxabi.h>
#include <sanitizer/asan_interface.h>

#include <boost/context/protected_fixedsize_stack.hpp>

namespace walshift::runtime {

constexpr bool kHasAddressSanitizer = __has_feature(address_sanitizer);

Fiber::Fiber(size_t stack_size, std::function<void()> function) {
  boost::context::protected_fixedsize_stack allocator(stack_size);
  const boost::context::stack_context stack = allocator.allocate();
  callee_stack_ = {static_cast<char*>(stack.sp) - stack.size, stack.size};
  ASAN_UNPOISON_MEMORY_REGION(callee_stack_.bottom, callee_stack_.size);
  callee_ = boost::context::fiber(
      std::allocator_arg, boost::context::preallocated(stack.sp, stack.size, stack), allocator,
      [this, function = std::move(function)](boost::context::fiber&& caller) mutable {
        caller_stack_ = finish_switch();
        caller_ = std::move(caller);
        // The temporary dies on this stack, where the destructors of its captures may suspend.
        std::exchange(function, nullptr)();
        begin_switch(caller_stack_);
        return std::move(caller_);
      });
}

bool Fiber::resume() {
  auto& thread_state = *reinterpret_cast<ExceptionState*>(abi::__cxa_get_globals());
  std::swap(thread_state, exception_state_);
  begin_switch(callee_stack_);
  callee_ = std::move(callee_).resume();
  finish_switch();
  std::swap(thread_state, exception_state_);
  return static_cast<bool>(callee_);
}

void Fiber::suspend() {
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
