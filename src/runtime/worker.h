#pragma once

#include <functional>
#include <thread>

#include "runtime/task.h"

namespace walshift::runtime {

// Returns the fatal 57P01 that ends a task at shutdown.
Error make_shutdown_error();

// Runs the body of a task. A fatal Error ends it, and any other exception aborts the process.
void run_to_completion(const std::function<void()>& function);

// A background task with its own thread. Destruction interrupts it and waits for it to end.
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
