#pragma once

#include <array>
#include <deque>

#include "common/clock.h"
#include "runtime/workload_class.h"

namespace walshift::runtime {

class Job;

struct ReadyJob {
  Job* job;
  WorkloadClass workload_class = WorkloadClass::kTransaction;
  bool is_urgent = false;  // Only the transaction class has urgent jobs.
};

// The ready jobs of a Scheduler, and the policy that orders them. Not thread-safe.
//
// Urgent jobs come first. The stream and background classes each precede the other transactions
// while they have used less than their share of the threads' time, and follow them otherwise. So no
// class starves, and no thread idles beside a ready job. Within a class the order is FIFO.
class JobQueue {
 public:
  size_t get_size() const { return size_; }
  bool has_urgent_job() const { return !urgent_jobs_.empty(); }
  size_t get_transaction_count() const { return transaction_jobs_.size(); }  // Without the urgent.

  void push_job(const ReadyJob& ready_job);
  // For a job of pop_transaction that has not started.
  void return_transaction(Job& job);
  // Moves `job` to the transaction class, if it is queued in another.
  void promote_job(Job& job);

  // The queue must not be empty.
  ReadyJob pop_job(TimePoint now);
  // Requires get_transaction_count() > 0.
  Job& pop_transaction();

  // Counts a step of the stream or background class, during which `thread_count` threads worked.
  void charge_step(WorkloadClass workload_class, TimePoint start_time, TimePoint end_time,
                   size_t thread_count);

 private:
  struct LimitedQueue {
    WorkloadClass workload_class;
    int share_divisor;
    // When the class will have earned the time that it has used.
    TimePoint priority_time{};
    std::deque<Job*> jobs{};
  };

  LimitedQueue& get_limited_queue(WorkloadClass workload_class) {
    return workload_class == WorkloadClass::kStream ? streams_ : background_;
  }
  Job& pop_front(std::deque<Job*>& jobs);

  size_t size_ = 0;
  std::deque<Job*> urgent_jobs_;
  std::deque<Job*> transaction_jobs_;
  LimitedQueue streams_{.workload_class = WorkloadClass::kStream, .share_divisor = 4};
  LimitedQueue background_{.workload_class = WorkloadClass::kBackground, .share_divisor = 8};
};

}  // namespace walshift::runtime
