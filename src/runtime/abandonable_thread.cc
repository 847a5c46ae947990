#include <sys/resource.h>
#include <unistd.h>

#include <thread>

#include "common/core_count.h"
#include "common/mutex.h"
#include "runtime/background_job.h"
#include "runtime/crash_report.h"
#include "runtime/task.h"
#include "runtime/wait.h"
#include "runtime/worker.h"

namespace walshift::runtime {
namespace {

constexpr int kNiceValue = 10;

// Must never be destroyed, because its threads are detached.
struct ThreadGroup {
  const char* thread_name;
  size_t max_running_count;
  Mutex mutex;
  WaitQueue ended GUARDED_BY(mutex);
  size_t running_count GUARDED_BY(mutex) = 0;
};

void run_in_group(ThreadGroup* group, std::function<void()> function) {
  const auto outcome = std::make_shared<std::optional<std::exception_ptr>>();
  const WaitScope scope(WaitEvent::kIoPool);
  UniqueLock lock(group->mutex);
  group->ended.wait_until(lock, [&]() REQUIRES(group->mutex) {
    return group->running_count < group->max_running_count;
  });
  start_thread([group, outcome, function = std::move(function)] {
    set_thread_name(group->thread_name);
    const SignalStack signal_stack;
    std::exception_ptr exception;
    try {
      function();
    } catch (...) {
      exception = std::current_exception();
    }
    const LockGuard guard(group->mutex);
    *outcome = std::move(exception);
    --group->running_count;
    group->ended.notify_all();
  }).detach();
  ++group->running_count;
  group->ended.wait_until(lock, [&] { return outcome->has_value(); });
  if (**outcome) {
    std::rethrow_exception(**outcome);
  }
}

}  // namespace

void run_abandonable(std::function<void()> function) {
  static auto* const group = new ThreadGroup{"computation", get_core_count()};
  run_in_group(group, [function = std::move(function)] {
    setpriority(PRIO_PROCESS, gettid(), kNiceValue);
    function();
  });
}

void run_abandonable_io(std::function<void()> function) {
  static auto* const group = new ThreadGroup{"abandonable-io", SIZE_MAX};
  run_in_group(group, std::move(function));
}

}  // namespace walshift::runtime
