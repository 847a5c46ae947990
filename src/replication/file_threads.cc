#include "replication/file_threads.h"

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <list>

#include "common/mutex.h"
#include "replication/reseed.h"
#include "runtime/wait.h"
#include "runtime/worker.h"

namespace walshift::replication {

bool try_run_on_threads(size_t count, const std::function<void()>& function,
                        const std::function<void()>& on_wait) {
  Mutex mutex;
  runtime::WaitQueue worker_ended;
  size_t ended_count = 0;
  std::exception_ptr failure;
  std::list<runtime::Worker> workers;
  const absl::Cleanup joiner = [&] { runtime::run_blocking([&] { workers.clear(); }); };
  const auto run_worker = [&] {
    std::exception_ptr exception;
    try {
      run_file_operation(function);
    } catch (const Error&) {
      exception = std::current_exception();
    }
    const LockGuard guard(mutex);
    failure = failure ? failure : exception;
    ++ended_count;
    worker_ended.notify_all();
  };
  try {
    while (workers.size() < count) {
      workers.emplace_back("seed", run_worker);
    }
  } catch (const Error&) {
    if (workers.empty()) {
      return false;
    }
  }
  for (;; on_wait()) {
    UniqueLock lock(mutex);
    const auto has_ended = [&] { return failure || ended_count == workers.size(); };
    worker_ended.wait_until(lock, has_ended, make_deadline(1s));
    if (failure) {
      std::rethrow_exception(failure);
    }
    if (has_ended()) {
      return true;
    }
  }
}

void visit_indexes_in_parallel(size_t count, const std::function<void(size_t index)>& visit) {
  std::atomic<size_t> next_index = 0;
  const auto visit_remaining = [&] {
    for (size_t index = next_index++; index < count; index = next_index++) {
      runtime::check_interrupts();
      visit(index);
    }
  };
  if (!try_run_on_threads(kFileThreadCount, visit_remaining)) {
    visit_remaining();
  }
}

}  // namespace walshift::replication
