#include "runtime/worker.h"

#include <future>

#include "common/log.h"
#include "runtime/crash_report.h"

namespace walshift::runtime {

Error make_shutdown_error() {
  return Error(sql_state::kAdminShutdown, "terminating connection due to administrator command")
      .mark_fatal();
}

void run_to_completion(const std::function<void()>& function) {
  try {
    function();
  } catch (const Error& error) {
    if (!error.is_fatal()) {
      log_fatal("unhandled error {} in a task: {}", error.get_state(), error.what());
    }
  }
}

Worker::Worker(std::string thread_name, std::function<void()> function) {
  std::promise<std::shared_ptr<Task>> promise;
  std::future<std::shared_ptr<Task>> task = promise.get_future();
  thread_ = start_thread([thread_name = std::move(thread_name), function = std::move(function),
                          promise = std::move(promise)]() mutable {
    set_thread_name(thread_name);
    const SignalStack signal_stack;
    promise.set_value(Task::get_current().shared_from_this());
    run_to_completion(function);
  });
  task_ = task.get();
}

Worker::~Worker() {
  task_->interrupt(make_shutdown_error());
  thread_.join();
}

}  // namespace walshift::runtime
