#pragma once

#include <functional>
#include <system_error>
#include <thread>

#include "runtime/task.h"

namespace walshift::runtime {

// Returns the fatal 57P01 that ends a task at shutdown.
Error make_shutdown_error();

// Runs the body of a task. A fatal Error ends it, and any other exception aborts the process.
void run_to_completion(const std::function<void()>& function);

// Throws 53000 at a limit on threads.
template <typename Function>
std::thread start_thread(Function function) {
  try {
    return std::thread(std::move(function));
  } catch (const std::system_error& error) {
    throw Error(sql_state::kInsufficientResources, "cannot start a thread: {}", error.what());
  }
}

// A background task with its own thread. Construction throws like start_thread. Destruction
// interrupts the task and waits for it to end.
class Worker {
 public:
  Worker(std::string thread_name, std::function<void()> function);
  ~Worker();

  void unpark() { task_->unpark(); }

 private:
  std::thread thread_;
  std::shared_ptr<Task> task_;
};

}  // namespace walshift::runtime
