#include "runtime/worker.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <future>

#include "common/log.h"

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

void request_short_time_slice() {
  // struct sched_attr of sched_setattr(2), which glibc 2.36 does not declare.
  struct {
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice, priority;
    uint64_t runtime_ns, deadline_ns, period_ns;
  } attributes{};
  if (::syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) == 0) {
    attributes.runtime_ns = 100us / 1ns;
    ::syscall(SYS_sched_setattr, 0, &attributes, 0);
  }
}

Worker::Worker(std::string thread_name, std::function<void()> function) {
  std::promise<std::shared_ptr<Task>> promise;
  std::future<std::shared_ptr<Task>> task = promise.get_future();
  thread_ = std::thread([thread_name = std::move(thread_name), function = std::move(function),
                         promise = std::move(promise)]() mutable {
    set_thread_name(thread_name);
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
