#include <condition_variable>
#include <deque>
#include <thread>

#include "runtime/task.h"

namespace walshift::runtime {
namespace {

// Starts threads on demand, unlike asio::thread_pool, so that an idle node has none while a busy
// one can keep a deep disk queue.
class IoPool {
 public:
  void submit(std::function<void()> job) {
    const std::lock_guard lock(mutex_);
    jobs_.push_back(std::move(job));
    if (jobs_.size() > idle_thread_count_ && thread_count_ < kMaxThreadCount) {
      ++thread_count_;
      std::thread([this] { run_jobs(); }).detach();
    }
    job_submitted_.notify_one();
  }

 private:
  static constexpr size_t kMaxThreadCount = 64;
  static constexpr Duration kIdleTimeout = 10s;

  void run_jobs() {
    set_thread_name("io");
    std::unique_lock lock(mutex_);
    while (true) {
      ++idle_thread_count_;
      job_submitted_.wait_for(lock, kIdleTimeout, [&] { return !jobs_.empty(); });
      --idle_thread_count_;
      if (jobs_.empty()) {
        --thread_count_;
        return;
      }
      const std::function<void()> job = std::move(jobs_.front());
      jobs_.pop_front();
      lock.unlock();
      job();
      lock.lock();
    }
  }

  std::mutex mutex_;
  std::condition_variable job_submitted_;
  std::deque<std::function<void()>> jobs_;
  size_t thread_count_ = 0;
  size_t idle_thread_count_ = 0;
};

}  // namespace

void run_blocking(const std::function<void()>& function) {
  Task& task = Task::get_current();
  if (!task.is_coroutine()) {
    function();
    return;
  }
  // Never destroyed, because its threads are detached.
  static IoPool* const pool = new IoPool;
  std::atomic<bool> is_done = false;
  std::exception_ptr exception;
  pool->submit([&, waiter = task.shared_from_this()] {
    try {
      function();
    } catch (...) {
      exception = std::current_exception();
    }
    is_done = true;
    waiter->unpark();
  });
  task.wait_until([&] { return is_done.load(); }, kNoDeadline, Interrupts::kNone);
  if (exception) {
    std::rethrow_exception(exception);
  }
}

}  // namespace walshift::runtime
