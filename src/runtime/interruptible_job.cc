#include "runtime/interruptible_job.h"

#include "common/mutex.h"
#include "runtime/background_job.h"
#include "runtime/wait.h"

namespace walshift::runtime {

void run_interruptible(const std::function<void()>& function) {
  if (!Task::get_current().is_coroutine()) {
    function();
    return;
  }
  Mutex mutex;
  WaitQueue ended;
  Task* worker = nullptr;  // Set while `function` runs.
  bool is_interrupted = false;
  bool is_done = false;
  std::exception_ptr exception;
  const BackgroundJob job([&] {
    UniqueLock lock(mutex);
    if (is_interrupted) {
      return;
    }
    worker = &Task::get_current();
    lock.unlock();
    try {
      function();
    } catch (...) {
      exception = std::current_exception();
    }
    lock.lock();
    std::exchange(worker, nullptr)->clear_interrupts();
    is_done = true;
    ended.notify_all();
  });
  const WaitScope scope(WaitEvent::kIoPool);
  UniqueLock lock(mutex);
  try {
    ended.wait_until(lock, [&] { return is_done; });
  } catch (const Error&) {
    is_interrupted = true;
    // Not the caller's error, since a fatal one would stay with the thread.
    if (worker != nullptr) {
      worker->interrupt(Error(sql_state::kQueryCanceled, "the waiting task was interrupted"));
    }
    throw;
  }
  if (exception) {
    std::rethrow_exception(exception);
  }
}

}  // namespace walshift::runtime
