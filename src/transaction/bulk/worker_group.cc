#include "transaction/bulk/worker_group.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <list>
#include <set>

#include "common/core_count.h"
#include "runtime/background_job.h"
#include "runtime/wait.h"
#include "storage/scan_permit.h"

namespace walshift::transaction {
namespace {

class WorkerGroup {
 public:
  void run_workers(size_t worker_count, const std::function<void(size_t)>& work) {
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

size_t get_max_worker_count() {
  constexpr size_t kMaxWorkerCount = 8;
  return std::min(kMaxWorkerCount, get_core_count() - get_core_count() / 4);
}

size_t choose_worker_count() {
  // The first call ends a sample of the write rate that can include a long finished load.
  storage::ScanPermit::get_free_count();
  runtime::sleep_for(5ms);
  return std::min<size_t>(std::max<std::ptrdiff_t>(storage::ScanPermit::get_free_count(), 1),
                          get_max_worker_count());
}

void run_workers(size_t worker_count, const std::function<void(size_t)>& work, bool takes_permits) {
  const std::vector<storage::ScanPermit> permits(takes_permits ? worker_count : 0);
  WorkerGroup().run_workers(worker_count, work);
}

std::optional<std::vector<std::unique_ptr<IndexEvaluator>>> create_worker_evaluators(
    IndexEvaluator* evaluator, const catalog::Table& table, const catalog::Index& index,
    size_t worker_count) {
  std::vector<std::unique_ptr<IndexEvaluator>> evaluators(worker_count);
  for (size_t position = 0; index.has_expressions() && position < worker_count; ++position) {
    evaluators[position] = evaluator->create_worker_evaluator(table, index);
    if (evaluators[position] == nullptr) {
      return std::nullopt;
    }
  }
  return evaluators;
}

}  // namespace walshift::transaction
