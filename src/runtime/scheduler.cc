#include "runtime/scheduler.h"

#include <algorithm>
#include <bit>

#include "runtime/cpu_pressure.h"
#include "runtime/crash_report.h"

namespace walshift::runtime {
namespace {

// Under a backlog, sockets are still polled this often, to find the input of urgent coroutines.
constexpr Duration kPollInterval = 50us;

constexpr Duration kWatchdogTimeout = 500us;
constexpr Duration kThreadRetryInterval = 100ms;

// A batch counts as stalled when one step has taken this long.
constexpr Duration kStallTimeout = 200us;

// A longer cycle counts as this long, so that one session that was idle cannot dominate the mean.
constexpr Duration kMaxCycleTime = 8ms;
constexpr int kCycleSampleCount = 128;

// Below this mean cycle time, the polling thread spins for kSpinTime after a job before it blocks.
// In a virtual machine, sleeping and waking cost about as much CPU time, and delay the next job.
constexpr Duration kMaxNearCycleTime = 1ms;
constexpr Duration kSpinTime = 200us;
// Some idle threads spin beside it, for the other jobs that it finds (journal/near-clients.md).
constexpr size_t kThreadsPerSpinner = 4;
constexpr Duration kSpinCheckInterval = 2us;

// Returns the number of ready jobs above which another thread is woken. It grows quadratically,
// because a group commit readies hundreds of short jobs. The watchdog adds threads for long ones.
// It is lower for sessions with a short `cycle_time`, whose rate a wait in the queue would limit.
size_t get_max_backlog(size_t awake_count, Duration cycle_time) {
  const auto unit_count = static_cast<size_t>(cycle_time / 250us);
  return awake_count *
         std::clamp<size_t>(unit_count * unit_count, 1, std::max<size_t>(8, 2 * awake_count));
}

}  // namespace

// Holds mutex_, and makes the system calls that wake other threads after releasing it.
class SCOPED_CAPABILITY Scheduler::Guard {
 public:
  explicit Guard(Scheduler& scheduler) ACQUIRE(scheduler.mutex_) : scheduler_(scheduler) {
    scheduler_.mutex_.lock();
  }
  Guard(const Guard&) = delete;
  Guard& operator=(const Guard&) = delete;
  ~Guard() RELEASE() { unlock(); }

  void wake_idle_thread(const IdleThread& idle_thread) { wakeups_.add_task(idle_thread.task); }

  // For the thread that is woken next.
  void select_free_core(ThreadPlacement& placement) { woken_placement_ = &placement; }

  void interrupt_poll() {
    assume_held(scheduler_.mutex_);  // By this Guard.
    scheduler_.poll_state_ = PollState::kInterrupted;
    should_interrupt_poll_ = true;
  }

  // The analysis does not know that a Guard holds its mutex in its own methods.
  template <typename Function>
  void run_without_mutex(Function&& function) NO_THREAD_SAFETY_ANALYSIS {
    unlock();
    function();
    scheduler_.mutex_.lock();
  }

 private:
  void unlock() RELEASE(scheduler_.mutex_) {
    scheduler_.mutex_.unlock();
    if (woken_placement_ != nullptr) {
      std::exchange(woken_placement_, nullptr)->prepare_wakeup();
    }
    if (std::exchange(should_interrupt_poll_, false)) {
      scheduler_.poller_.interrupt();
    }
    wakeups_.unpark_tasks();
  }

  Scheduler& scheduler_;
  WakeupList wakeups_;
  ThreadPlacement* woken_placement_ = nullptr;
  bool should_interrupt_poll_ = false;
};

Scheduler::Scheduler(std::string thread_name)
    : thread_name_(std::move(thread_name)), cycle_time_(kMaxCycleTime) {}

Scheduler::~Scheduler() {
  while (jobs_.get_size() > 0) {
    jobs_.pop_job(kNoDeadline).job->discard();
  }
}

void Scheduler::set_max_thread_count(size_t count) {
  const Guard guard(*this);
  max_thread_count_ = count;
  if (threads_.empty()) {
    start_thread(/*is_watchdog=*/false);
  }
}

void Scheduler::submit_jobs(std::span<const ReadyJob> jobs) {
  Guard guard(*this);
  for (ReadyJob ready_job : jobs) {
    if (ready_job.workload_class != WorkloadClass::kTransaction) {
      // An earlier promote_job has not found it.
      ready_job.workload_class = ready_job.job->get_job_class();
    }
    jobs_.push_job(ready_job);
    if (ready_job.is_urgent) {
      batch_deadline_.store(TimePoint::min(), std::memory_order_relaxed);
    }
  }
  // Each thread that takes a job wakes the next, so that the caller makes one system call at most.
  wake_thread_for_backlog(guard);
}

void Scheduler::promote_job(Job& job) {
  const Guard guard(*this);
  jobs_.promote_job(job);
}

void Scheduler::set_timer(Timer& timer, TimePoint deadline) {
  Guard guard(*this);
  if (timer.deadline.exchange(deadline) != kNoDeadline) {
    timers_.erase(timer.position);
  }
  if (deadline != kNoDeadline) {
    timer.position = timers_.emplace_hint(timers_.end(), deadline, &timer);
  }
  if (poll_state_ == PollState::kBlocked && deadline < poll_deadline_) {
    guard.interrupt_poll();
  }
}

// Joins without mutex_, because threads_ is constant once is_stopping_ is set.
void Scheduler::stop() NO_THREAD_SAFETY_ANALYSIS {
  {
    Guard guard(*this);
    if (std::exchange(is_stopping_, true)) {
      return;
    }
    if (poll_state_ == PollState::kBlocked) {
      guard.interrupt_poll();
    }
    for (const IdleThread* idle_thread : idle_threads_) {
      guard.wake_idle_thread(*idle_thread);
    }
  }
  std::ranges::for_each(threads_, &std::thread::join);
}

// At a limit on threads, the existing ones take all the work.
void Scheduler::start_thread(bool is_watchdog) {
  if (get_monotonic_time() < thread_retry_time_) {
    return;
  }
  try {
    threads_.emplace_back([this, is_watchdog] { run_thread(is_watchdog); });
    is_watchdog_starting_ |= is_watchdog;
  } catch (const std::system_error&) {
    if (threads_.empty()) {
      throw;
    }
    thread_retry_time_ = make_deadline(kThreadRetryInterval);
  }
}

void Scheduler::run_thread(bool is_watchdog) {
  set_thread_name(thread_name_);
  const SignalStack signal_stack;
  Guard guard(*this);
  if (is_watchdog) {
    is_watchdog_starting_ = false;
  }
  ThreadPlacement& placement = placements_.emplace_back(thread_counts_);
  Batch batch;
  TimePoint spin_deadline;
  while (!is_stopping_ || get_job_count() > 0 || batch.pending_mask != 0) {
    const TimePoint now = get_monotonic_time();
    batch.step_start_time.store(now, std::memory_order_relaxed);
    requeue_stalled_jobs(now);
    const bool has_work = get_job_count() > 0 || batch.pending_mask != 0;
    const bool should_spin = now < spin_deadline;
    if (now >= batch_deadline_.load(std::memory_order_relaxed)) {
      postpone_batch_deadline(now);
    }
    if (poll_state_ == PollState::kNone && (!has_work || now - last_poll_time_ >= kPollInterval)) {
      poll_events(guard, placement, now, /*should_block=*/!has_work && !should_spin);
      batch.step_start_time.store(last_poll_time_, std::memory_order_relaxed);
    }
    if (get_job_count() > 0 || batch.pending_mask != 0) {
      run_next_jobs(guard, batch, placement);
      if (has_near_clients() && max_thread_count_ > 1) {
        spin_deadline = batch.step_start_time.load(std::memory_order_relaxed) + kSpinTime;
      }
    } else if (poll_state_ == PollState::kChecking && should_spin &&
               spinning_count_ < max_thread_count_ / kThreadsPerSpinner) {
      spin_beside_poll(guard, now);
    } else if (poll_state_ != PollState::kNone) {
      sleep_until_needed(guard, placement);
    } else if (should_spin) {
      // The kernel may have woken the client on this core. Meanwhile the watchdog can poll.
      guard.run_without_mutex(std::this_thread::yield);
    }
  }
}

bool Scheduler::has_near_clients() const { return cycle_time_ < kMaxNearCycleTime; }

// Only an urgent job interrupts a batch.
void Scheduler::run_next_jobs(Guard& guard, Batch& batch, ThreadPlacement& placement) {
  if (batch.pending_mask == 0 || jobs_.has_urgent_job()) {
    const TimePoint start_time = batch.step_start_time.load(std::memory_order_relaxed);
    const ReadyJob next = jobs_.pop_job(start_time);
    ++started_job_count_;
    wake_thread_for_backlog(guard);
    select_watchdog_thread(guard);
    if (next.is_urgent) {
      return guard.run_without_mutex([&] { next.job->run_step(/*is_batched=*/false); });
    }
    if (next.workload_class != WorkloadClass::kTransaction) {
      TimePoint end_time;
      guard.run_without_mutex([&] {
        placement.leave_shared_core(start_time);
        next.job->run_step(/*is_batched=*/false);
        end_time = get_monotonic_time();
      });
      return jobs_.charge_step(next.workload_class, start_time, end_time,
                               threads_.size() - idle_threads_.size());
    }
    fill_batch(batch, *next.job);
  }
  guard.run_without_mutex([&, should_move = !has_near_clients()] {
    if (should_move) {
      placement.leave_shared_core(batch.step_start_time.load(std::memory_order_relaxed));
    }
    run_batch(batch);
  });
  cycle_time_ += (std::exchange(batch.cycle_time_sum, {}) -
                  cycle_time_ * std::exchange(batch.cycle_count, 0)) /
                 kCycleSampleCount;
  if (batch.pending_mask == 0) {
    std::erase(batches_, &batch);
  }
}

void Scheduler::fill_batch(Batch& batch, Job& first_job) {
  batch.slots[0].store(&first_job, std::memory_order_relaxed);
  // A poll that is already blocked would not notice a stall. A single thread keeps the jobs' order.
  const size_t size =
      poll_state_ == PollState::kBlocked || max_thread_count_ == 1
          ? 1
          : std::min(Batch::kMaxSize,
                     1 + jobs_.get_transaction_count() / (threads_.size() - idle_threads_.size()));
  for (size_t index = 1; index < size; ++index) {
    Job& job = jobs_.pop_transaction();
    batch.slots[index].store(&job, std::memory_order_relaxed);
    prefetch_bytes(&job, sizeof(Job) + 4 * kCacheLineSize);
  }
  const TimePoint now = batch.step_start_time.load(std::memory_order_relaxed);
  queue_delay_.record_removal(size, jobs_.get_transaction_count(), now);
  set_queue_delay(queue_delay_.get_delay());
  report_queue_delay(queue_delay_.get_delay(), now);
  batch.next_index = 0;
  batch.pending_mask = batch.unstarted_mask = (1U << size) - 1;
  if (size > 1) {
    batches_.push_back(&batch);
    // Without mutex_, another thread could run and destroy a job of a stalled batch.
    for (const std::atomic<Job*>& slot : std::span(batch.slots).first(size)) {
      const auto addresses = slot.load(std::memory_order_relaxed)->hot_memory_.get_addresses();
      batch.hot_addresses.insert(batch.hot_addresses.end(), addresses.begin(), addresses.end());
    }
  }
}

// Runs at least one step, and returns when the batch is empty or at batch_deadline_.
void Scheduler::run_batch(Batch& batch) {
  // A prefetch stalls on a TLB miss, but the misses of consecutive ones overlap.
  for (const void* address : batch.hot_addresses) {
    prefetch_bytes(address);
  }
  batch.hot_addresses.clear();
  while (true) {
    const uint32_t later_mask = batch.pending_mask >> batch.next_index << batch.next_index;
    const size_t index = std::countr_zero(later_mask != 0 ? later_mask : batch.pending_mask);
    batch.next_index = index + 1;
    Job* job = batch.slots[index].exchange(nullptr);
    if (job != nullptr && (batch.unstarted_mask & (1U << index)) != 0) {
      batch.unstarted_mask &= ~(1U << index);
      const TimePoint start_time = batch.step_start_time.load(std::memory_order_relaxed);
      batch.cycle_time_sum +=
          std::min(start_time - std::exchange(job->start_time_, start_time), kMaxCycleTime);
      ++batch.cycle_count;
    }
    if (job != nullptr && job->run_step(/*is_batched=*/!std::has_single_bit(batch.pending_mask))) {
      batch.slots[index].store(job, std::memory_order_release);
    } else if ((batch.pending_mask &= ~(1U << index)) == 0) {
      return;
    }
    const TimePoint now = get_monotonic_time();
    batch.step_start_time.store(now, std::memory_order_relaxed);
    if (now >= batch_deadline_.load(std::memory_order_relaxed)) {
      return;
    }
  }
}

void Scheduler::postpone_batch_deadline(TimePoint now) {
  if (!jobs_.has_urgent_job()) {
    batch_deadline_.store(now + kPollInterval, std::memory_order_relaxed);
  }
}

void Scheduler::requeue_stalled_jobs(TimePoint now) {
  if (batches_.empty() || now < next_stall_check_time_) {
    return;
  }
  next_stall_check_time_ = now + kStallTimeout;
  std::erase_if(batches_, [&](Batch* batch) REQUIRES(mutex_) {
    if (now - batch->step_start_time.load(std::memory_order_relaxed) < kStallTimeout) {
      return false;
    }
    for (auto slot = batch->slots.rbegin(); slot != batch->slots.rend(); ++slot) {
      if (Job* job = slot->exchange(nullptr)) {
        jobs_.return_transaction(*job);
      }
    }
    return true;
  });
}

void Scheduler::poll_events(Guard& guard, ThreadPlacement& placement, TimePoint now,
                            bool should_block) {
  const bool is_stall_check_needed = !batches_.empty() && watchdog_ == nullptr;
  poll_deadline_ = std::min({should_block ? kNoDeadline : now,
                             timers_.empty() ? kNoDeadline : timers_.begin()->first,
                             is_stall_check_needed ? next_stall_check_time_ : kNoDeadline});
  poll_state_ = poll_deadline_ > now ? PollState::kBlocked : PollState::kChecking;
  polling_placement_ = &placement;
  WakeupList wakeups;
  guard.run_without_mutex([&, deadline = poll_deadline_] {
    if (deadline <= now) {
      return poller_.collect_events(deadline, wakeups);
    }
    placement.begin_wait();
    poller_.collect_events(deadline, wakeups);
    placement.end_wait();
  });
  poll_state_ = PollState::kNone;
  last_poll_time_ = get_monotonic_time();
  postpone_batch_deadline(last_poll_time_);
  for (; !timers_.empty() && timers_.begin()->first <= last_poll_time_;
       timers_.erase(timers_.begin())) {
    Timer& timer = *timers_.begin()->second;
    timer.deadline = kNoDeadline;
    wakeups.add_task(timer.task.shared_from_this());
  }
  guard.run_without_mutex([&] { wakeups.unpark_tasks(); });
}

void Scheduler::sleep_until_needed(Guard& guard, ThreadPlacement& placement) {
  IdleThread idle_thread{Task::get_current().shared_from_this(), placement};
  idle_threads_.push_back(&idle_thread);
  if (watchdog_ == nullptr) {
    watchdog_ = &idle_thread;
  }
  while (!idle_thread.is_woken && !is_stopping_) {
    const uint64_t initial_job_count = started_job_count_;
    const TimePoint deadline =
        watchdog_ == &idle_thread ? make_deadline(kWatchdogTimeout) : kNoDeadline;
    guard.run_without_mutex([&] {
      placement.begin_wait();
      idle_thread.task->park(deadline);
      placement.end_wait();
    });
    const TimePoint now = get_monotonic_time();
    if (watchdog_ != &idle_thread || now < deadline) {
      continue;
    }
    if (can_add_thread()) {
      requeue_stalled_jobs(now);
    }
    const bool is_poll_overdue =
        poll_state_ == PollState::kNone && now - last_poll_time_ >= kWatchdogTimeout / 2;
    if (can_add_thread() && (is_poll_overdue || get_job_count() > 0)) {
      break;
    }
    if (!can_add_thread() || (started_job_count_ == initial_job_count && batches_.empty() &&
                              poll_state_ == PollState::kBlocked)) {
      watchdog_ = nullptr;
    }
  }
  std::erase(idle_threads_, &idle_thread);
  if (watchdog_ == &idle_thread) {
    watchdog_ = nullptr;
  }
}

void Scheduler::spin_beside_poll(Guard& guard, TimePoint now) {
  ++spinning_count_;
  guard.run_without_mutex([&] {
    do {
      std::this_thread::yield();
    } while (get_monotonic_time() < now + kSpinCheckInterval);
  });
  --spinning_count_;
}

void Scheduler::wake_thread_for_backlog(Guard& guard) {
  const bool is_poll_blocked = poll_state_ == PollState::kBlocked;
  const size_t awake_count = threads_.size() - idle_threads_.size() - (is_poll_blocked ? 1 : 0);
  // Without a watchdog, nothing else would notice that the threads that are awake are stalled.
  const size_t max_backlog =
      is_poll_blocked && watchdog_ == nullptr ? 0 : get_max_backlog(awake_count, cycle_time_);
  if (get_job_count() <= max_backlog) {
    return;
  }
  ThreadPlacement* woken_placement = nullptr;
  if (is_poll_blocked) {
    guard.interrupt_poll();
    woken_placement = polling_placement_;
  } else if (can_add_thread() && idle_threads_.empty()) {
    start_thread(/*is_watchdog=*/false);
  } else if (can_add_thread()) {
    IdleThread& idle_thread = *idle_threads_.back();
    idle_threads_.pop_back();
    idle_thread.is_woken = true;
    watchdog_ = watchdog_ == &idle_thread ? nullptr : watchdog_;
    guard.wake_idle_thread(idle_thread);
    woken_placement = &idle_thread.placement;
  }
  if (woken_placement != nullptr && awake_count > 0 && !has_near_clients()) {
    guard.select_free_core(*woken_placement);
  }
}

void Scheduler::select_watchdog_thread(Guard& guard) {
  if (watchdog_ != nullptr || is_watchdog_starting_) {
    return;
  }
  if (!can_add_thread()) {
    // The poll takes over the search for stalled batches.
    if (poll_state_ == PollState::kBlocked && !batches_.empty()) {
      guard.interrupt_poll();
    }
  } else if (idle_threads_.empty()) {
    start_thread(/*is_watchdog=*/true);
  } else {
    watchdog_ = idle_threads_.back();
    guard.wake_idle_thread(*watchdog_);
  }
}

void JobSubmission::add_job(const std::shared_ptr<Scheduler>& scheduler, const ReadyJob& job) {
  if (scheduler != scheduler_) {
    submit_jobs();
    scheduler_ = scheduler;
  }
  jobs_.push_back(job);
}

void JobSubmission::submit_jobs() {
  if (!jobs_.empty()) {
    scheduler_->submit_jobs(jobs_);
    jobs_.clear();
  }
}

}  // namespace walshift::runtime
