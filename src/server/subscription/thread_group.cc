#include "server/subscription/thread_group.h"

namespace walshift::server {

void ThreadGroup::start_thread(std::string name, std::function<void()> function) {
  threads_.emplace_back(std::move(name), [this, function = std::move(function)] {
    std::exception_ptr error;
    try {
      function();
    } catch (const Error&) {
      error = std::current_exception();
    }
    const LockGuard lock(mutex_);
    first_error_ = first_error_ ? first_error_ : error;
    ++ended_count_;
    thread_ended_.notify_all();
  });
}

void ThreadGroup::wait_for_threads() {
  UniqueLock lock(mutex_);
  thread_ended_.wait_until(
      lock, [&]() REQUIRES(mutex_) { return ended_count_ == threads_.size() || first_error_; });
  if (first_error_) {
    std::rethrow_exception(first_error_);
  }
  ended_count_ = 0;
  threads_.clear();
}

}  // namespace walshift::server
