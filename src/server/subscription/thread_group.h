#pragma once

#include <exception>
#include <list>

#include "common/mutex.h"
#include "runtime/wait.h"
#include "runtime/worker.h"

namespace walshift::server {

// Runs functions on threads of their own. Destruction interrupts them and waits. Not thread-safe.
class ThreadGroup {
 public:
  void start_thread(std::string name, std::function<void()> function);

  // Waits until all functions have returned, or rethrows the first Error as soon as there is one.
  void wait_for_threads();

 private:
  Mutex mutex_;
  runtime::WaitQueue thread_ended_ GUARDED_BY(mutex_);
  size_t ended_count_ GUARDED_BY(mutex_) = 0;
  std::exception_ptr first_error_ GUARDED_BY(mutex_);
  std::list<runtime::Worker> threads_;
};

}  // namespace walshift::server
