#pragma once

#include <functional>
#include <memory>
#include <string>
#include <unordered_set>

#include "common/mutex.h"
#include "runtime/task.h"

namespace walshift::runtime {

class Poller;
class Scheduler;

// Runs stackful coroutines and waits for their sockets and timers. Thread-safe.
//
// By default a loop has one thread, so its coroutines and posted functions need no locks among
// themselves. With more threads they run in parallel, and a coroutine can change threads whenever
// it waits or yields: it must not keep a reference to a thread_local until then.
class EventLoop {
 public:
  // Address space per coroutine. Only the pages that it touches use memory.
  static constexpr size_t kStackSize = size_t{1} << 20;

  explicit EventLoop(std::string thread_name);

  // Calls stop.
  ~EventLoop();

  // Threads start on demand. Those above a lowered limit stay idle.
  void set_max_thread_count(size_t count);

  // Starts a coroutine. An exception that escapes `function` aborts the process, except a fatal
  // Error, which is how an interrupt ends a coroutine.
  std::shared_ptr<Task> spawn(std::function<void()> function);

  // Runs `function` on a thread of the loop, outside any coroutine. It must not wait or throw.
  void post(std::function<void()> function);

  // Interrupts every current and future coroutine with a fatal 57P01, waits for them to end and
  // joins the threads. Work that arrives later is never run. Idempotent; call it from the owner.
  void stop();

  std::shared_ptr<Poller> get_poller() const;

 private:
  class Coroutine;

  void remove_coroutine(Coroutine& coroutine);

  // Shared, because a thread can still be in Task::unpark when its coroutine and this loop have
  // ended.
  const std::shared_ptr<Scheduler> scheduler_;
  Mutex mutex_;
  ConditionVariable coroutine_ended_;
  std::unordered_set<std::shared_ptr<Task>> coroutines_ GUARDED_BY(mutex_);
  bool is_stopping_ GUARDED_BY(mutex_) = false;
};

// Runs `function` for each index below `count`, as coroutines of a temporary loop. Waits for all of
// them, then rethrows the first exception.
void run_concurrently(size_t count, const std::function<void(EventLoop&, size_t index)>& function);

}  // namespace walshift::runtime
