#include "sql/executor/parallel_scan.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "runtime/background_job.h"
#include "runtime/background_throttle.h"
#include "sql/executor/join.h"
#include "storage/scan_permit.h"

namespace walshift::sql {
namespace {

// Each takes several times as long to read as a worker takes to start.
constexpr int kLeaderRowCount = 8192;
constexpr int kRebalanceRowCount = 1024;

}  // namespace

struct ParallelScan::Worker {
  bool is_finished() const { return !permit; }

  std::optional<storage::ScanPermit> permit{std::in_place};
  runtime::Task* task = nullptr;  // Set while it may be interrupted.
  std::optional<runtime::BackgroundJob> job;
};

ParallelScan::Reader::Reader(ParallelScan& parent, ScanPtr scan)
    : parent_(parent),
      scan_(std::move(scan)),
      is_leader_(scan_ != nullptr),
      rows_until_rebalance_(is_leader_ ? kLeaderRowCount : 0) {}

bool ParallelScan::Reader::rebalance_and_read_row(transaction::TableRow& row) {
  // Otherwise scan_ is exhausted or absent.
  const bool is_rebalance_due = std::exchange(rows_until_rebalance_, kRebalanceRowCount) == 0;
  if (is_leader_) {
    if (is_rebalance_due && parent_.can_start_workers()) {
      parent_.run_workers(std::move(scan_));
      return false;
    }
    return scan_->read_row(row);
  }
  if (is_rebalance_due) {
    parent_.rebalance_scan(scan_);
  } else {
    scan_ = parent_.take_scan();
  }
  while (scan_ && !scan_->read_row(row)) {
    scan_ = parent_.take_scan();
  }
  return scan_ != nullptr;
}

ParallelScan::ParallelScan(const std::optional<Pipeline>& pipeline, Execution& leader,
                           ConsumeInput consume_input)
    : pipeline_(pipeline),
      leader_(leader),
      enclosing_scan_(leader.get_parallel_scan()),
      consume_input_(consume_input) {
  leader.set_parallel_scan(this);
}

ParallelScan::~ParallelScan() { leader_.set_parallel_scan(enclosing_scan_); }

void ParallelScan::update_result(absl::FunctionRef<void()> update) {
  const LockGuard lock(result_mutex_);
  if (std::exchange(is_result_consistent_, false)) {
    update();
    is_result_consistent_ = true;
  }
}

bool ParallelScan::can_start_workers() const {
  const auto is_built = [&](const HashJoin* join) { return tables_.contains(join); };
  const auto is_hashing = [&](const CachedLookup* lookup) { return lookup->is_hashing(leader_); };
  // A write set is not thread-safe.
  return leader_.get_transaction().get_visibility().get_view().write_count == 0 &&
         !are_workers_disabled_ && std::ranges::all_of(pipeline_->hash_joins, is_built) &&
         std::ranges::none_of(pipeline_->lookups, is_hashing) &&
         get_reserved_work_memory() < get_work_memory_limit() / 2 &&
         storage::ScanPermit::get_free_count() > 0;
}

void ParallelScan::run_workers(ScanPtr scan) {
  leader_.get_transaction().get_catalog();  // Only the first call can modify the transaction.
  leader_task_ = &runtime::Task::get_current();
  throttle_start_time_ = make_deadline(runtime::kLongStatementTime);
  const absl::Cleanup worker_stop = [this] { stop_workers(); };
  submit_scan(std::move(scan));
  UniqueLock lock(mutex_);
  const runtime::WaitScope scope(runtime::WaitEvent::kIoPool);
  worker_exit_.wait_until(lock, [this]() REQUIRES(mutex_) {
    return error_ || std::ranges::all_of(workers_, &Worker::is_finished);
  });
  if (error_) {
    std::rethrow_exception(error_);
  }
}

void ParallelScan::stop_workers() {
  std::list<Worker> workers;  // Its destructor waits for the jobs, after the mutex is released.
  const LockGuard lock(mutex_);
  is_stopping_ = true;
  workers.swap(workers_);
  for (const Worker& worker : workers) {
    if (worker.task != nullptr) {
      worker.task->interrupt(Error(sql_state::kQueryCanceled, "the parallel scan has ended"));
    }
  }
}

bool ParallelScan::can_add_worker() const {
  return reader_count_ < kMaxWorkerCount && storage::ScanPermit::get_free_count() > 0;
}

void ParallelScan::submit_scan(ScanPtr scan) {
  const LockGuard lock(mutex_);
  unassigned_scans_.push_back(std::move(scan));
  // Several workers can split their scans for one free permit.
  if (is_stopping_ || (reader_count_ > 0 && !can_add_worker())) {
    return;
  }
  ++reader_count_;
  workers_.remove_if(std::mem_fn(&Worker::is_finished));
  Worker& worker = workers_.emplace_back();
  worker.job.emplace([this, &worker] { run_worker(worker); });
}

void ParallelScan::run_worker(Worker& worker) {
  UniqueLock lock(mutex_);
  if (is_stopping_) {
    return;
  }
  worker.task = &runtime::Task::get_current();
  lock.unlock();
  PlanStatistics statistics;
  std::exception_ptr error;
  try {
    Execution execution(leader_, statistics);
    consume_input_(execution);
  } catch (...) {
    error = std::current_exception();
  }
  lock.lock();
  std::exchange(worker.task, nullptr)->clear_interrupts();
  if (!error_) {
    error_.swap(error);
  }
  for (const auto& [step, step_statistics] : statistics) {
    (*leader_.get_statistics())[step] += step_statistics;
  }
  worker.permit.reset();
  worker_exit_.notify_all();
}

// Resets `scan` if the worker must end.
void ParallelScan::rebalance_scan(ScanPtr& scan) {
  if (get_monotonic_time() >= throttle_start_time_) {
    runtime::throttle_worker(*leader_task_);
  }
  UniqueLock lock(mutex_);
  if (reader_count_ > 1 && storage::ScanPermit::get_free_count() < 0) {
    unassigned_scans_.push_back(std::exchange(scan, nullptr));
    --reader_count_;
  } else if (can_add_worker()) {
    lock.unlock();
    if (ScanPtr upper_half = scan->split_range()) {
      submit_scan(std::move(upper_half));
    }
  }
}

// Returns null if the worker must end.
ParallelScan::ScanPtr ParallelScan::take_scan() {
  const LockGuard lock(mutex_);
  if (unassigned_scans_.empty()) {
    --reader_count_;
    return nullptr;
  }
  ScanPtr scan = std::move(unassigned_scans_.back());
  unassigned_scans_.pop_back();
  return scan;
}

}  // namespace walshift::sql
