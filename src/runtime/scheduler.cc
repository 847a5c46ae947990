#include "runtime/scheduler.h"

#include <algorithm>

#include "runtime/crash_report.h"

namespace walshift::runtime {
namespace {

// Under a backlog, sockets are still polled this often, to find the input of urgent coroutines.
constexpr Duration kPollInterval = 50us;

constexpr Duration kWatchdogTimeout = 500us;
constexpr Duration kThreadRetryInterval = 100ms;

// Returns the number of ready jobs above which another thread is woken. It grows quadratically,
// because a group commit readies hundreds of short jobs. The watchdog adds threads for long ones.
size_t get_max_backlog(size_t awake_count) {
  return awake_count * std::max<size_t>(8, 2 * awake_count);
}

}  // namespace

// Holds mutex_, and makes the system calls that wake other threads after releasing it.
class Scheduler::Guard {
 public:
  explicit Guard(Scheduler& scheduler) : scheduler_(scheduler) { scheduler_.mutex_.lock(); }
  Guard(const Guard&) = delete;
  Guard& operator=(const Guard&) = delete;
  ~Guard() { unlock(); }

  void wake_sleeper(const Sleeper& sleeper) { wakeups_.add_task(sleeper.task); }

  void interrupt_poll() {
    scheduler_.poll_state_ = PollState::kInterrupted;
    should_interrupt_poll_ = true;
  }

  template <typename Function>
  void run_unlocked(Function&& function) {
    unlock();
    function();
    scheduler_.mutex_.lock();
  }

 private:
  void unlock() {
    scheduler_.mutex_.unlock();
    if (std::exchange(should_interrupt_poll_, false)) {
      scheduler_.poller_.interrupt();
    }
    wakeups_.unpark_tasks();
  }

  Scheduler& scheduler_;
  WakeupList wakeups_;
  bool should_interrupt_poll_ = false;
};

Scheduler::Scheduler(std::string thread_name) : thread_name_(std::move(thread_name)) {}

void Scheduler::set_max_thread_count(size_t count) {
  const Guard guard(*this);
  max_thread_count_ = count;
  if (threads_.empty()) {
    start_thread(/*is_watchdog=*/false);
  }
}

void Scheduler::submit(std::function<void()> job, bool is_urgent) {
  Guard guard(*this);
  (is_urgent ? urgent_jobs_ : jobs_).push_back(std::move(job));
  wake_thread_for_backlog(guard);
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

void Scheduler::stop() {
  {
    Guard guard(*this);
    if (std::exchange(is_stopping_, true)) {
      return;
    }
    if (poll_state_ == PollState::kBlocked) {
      guard.interrupt_poll();
    }
    for (const Sleeper* sleeper : sleepers_) {
      guard.wake_sleeper(*sleeper);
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
  while (!is_stopping_ || get_job_count() > 0) {
    const TimePoint now = get_monotonic_time();
    if (poll_state_ == PollState::kNone &&
        (get_job_count() == 0 || now - last_poll_time_ >= kPollInterval)) {
      poll_events(guard, now);
    }
    if (get_job_count() > 0) {
      run_next_job(guard);
    } else if (poll_state_ != PollState::kNone) {
      sleep_until_needed(guard);
    }
  }
}

void Scheduler::run_next_job(Guard& guard) {
  auto& queue = urgent_jobs_.empty() ? jobs_ : urgent_jobs_;
  std::function<void()> job = std::move(queue.front());
  queue.pop_front();
  ++started_job_count_;
  wake_thread_for_backlog(guard);
  appoint_watchdog(guard);
  guard.run_unlocked([&] { std::exchange(job, nullptr)(); });
}

void Scheduler::poll_events(Guard& guard, TimePoint now) {
  poll_deadline_ = get_job_count() > 0 ? now
                   : timers_.empty()   ? kNoDeadline
                                       : timers_.begin()->first;
  poll_state_ = poll_deadline_ > now ? PollState::kBlocked : PollState::kChecking;
  WakeupList wakeups;
  guard.run_unlocked([&, deadline = poll_deadline_] { poller_.collect_events(deadline, wakeups); });
  poll_state_ = PollState::kNone;
  last_poll_time_ = get_monotonic_time();
  for (; !timers_.empty() && timers_.begin()->first <= last_poll_time_;
       timers_.erase(timers_.begin())) {
    Timer& timer = *timers_.begin()->second;
    timer.deadline = kNoDeadline;
    wakeups.add_task(timer.task.shared_from_this());
  }
  guard.run_unlocked([&] { wakeups.unpark_tasks(); });
}

void Scheduler::sleep_until_needed(Guard& guard) {
  Sleeper sleeper{Task::get_current().shared_from_this()};
  sleepers_.push_back(&sleeper);
  if (watchdog_ == nullptr) {
    watchdog_ = &sleeper;
  }
  while (!sleeper.is_woken && !is_stopping_) {
    const uint64_t initial_job_count = started_job_count_;
    const TimePoint deadline =
        watchdog_ == &sleeper ? make_deadline(kWatchdogTimeout) : kNoDeadline;
    guard.run_unlocked([&] { sleeper.task->park(deadline); });
    const TimePoint now = get_monotonic_time();
    if (watchdog_ != &sleeper || now < deadline) {
      continue;
    }
    const bool is_poll_overdue =
        poll_state_ == PollState::kNone && now - last_poll_time_ >= kWatchdogTimeout / 2;
    if (can_add_thread() && (is_poll_overdue || get_job_count() > 0)) {
      break;
    }
    if (!can_add_thread() ||
        (started_job_count_ == initial_job_count && poll_state_ == PollState::kBlocked)) {
      watchdog_ = nullptr;
    }
  }
  std::erase(sleepers_, &sleeper);
  if (watchdog_ == &sleeper) {
    watchdog_ = nullptr;
  }
}

void Scheduler::wake_thread_for_backlog(Guard& guard) {
  const bool is_poll_blocked = poll_state_ == PollState::kBlocked;
  const size_t awake_count = threads_.size() - sleepers_.size() - (is_poll_blocked ? 1 : 0);
  // Without a watchdog, nothing else would notice that the threads that are awake are stalled.
  const size_t max_backlog =
      is_poll_blocked && watchdog_ == nullptr ? 0 : get_max_backlog(awake_count);
  if (get_job_count() <= max_backlog) {
    return;
  }
  if (is_poll_blocked) {
    guard.interrupt_poll();
  } else if (can_add_thread() && sleepers_.empty()) {
    start_thread(/*is_watchdog=*/false);
  } else if (can_add_thread()) {
    Sleeper& sleeper = *sleepers_.back();
    sleepers_.pop_back();
    sleeper.is_woken = true;
    watchdog_ = watchdog_ == &sleeper ? nullptr : watchdog_;
    guard.wake_sleeper(sleeper);
  }
}

void Scheduler::appoint_watchdog(Guard& guard) {
  if (watchdog_ != nullptr || is_watchdog_starting_ || !can_add_thread()) {
    return;
  }
  if (sleepers_.empty()) {
    start_thread(/*is_watchdog=*/true);
  } else {
    watchdog_ = sleepers_.back();
    guard.wake_sleeper(*watchdog_);
  }
}

}  // namespace walshift::runtime
