#pragma once

#include <functional>
#include <memory>

namespace walshift::runtime {

// Like run_blocking, but the caller continues while `function` runs on the I/O pool. Not
// thread-safe.
class BackgroundJob {
 public:
  explicit BackgroundJob(std::function<void()> function);
  BackgroundJob(const BackgroundJob&) = delete;
  BackgroundJob& operator=(const BackgroundJob&) = delete;

  // Both wait for the function without interruption. Only `finish` rethrows its exception.
  ~BackgroundJob();
  void finish();

 private:
  struct State;

  const std::shared_ptr<State> state_;
};

// Like run_abandonable, for file operations that can hang, as on a network file system. They do not
// count toward its limit, and have the normal priority.
void run_abandonable_io(std::function<void()> function);

}  // namespace walshift::runtime
