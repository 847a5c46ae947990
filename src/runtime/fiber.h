#pragma once

#include <boost/context/fiber.hpp>
#include <functional>
#include <memory>

#include "common/prefetch_list.h"

namespace walshift::runtime {

// A function with its own stack. Adds to Boost.Context what a stack switch must also carry: the
// C++ runtime's exceptions in flight, and the sanitizers' view of the stack.
class Fiber {
 public:
  // `function` must not throw, and must have returned before the fiber is destroyed.
  explicit Fiber(std::function<void()> function);

  // Runs the function until it suspends or returns. Returns false in the second case.
  bool resume();

  // Called by the function, to return from resume.
  void suspend();

  // Adds the innermost frames of the suspended function, in one range for each page.
  void list_stack(PrefetchList& list) const;

  // Called by the function. Runs `function`, which must not throw, on another stack, as a part of
  // this fiber.
  void call_on_new_stack(std::function<void()> function);

  // Called by the function. Returns how much of its current stack is in use.
  size_t get_used_stack_size() const;

 private:
  // __cxa_eh_globals in section 2.2.2 of the Itanium C++ ABI's exception handling.
  struct ExceptionState {
    void* caught_exceptions = nullptr;
    unsigned int uncaught_exception_count = 0;
  };

  struct StackBounds {
    const void* bottom = nullptr;
    size_t size = 0;
  };

  bool enter_stack();
  void leave_stack();
  static void begin_switch(StackBounds target);
  static StackBounds finish_switch();

  boost::context::fiber callee_;
  boost::context::fiber caller_;
  ExceptionState exception_state_;
  StackBounds callee_stack_;
  const char* suspended_frame_ = nullptr;
  StackBounds caller_stack_;
  void* tsan_fiber_ = nullptr;
  std::unique_ptr<Fiber> child_;  // Set during call_on_new_stack.
};

}  // namespace walshift::runtime
