#pragma once

#include <boost/context/fiber.hpp>
#include <functional>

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

  void prefetch_stack() const;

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

  static void begin_switch(StackBounds target);
  static StackBounds finish_switch();

  boost::context::fiber callee_;
  boost::context::fiber caller_;
  ExceptionState exception_state_;
  StackBounds callee_stack_;
  const char* suspended_frame_ = nullptr;
  StackBounds caller_stack_;
  void* tsan_fiber_ = nullptr;
};

}  // namespace walshift::runtime
