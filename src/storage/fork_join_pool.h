#pragma once

#include <deque>
#include <exception>
#include <functional>
#include <thread>
#include <vector>

#include "common/mutex.h"

namespace walshift::storage {

// Threads that share the work of one owner, and start when a job first needs them. The owner runs
// the jobs that no helper has begun, so the pool also works without a free core or thread.
class ForkJoinPool {
 public:
  // More would only wait for RocksDB, which copies the entries of a batch on one thread.
  static constexpr size_t kMaxHelperCount = 3;

  // `thread_index` is 0 on the owner's thread, and at most kMaxHelperCount.
  using Job = std::function<void(size_t thread_index)>;

  explicit ForkJoinPool(size_t helper_count);
  ~ForkJoinPool();

  bool has_helpers() const { return max_helper_count_ > 0; }

  // For the owner, or a job.
  void submit_job(Job job);

  // Blocks the owner's thread until all jobs have ended, and rethrows the first exception of one.
  void wait_for_jobs();

 private:
  void run_helper(size_t thread_index);
  void run_next_job(size_t thread_index) REQUIRES(mutex_);

  const size_t max_helper_count_;
  Mutex mutex_;
  ConditionVariable helper_condition_;
  ConditionVariable owner_condition_;
  std::deque<Job> jobs_ GUARDED_BY(mutex_);
  size_t running_count_ GUARDED_BY(mutex_) = 0;
  std::exception_ptr exception_ GUARDED_BY(mutex_);
  bool is_stopping_ GUARDED_BY(mutex_) = false;
  std::vector<std::jthread> helpers_ GUARDED_BY(mutex_);
};

}  // namespace walshift::storage
