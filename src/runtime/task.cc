#include "runtime/task.h"

#include <pthread.h>

#include "common/mutex.h"
#include "runtime/background_throttle.h"

namespace walshift::runtime {
namespace {

// Short enough that a long query adds little to the latency of the commits on its event loop.
constexpr Duration kTimeSlice = 200us;
constexpr uint32_t kCallsPerClockRead = 32;

class ThreadTask final : public Task {
 public:
  void park(TimePoint deadline) override {
    const LockGuard lock(mutex_);
    is_parked_.store(true, std::memory_order_relaxed);
    condition_.wait_until(mutex_, [&]() REQUIRES(mutex_) { return is_notified_; }, deadline);
    is_parked_.store(false, std::memory_order_relaxed);
    is_notified_ = false;
  }

  void unpark() override {
    {
      const LockGuard lock(mutex_);
      is_notified_ = true;
    }
    condition_.notify_one();
  }

  void yield() override {}
  bool is_coroutine() const override { return false; }

 private:
  bool is_parked() const override { return is_parked_.load(std::memory_order_relaxed); }

  std::atomic<bool> is_parked_ = false;
  Mutex mutex_;
  ConditionVariable condition_;
  bool is_notified_ GUARDED_BY(mutex_) = false;
};

thread_local Task* current_coroutine = nullptr;
thread_local uint32_t slice_call_count = 0;
thread_local TimePoint slice_deadline;

}  // namespace

// Not inlined: a compiler may keep the address of a thread_local across a call that changes
// threads.
[[gnu::noinline]] Task& Task::get_current() {
  if (current_coroutine != nullptr) {
    return *current_coroutine;
  }
  thread_local const auto thread_task = std::make_shared<ThreadTask>();
  return *thread_task;
}

void Task::set_current(Task* task) {
  if (current_coroutine != nullptr) {
    current_coroutine->is_on_thread_.store(false, std::memory_order_relaxed);
  }
  if (task != nullptr) {
    task->is_on_thread_.store(true, std::memory_order_relaxed);
  }
  current_coroutine = task;
  slice_call_count = 0;
}

WaitEvent Task::get_wait_event() const {
  // A task that resumes during this call must not appear to wait outside any WaitScope.
  const WaitEvent event = wait_event_.load();
  if (is_parked()) {
    return event != WaitEvent::kOther ? event : wait_event_.load();
  }
  return is_on_thread_ || !is_coroutine() ? WaitEvent::kCpu : WaitEvent::kCpuQueue;
}

void Task::interrupt(Error error) {
  {
    const LockGuard lock(interrupt_mutex_);
    if (!interrupt_ || !interrupt_->is_fatal()) {
      interrupt_ = std::make_unique<Error>(std::move(error));
    }
    has_interrupt_ = true;
  }
  unpark();
}

void Task::request_peer_probe() {
  has_peer_probe_request_ = true;
  unpark();
}

void Task::clear_interrupts() {
  statement_deadline_ = kNoDeadline;
  if (has_interrupt_) {
    const LockGuard lock(interrupt_mutex_);
    if (!interrupt_->is_fatal()) {
      interrupt_.reset();
      has_interrupt_ = false;
    }
  }
}

void Task::check_interrupts(Interrupts interrupts) {
  if (has_peer_probe_request_ && probe_peer_ != nullptr && interrupts != Interrupts::kNone)
      [[unlikely]] {
    has_peer_probe_request_ = false;
    (*probe_peer_)();
  }
  if (interrupts != Interrupts::kNone && has_interrupt_) [[unlikely]] {
    const LockGuard lock(interrupt_mutex_);
    if (interrupt_->is_fatal()) {
      throw Error(*interrupt_);
    }
    if (interrupts == Interrupts::kAll) {
      has_interrupt_ = false;
      throw Error(*std::exchange(interrupt_, nullptr));
    }
  }
  if (interrupts == Interrupts::kAll && statement_deadline_ != kNoDeadline &&
      get_monotonic_time() >= statement_deadline_) {
    statement_deadline_ = kNoDeadline;
    throw Error(sql_state::kQueryCanceled, "canceling statement due to statement timeout");
  }
}

[[gnu::noinline]] void yield_if_due(Interrupts interrupts) {
  // Few calls yield, so a test would rarely find a mutex that is held only across this one.
  if (injection::kEnabled && Task::get_current().is_coroutine()) {
    HeldMutexCount::check_is_zero();
  }
  if (++slice_call_count % kCallsPerClockRead != 0) {
    return;
  }
  Task& task = Task::get_current();
  if (task.are_interrupts_deferred_) {
    interrupts = Interrupts::kNone;
  }
  if (slice_call_count == kCallsPerClockRead) {
    slice_deadline = make_deadline(kTimeSlice);
  } else if (get_monotonic_time() >= slice_deadline) {
    // A statement's count runs down to its change of class, and then to each throttling.
    if (task.remaining_slice_count_ > 1) {
      --task.remaining_slice_count_;
    } else if (task.remaining_slice_count_ == 1) {
      if (task.get_workload_class() == WorkloadClass::kBackground) {
        // About as much as a worker's step, because the throttled tasks take turns.
        task.remaining_slice_count_ = Task::kStatementSliceCount;
        throttle_statement(Task::kStatementSliceCount * kTimeSlice, task, interrupts);
      } else {
        task.set_workload_class(WorkloadClass::kBackground);
        task.remaining_slice_count_ = kLongStatementTime / kTimeSlice - Task::kStatementSliceCount;
      }
    }
    task.yield();
  }
  task.check_interrupts(interrupts);
}

[[gnu::noinline]] void yield_after_long_step(Interrupts interrupts) {
  slice_call_count += kCallsPerClockRead - 1 - slice_call_count % kCallsPerClockRead;
  yield_if_due(interrupts);
}

void sleep_for(Duration duration, Interrupts interrupts) {
  const WaitScope scope(WaitEvent::kSleep);
  Task::get_current().wait_until([] { return false; }, make_deadline(duration), interrupts);
}

void set_thread_name(const std::string& name) { pthread_setname_np(pthread_self(), name.c_str()); }

}  // namespace walshift::runtime
