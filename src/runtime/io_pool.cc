#include <array>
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
// node can keep a deep disk queue. Transactions and the other classes have separate limits, so that
// a transaction's read never waits for a thread that a scan or a consumer has.
class IoPool {
 public:
  void submit(std::function<void()> function) {
    IoJob job{std::move(function), Task::get_current().get_effective_class()};
    UniqueLock lock(mutex_);
    Partition& partition = get_partition(job.workload_class);
    if (partition.active_count == kMaxActiveCount) {
      partition.waiting_jobs.push_back(std::move(job));
      return;
    }
    ++partition.active_count;
    jobs_.push_back(std::move(job));
    if (!idle_tasks_.empty()) {
      // The thread that ran last has warm caches, and the others can time out.
      const std::shared_ptr<Task> task = std::move(idle_tasks_.back());
      idle_tasks_.pop_back();
      lock.unlock();
      task->unpark();
    } else if (thread_count_ < 2 * kMaxActiveCount) {
      ++thread_count_;
      lock.unlock();
      start_thread();
    }
  }

 private:
  static constexpr size_t kMaxActiveCount = 64;
  static constexpr Duration kIdleTimeout = 10s;

  struct IoJob {
    std::function<void()> function;
    WorkloadClass workload_class = WorkloadClass::kTransaction;
  };

  struct Partition {
    size_t active_count = 0;  // Its jobs that run or are in jobs_.
    std::deque<IoJob> waiting_jobs;
  };

  Partition& get_partition(WorkloadClass workload_class) REQUIRES(mutex_) {
    return partitions_[workload_class == WorkloadClass::kTransaction ? 0 : 1];
  }

  void end_job(WorkloadClass workload_class) REQUIRES(mutex_) {
    Partition& partition = get_partition(workload_class);
    if (partition.waiting_jobs.empty()) {
      --partition.active_count;
    } else {
      jobs_.push_back(std::move(partition.waiting_jobs.front()));
      partition.waiting_jobs.pop_front();
    }
  }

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
    std::optional<WorkloadClass> last_class;
    while (const std::optional<IoJob> job = wait_for_job(task, last_class)) {
      last_class = job->workload_class;
      task->set_workload_class(job->workload_class);  // For the jobs that it submits.
      job->function();
    }
  }

  // Ends the thread's previous job, of `last_class`. Returns nullopt if the thread must exit.
  std::optional<IoJob> wait_for_job(const std::shared_ptr<Task>& task,
                                    std::optional<WorkloadClass> last_class) {
    TimePoint deadline = make_deadline(kIdleTimeout);
    UniqueLock lock(mutex_);
    if (last_class) {
      end_job(*last_class);
    }
    while (jobs_.empty()) {
      if (get_monotonic_time() >= deadline) {
        if (running_count_ > 1) {
          --running_count_;
          --thread_count_;
          return std::nullopt;
        }
        deadline = kNoDeadline;  // A limit on threads could prevent a replacement.
      }
      idle_tasks_.push_back(task);
      lock.unlock();
      task->park(deadline);
      lock.lock();
      std::erase(idle_tasks_, task);
    }
    IoJob job = std::move(jobs_.front());
    jobs_.pop_front();
    return job;
  }

  // No system call runs under it: one wakeup at a time would limit the rate of disk reads.
  AdaptiveMutex mutex_;
  std::deque<IoJob> jobs_ GUARDED_BY(mutex_);
  std::array<Partition, 2> partitions_ GUARDED_BY(mutex_);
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
