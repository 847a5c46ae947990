#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>

#include "common/adaptive_mutex.h"
#include "common/clock.h"
#include "common/error.h"
#include "common/identifiers.h"
#include "common/injection.h"
#include "common/prefetch_list.h"
#include "runtime/wait_event.h"
#include "runtime/workload_class.h"

namespace walshift::runtime {

class Fiber;

class JobSubmission;

// Selects which pending interrupts a wait throws.
enum class Interrupts { kAll, kFatalOnly, kNone };

// A flow of control that can wait: a coroutine on an EventLoop, or a plain thread. Every wait
// primitive is built on park and unpark, so it works for both. A coroutine may wait inside a catch
// block or a destructor.
//
// unpark, interrupt, request_peer_probe, the urgency, set_blocking_others and the getters of the
// class and the wait event are thread-safe; keep the task alive with shared_from_this. The other
// methods are for the task itself.
class Task : public std::enable_shared_from_this<Task> {
 public:
  virtual ~Task() = default;

  static Task& get_current();

  // Suspends until unpark is called or `deadline` passes. An unpark that came earlier counts, so
  // callers check their condition in a loop.
  virtual void park(TimePoint deadline = kNoDeadline) = 0;
  virtual void unpark() = 0;
  // Like unpark, but a coroutine becomes ready only with the others of `submission`.
  virtual void unpark_with(JobSubmission& /*submission*/) { unpark(); }

  // Lets the other coroutines of the event loop run.
  virtual void yield() = 0;
  // Lets the other coroutines of this thread's batch (see Scheduler) catch up, so that they run the
  // same code one after another. Does nothing without a backlog, or for an urgent task.
  virtual void yield_to_batch() {}
  virtual bool is_coroutine() const = 0;
  // Null for a plain thread.
  virtual Fiber* get_fiber() { return nullptr; }

  // A coroutine usually resumes on another core, which prefetches its stack and what `list_memory`,
  // if that is set, has listed when it parked.
  virtual void set_hot_memory_lister(std::function<void(PrefetchList&)> /*list_memory*/) {}

  // The class of a new task is kTransaction. It takes effect when the task next becomes ready.
  void set_workload_class(WorkloadClass workload_class) {
    workload_class_.store(workload_class, std::memory_order_relaxed);
    remaining_slice_count_ = 0;
  }
  // Selects kTransaction, until the task has computed for a few milliseconds, and then kBackground.
  void start_statement_budget() {
    set_workload_class(WorkloadClass::kTransaction);
    remaining_slice_count_ = kStatementSliceCount;
  }
  WorkloadClass get_workload_class() const {
    return workload_class_.load(std::memory_order_relaxed);
  }
  // Any waiter raises the class to kTransaction, because a transaction can wait for that waiter.
  WorkloadClass get_effective_class() const {
    return is_blocking_others() ? WorkloadClass::kTransaction : get_workload_class();
  }

  // An urgent coroutine of the transaction class, when unparked, runs before the other ready ones
  // of its loop. For the holder of a contended lock.
  void set_urgent(bool is_urgent) { is_urgent_.store(is_urgent, std::memory_order_relaxed); }
  bool is_urgent() const { return is_urgent_.load(std::memory_order_relaxed); }

  // Set once another task waits for a lock of this task's current transaction.
  void set_blocking_others(bool is_blocking) {
    const bool was_limited = is_blocking && get_effective_class() != WorkloadClass::kTransaction;
    is_blocking_others_.store(is_blocking, std::memory_order_relaxed);
    if (was_limited) [[unlikely]] {
      promote_ready_job();
    }
  }
  bool is_blocking_others() const { return is_blocking_others_.load(std::memory_order_relaxed); }

  // Returns kCpu, kCpuQueue, or for a parked task the event of its WaitScope.
  WaitEvent get_wait_event() const;
  // The arguments of its WaitScope, whether or not it is parked.
  WaitEvent get_scope_event() const { return wait_event_.load(std::memory_order_relaxed); }
  Lsn get_wait_lsn() const { return wait_lsn_.load(std::memory_order_relaxed); }

  // Makes the current or next interruptible wait throw `error`. A fatal error stays pending
  // forever; any other is thrown once.
  void interrupt(Error error);

  // Makes the current or next check_interrupts call the function of the innermost PeerProbeScope.
  void request_peer_probe();

  // Raises 57014 (statement timeout) at `deadline`, unless clear_interrupts comes first.
  void set_statement_deadline(TimePoint deadline) { statement_deadline_ = deadline; }

  // Discards the statement deadline and a pending interrupt that is not fatal.
  void clear_interrupts();

  void check_interrupts(Interrupts interrupts = Interrupts::kAll);

  // Parks until `condition()` holds, which is checked before interrupts are. Returns false at
  // `deadline`. Whoever makes the condition true must call unpark.
  template <typename Condition>
  bool wait_until(Condition&& condition, TimePoint deadline = kNoDeadline,
                  Interrupts interrupts = Interrupts::kAll) {
    while (!condition()) {
      check_interrupts(interrupts);
      if (deadline != kNoDeadline && get_monotonic_time() >= deadline) {
        return false;
      }
      park(interrupts == Interrupts::kAll ? std::min(deadline, statement_deadline_) : deadline);
    }
    return true;
  }

 protected:
  // Sets what get_current returns on this thread; nullptr selects the thread's own task.
  static void set_current(Task* task);

  // True from the suspension in park until the task is unparked.
  virtual bool is_parked() const = 0;

  // If the task is ready in a lower class, moves it to the transaction class.
  virtual void promote_ready_job() {}

 private:
  friend class InterruptDeferral;
  friend class PeerProbeScope;
  friend class WaitScope;
  friend void yield_if_due(Interrupts interrupts);

  static constexpr uint8_t kStatementSliceCount = 10;

  std::atomic<WorkloadClass> workload_class_ = WorkloadClass::kTransaction;
  uint8_t remaining_slice_count_ = 0;  // Until the class becomes kBackground. 0 is unlimited.
  std::atomic<bool> is_urgent_ = false;
  std::atomic<bool> is_blocking_others_ = false;
  std::atomic<bool> is_on_thread_ = false;  // Only for a coroutine.
  std::atomic<WaitEvent> wait_event_ = WaitEvent::kOther;
  bool are_interrupts_deferred_ = false;
  std::atomic<bool> has_interrupt_ = false;
  std::atomic<bool> has_peer_probe_request_ = false;
  std::atomic<Lsn> wait_lsn_ = kInvalidLsn;
  AdaptiveMutex interrupt_mutex_;
  TimePoint statement_deadline_ = kNoDeadline;
  std::unique_ptr<Error> interrupt_ GUARDED_BY(interrupt_mutex_);
  const std::function<void()>* probe_peer_ = nullptr;
};

// Names the waits of the current task while it exists. The outermost one counts, so that a caller
// can replace the generic event of a primitive.
class WaitScope {
 public:
  explicit WaitScope(WaitEvent event, Lsn lsn = kInvalidLsn) {
    if (outer_event_ == WaitEvent::kOther) {
      task_.wait_lsn_.store(lsn, std::memory_order_relaxed);
      task_.wait_event_.store(event, std::memory_order_relaxed);
    }
  }
  WaitScope(const WaitScope&) = delete;
  WaitScope& operator=(const WaitScope&) = delete;
  ~WaitScope() { task_.wait_event_.store(outer_event_, std::memory_order_relaxed); }

 private:
  Task& task_ = Task::get_current();
  const WaitEvent outer_event_ = task_.wait_event_.load(std::memory_order_relaxed);
};

inline void check_interrupts() { Task::get_current().check_interrupts(); }

// Call once per iteration of a long loop; most calls only increment a counter. Checks interrupts,
// and yields when the coroutine has used its time slice.
void yield_if_due(Interrupts interrupts = Interrupts::kAll);

// Like yield_if_due, but each call reads the clock. For a step that can use up a time slice.
void yield_after_long_step(Interrupts interrupts = Interrupts::kAll);

// While one exists, the two functions above throw no interrupt in the current task. Waits and
// check_interrupts still do.
class InterruptDeferral {
 public:
  InterruptDeferral() = default;
  InterruptDeferral(const InterruptDeferral&) = delete;
  InterruptDeferral& operator=(const InterruptDeferral&) = delete;
  ~InterruptDeferral() { task_.are_interrupts_deferred_ = were_deferred_; }

 private:
  Task& task_ = Task::get_current();
  const bool were_deferred_ = std::exchange(task_.are_interrupts_deferred_, true);
};

// While one exists, the current task answers request_peer_probe with `probe_peer`, which must not
// wait or take a mutex.
class PeerProbeScope {
 public:
  explicit PeerProbeScope(std::function<void()> probe_peer) : probe_peer_(std::move(probe_peer)) {}
  PeerProbeScope(const PeerProbeScope&) = delete;
  PeerProbeScope& operator=(const PeerProbeScope&) = delete;
  ~PeerProbeScope() { task_.probe_peer_ = previous_; }

 private:
  const std::function<void()> probe_peer_;
  Task& task_ = Task::get_current();
  const std::function<void()>* const previous_ = std::exchange(task_.probe_peer_, &probe_peer_);
};

void sleep_for(Duration duration, Interrupts interrupts = Interrupts::kAll);

// Runs `function`, which may block on the disk, on the I/O pool, waits for it without interruption
// and rethrows its exception. A plain thread runs it directly.
void run_blocking(const std::function<void()>& function);

// Runs `function`, a computation that cannot check interrupts, on a new thread, waits for it and
// rethrows its exception. An interrupt ends only the wait, so `function` must own all that it uses.
// At most one function per core runs at a time, abandoned ones included, with a low priority.
void run_abandonable(std::function<void()> function);

// Waits while a test holds the injection point `name`. Interrupts stay pending.
inline void pause_at_injection_point(std::string_view name) {
  for (bool is_held = injection::reach_point(name); is_held; is_held = injection::is_held(name)) {
    sleep_for(2ms, Interrupts::kNone);
  }
}

// Names the calling thread for top and perf. `name` has at most 15 characters.
void set_thread_name(const std::string& name);

}  // namespace walshift::runtime
