#include "storage/fork_join_pool.h"

#include <algorithm>
#include <system_error>
#include <utility>

#include "runtime/task.h"

namespace walshift::storage {

ForkJoinPool::ForkJoinPool(size_t helper_count)
    : max_helper_count_(std::min(helper_count, kMaxHelperCount)) {}

ForkJoinPool::~ForkJoinPool() {
  std::vector<std::jthread> helpers;  // Joined after the mutex is released.
  const LockGuard guard(mutex_);
  is_stopping_ = true;
  helpers.swap(helpers_);
  helper_condition_.notify_one();
}

void ForkJoinPool::submit_job(Job job) {
  {
    const LockGuard guard(mutex_);
    jobs_.push_back(std::move(job));
    if (helpers_.size() < std::min(max_helper_count_, running_count_ + jobs_.size())) {
      try {
        helpers_.emplace_back(&ForkJoinPool::run_helper, this, helpers_.size() + 1);
      } catch (const std::system_error&) {
        // At a limit on threads, the existing ones take all the work.
      }
    }
  }
  helper_condition_.notify_one();
  owner_condition_.notify_one();
}

void ForkJoinPool::wait_for_jobs() {
  const LockGuard guard(mutex_);
  while (true) {
    owner_condition_.wait_until(
        mutex_, [this]() REQUIRES(mutex_) { return !jobs_.empty() || running_count_ == 0; });
    if (jobs_.empty()) {
      break;
    }
    run_next_job(0);
  }
  if (exception_) {
    std::rethrow_exception(std::exchange(exception_, nullptr));
  }
}

void ForkJoinPool::run_helper(size_t thread_index) {
  runtime::set_thread_name("replay-helper");
  const LockGuard guard(mutex_);
  while (true) {
    helper_condition_.wait_until(
        mutex_, [this]() REQUIRES(mutex_) { return !jobs_.empty() || is_stopping_; });
    if (is_stopping_) {
      return helper_condition_.notify_one();
    }
    run_next_job(thread_index);
    if (running_count_ == 0) {
      owner_condition_.notify_one();
    }
  }
}

void ForkJoinPool::run_next_job(size_t thread_index) {
  const Job job = std::move(jobs_.front());
  jobs_.pop_front();
  ++running_count_;
  try {
    const UnlockGuard unlock(mutex_);
    job(thread_index);
  } catch (...) {
    exception_ = exception_ ? exception_ : std::current_exception();
  }
  --running_count_;
}

}  // namespace walshift::storage
