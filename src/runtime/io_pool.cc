#include <deque>
#include <thread>
#include <vector>

#include "common/adaptive_mutex.h"
#include "common/log.h"
#include "common/mutex.h"
#include "runtime/background_job.h"
#include "runtime/crash_report.h"
#include "runtime/task.h"
#include "runtime/wait.h"

namespace walshift::runtime {
namespace {

// Starts threads on demand, unlike asio::thread_pool, so that an idle node has one while a busy
// node can keep a deep disk queue.
class IoPool {
 public:
  void submit(std::function<void()> job) {
    UniqueLock lock(mutex_);
    jobs_.push_back(std::move(job));
    if (!idle_tasks_.empty()) {
      // The thread that ran last has warm caches, and the others can time out.
      const std::shared_ptr<Task> task = std::move(idle_tasks_.back());
      idle_tasks_.pop_back();
      lock.unlock();
      task->unpark();
    } else if (thread_count_ < kMaxThreadCount) {
      ++thread_count_;
      lock.unlock();
      start_thread();
    }
  }

 private:
  static constexpr size_t kMaxThreadCount = 64;
  static constexpr Duration kIdleTimeout = 10s;

  // Must not throw: the job is queued, and refers to the stack of its submitter.
  void start_thread() {
    try {
      std::thread([this] { run_jobs(); }).detach();
    } catch (const std::system_error& error) {
      const LockGuard lock(mutex_);
      if (--thread_count_ == 0) {
        log_fatal("cannot start an I/O thread: {}", error.what());
      }
    }
  }

  void run_jobs() {
    set_thread_name("io");
    const SignalStack signal_stack;
    const std::shared_ptr<Task> task = Task::get_current().shared_from_this();
    ++running_count_;
    while (const std::function<void()> job = wait_for_job(task)) {
      job();
    }
  }

  // Returns null if the thread must exit.
  std::function<void()> wait_for_job(const std::shared_ptr<Task>& task) {
    TimePoint deadline = make_deadline(kIdleTimeout);
    UniqueLock lock(mutex_);
    while (jobs_.empty()) {
      if (get_monotonic_time() >= deadline) {
        if (running_count_ > 1) {
          --running_count_;
          --thread_count_;
          return nullptr;
        }
        deadline = kNoDeadline;  // A limit on threads could prevent a replacement.
      }
      idle_tasks_.push_back(task);
      lock.unlock();
      task->park(deadline);
      lock.lock();
      std::erase(idle_tasks_, task);
    }
    std::function<void()> job = std::move(jobs_.front());
    jobs_.pop_front();
    return job;
  }

  // No system call runs under it: one wakeup at a time would limit the rate of disk reads.
  AdaptiveMutex mutex_;
  std::deque<std::function<void()>> jobs_ GUARDED_BY(mutex_);
  std::vector<std::shared_ptr<Task>> idle_tasks_ GUARDED_BY(mutex_);
  size_t thread_count_ GUARDED_BY(mutex_) = 0;
  std::atomic<size_t> running_count_ = 0;  // Without the threads whose start may still fail.
};

IoPool& get_pool() {
  // Never destroyed, because its threads are detached.
  static IoPool* const pool = new IoPool;
  return *pool;
}

}  // namespace

void run_blocking(const std::function<void()>& function) {
  Task& task = Task::get_current();
  if (!task.is_coroutine()) {
    function();
    return;
  }
  std::atomic<bool> is_done = false;
  std::exception_ptr exception;
  get_pool().submit([&, waiter = task.shared_from_this()] {
    try {
      function();
    } catch (...) {
      exception = std::current_exception();
    }
    is_done = true;
    waiter->unpark();
  });
  const WaitScope scope(WaitEvent::kIoPool);
  task.wait_until([&] { return is_done.load(); }, kNoDeadline, Interrupts::kNone);
  if (exception) {
    std::rethrow_exception(exception);
  }
}

struct BackgroundJob::State {
  void run_once() {
    if (is_started.exchange(true)) {
      return;
    }
    try {
      function();
    } catch (...) {
      exception = std::current_exception();
    }
    const LockGuard lock(mutex);
    is_done = true;
    done.notify_all();
  }

  void wait_until_done() {
    // The waiter may occupy the pool's only thread, if a limit on threads prevents another.
    if (!Task::get_current().is_coroutine()) {
      run_once();
    }
    const WaitScope scope(WaitEvent::kIoPool);
    UniqueLock lock(mutex);
    done.wait_until(
        lock, [this]() REQUIRES(mutex) { return is_done; }, kNoDeadline, Interrupts::kNone);
  }

  std::function<void()> function;
  std::atomic<bool> is_started = false;
  Mutex mutex;
  WaitQueue done GUARDED_BY(mutex);
  bool is_done GUARDED_BY(mutex) = false;
  std::exception_ptr exception;
};

BackgroundJob::BackgroundJob(std::function<void()> function) : state_(std::make_shared<State>()) {
  state_->function = std::move(function);
  get_pool().submit([state = state_] { state->run_once(); });
}

BackgroundJob::~BackgroundJob() { state_->wait_until_done(); }

void BackgroundJob::finish() {
  state_->wait_until_done();
  if (state_->exception) {
    std::rethrow_exception(state_->exception);
  }
}

}  // namespace walshift::runtime
