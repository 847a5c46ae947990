#include "transaction/bulk/worker_group.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <list>
#include <set>

#include "runtime/background_job.h"
#include "runtime/wait.h"
#include "storage/scan_permit.h"

namespace walshift::transaction {
namespace {

class WorkerGroup {
 public:
  void run_workers(size_t worker_count, const std::function<void(size_t)>& work) {
    const std::vector<storage::ScanPermit> permits(worker_count);
    std::list<runtime::BackgroundJob> jobs;
    const absl::Cleanup worker_stop = [this] { stop_workers(); };
    for (size_t index = 0; index < worker_count; ++index) {
      jobs.emplace_back([this, &work, index] { run_worker(work, index); });
    }
    const runtime::WaitScope scope(runtime::WaitEvent::kIoPool);
    UniqueLock lock(mutex_);
    worker_exit_.wait_until(
        lock, [&]() REQUIRES(mutex_) { return error_ || finished_count_ == worker_count; });
    if (error_) {
      std::rethrow_exception(error_);
    }
  }

 private:
  void run_worker(const std::function<void(size_t)>& work, size_t index) {
    runtime::Task& task = runtime::Task::get_current();
    UniqueLock lock(mutex_);
    if (is_stopping_) {
      return;
    }
    tasks_.insert(&task);
    lock.unlock();
    std::exception_ptr error;
    try {
      work(index);
    } catch (...) {
      error = std::current_exception();
    }
    lock.lock();
    tasks_.erase(&task);
    task.clear_interrupts();
    if (!error_) {
      error_.swap(error);
    }
    ++finished_count_;
    worker_exit_.notify_all();
  }

  void stop_workers() {
    const LockGuard lock(mutex_);
    is_stopping_ = true;
    for (runtime::Task* task : tasks_) {
      task->interrupt(Error(sql_state::kQueryCanceled, "the parallel job has ended"));
    }
  }

  Mutex mutex_;
  runtime::WaitQueue worker_exit_ GUARDED_BY(mutex_);
  std::set<runtime::Task*> tasks_ GUARDED_BY(mutex_);
  size_t finished_count_ GUARDED_BY(mutex_) = 0;
  bool is_stopping_ GUARDED_BY(mutex_) = false;
  std::exception_ptr error_ GUARDED_BY(mutex_);
};

}  // namespace

size_t choose_worker_count() {
  constexpr std::ptrdiff_t kMaxWorkerCount = 8;
  // The first call ends a sample of the write rate that can include a long finished load.
  storage::ScanPermit::get_free_count();
  runtime::sleep_for(5ms);
  return static_cast<size_t>(
      std::clamp<std::ptrdiff_t>(storage::ScanPermit::get_free_count(), 1, kMaxWorkerCount));
}

void run_workers(size_t worker_count, const std::function<void(size_t)>& work) {
  if (worker_count == 1) {
    return work(0);
  }
  WorkerGroup().run_workers(worker_count, work);
}

}  // namespace walshift::transaction
