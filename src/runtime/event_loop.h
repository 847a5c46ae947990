#pragma once

#include <functional>
#include <memory>
#include <string>

#include "runtime/task.h"

namespace boost::asio {
class io_context;  // NOLINT(readability-identifier-naming)
}

namespace walshift::runtime {

// A thread that runs stackful coroutines and waits for their sockets and timers. Thread-safe.
class EventLoop {
 public:
  // Address space per coroutine. Only the pages that it touches use memory.
  static constexpr size_t kStackSize = size_t{1} << 20;

  explicit EventLoop(std::string thread_name);

  // Calls stop.
  ~EventLoop();

  // Starts a coroutine. An exception that escapes `function` aborts the process, except a fatal
  // Error, which is how an interrupt ends a coroutine.
  std::shared_ptr<Task> spawn(std::function<void()> function);

  // Runs `function` on the loop's thread, outside any coroutine. It must not wait or throw.
  void post(std::function<void()> function);

  // Interrupts every current and future coroutine with a fatal 57P01, waits for them to end and
  // joins the thread. Work that arrives later is never run. Idempotent; call it from the owner.
  void stop();

  boost::asio::io_context& get_io_context();

 private:
  class Coroutine;
  struct State;

  std::unique_ptr<State> state_;
};

// Runs `function` for each index below `count`, as coroutines of a temporary loop. Waits for all of
// them, then rethrows the first exception.
void run_concurrently(size_t count, const std::function<void(EventLoop&, size_t index)>& function);

}  // namespace walshift::runtime
