#include "runtime/job_queue.h"

#include <algorithm>

namespace walshift::runtime {
namespace {

// A class saves its share for this long, so that a few streams that wake together all come first.
constexpr Duration kMaxCredit = 2ms;

// A class that has used idle capacity has its share again after this long.
constexpr Duration kMaxDebt = 10ms;

}  // namespace

void JobQueue::push_job(const ReadyJob& ready_job) {
  ++size_;
  if (ready_job.workload_class != WorkloadClass::kTransaction) [[unlikely]] {
    get_limited_queue(ready_job.workload_class).jobs.push_back(ready_job.job);
  } else {
    (ready_job.is_urgent ? urgent_jobs_ : transaction_jobs_).push_back(ready_job.job);
  }
}

void JobQueue::return_transaction(Job& job) {
  ++size_;
  transaction_jobs_.push_front(&job);
}

void JobQueue::promote_job(Job& job) {
  if (std::erase(background_.jobs, &job) > 0 || std::erase(streams_.jobs, &job) > 0) {
    transaction_jobs_.push_back(&job);
  }
}

ReadyJob JobQueue::pop_job(TimePoint now) {
  if (has_urgent_job()) {
    return {&pop_front(urgent_jobs_), WorkloadClass::kTransaction, /*is_urgent=*/true};
  }
  if (size_ > transaction_jobs_.size()) {
    const bool is_stream_first =
        background_.jobs.empty() ||
        (!streams_.jobs.empty() && streams_.priority_time <= background_.priority_time);
    LimitedQueue& queue = is_stream_first ? streams_ : background_;
    if (transaction_jobs_.empty() || queue.priority_time <= now) {
      return {&pop_front(queue.jobs), queue.workload_class};
    }
  }
  return {&pop_transaction()};
}

Job& JobQueue::pop_transaction() { return pop_front(transaction_jobs_); }

Job& JobQueue::pop_front(std::deque<Job*>& jobs) {
  Job& job = *jobs.front();
  jobs.pop_front();
  --size_;
  return job;
}

void JobQueue::charge_step(WorkloadClass workload_class, TimePoint start_time, TimePoint end_time,
                           size_t thread_count) {
  LimitedQueue& queue = get_limited_queue(workload_class);
  queue.priority_time =
      std::max(queue.priority_time, start_time - kMaxCredit) +
      (end_time - start_time) * queue.share_divisor / static_cast<int64_t>(thread_count);
  // Both classes lose the same debt, so that they divide idle capacity in the ratio of their
  // shares.
  if (const Duration excess = queue.priority_time - (end_time + kMaxDebt); excess > 0ns) {
    for (LimitedQueue* debtor : {&streams_, &background_}) {
      debtor->priority_time -= std::clamp(debtor->priority_time - end_time, 0ns, excess);
    }
  }
}

}  // namespace walshift::runtime
