#pragma once

#include <csignal>
#include <memory>

namespace walshift::runtime {

// Makes a fatal signal write a backtrace to standard error before it ends the process.
void install_crash_handler();

// Runs in the handler of a fatal signal, on the thread that has received it.
class CrashObserver {
 public:
  virtual ~CrashObserver() = default;
  virtual void handle_crash() = 0;
};

// Replaces the process's observer. `observer` may be null.
void set_crash_observer(CrashObserver* observer);

// The calling thread's stack for signal handlers, without which a stack overflow has no backtrace.
// The same thread must destroy it.
class SignalStack {
 public:
  SignalStack();
  ~SignalStack();

 private:
  const std::unique_ptr<char[]> memory_;
  stack_t previous_stack_{};
};

}  // namespace walshift::runtime
