#include <sys/resource.h>
#include <unistd.h>

#include <thread>

#include "common/core_count.h"
#include "runtime/crash_report.h"
#include "runtime/task.h"
#include "runtime/wait.h"
#include "runtime/worker.h"

namespace walshift::runtime {
namespace {

constexpr int kNiceValue = 10;

struct Computations {
  std::mutex mutex;
  WaitQueue ended;
  size_t running_count = 0;
};

}  // namespace

void run_abandonable(std::function<void()> function) {
  // Never destroyed, because the threads are detached.
  static Computations* const computations = new Computations;
  const auto outcome = std::make_shared<std::optional<std::exception_ptr>>();
  std::unique_lock lock(computations->mutex);
  computations->ended.wait_until(lock,
                                 [] { return computations->running_count < get_core_count(); });
  start_thread([outcome, function = std::move(function)] {
    set_thread_name("computation");
    const SignalStack signal_stack;
    setpriority(PRIO_PROCESS, gettid(), kNiceValue);
    std::exception_ptr exception;
    try {
      function();
    } catch (...) {
      exception = std::current_exception();
    }
    const std::lock_guard guard(computations->mutex);
    *outcome = std::move(exception);
    --computations->running_count;
    computations->ended.notify_all();
  }).detach();
  ++computations->running_count;
  computations->ended.wait_until(lock, [&] { return outcome->has_value(); });
  if (**outcome) {
    std::rethrow_exception(**outcome);
  }
}

}  // namespace walshift::runtime
