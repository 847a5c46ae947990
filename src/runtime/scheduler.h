#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "common/adaptive_mutex.h"
#include "runtime/poller.h"

namespace walshift::runtime {

// The threads of an EventLoop. They share one job queue, one Poller and the timers, so a thread
// that the kernel has descheduled delays only its current job. Thread-safe.
//
// Waking a thread costs more than a typical job, so the threads that are awake take all the work
// until a backlog forms. An idle thread blocks in the Poller if no other does, and sleeps
// otherwise. While jobs run, one sleeper is the watchdog: it looks for work after a timeout, in
// case all the others are stalled. See journal/session-scheduling.md.
class Scheduler {
 public:
  // Unparks `task` at `deadline`, which then becomes kNoDeadline. Only the scheduler writes it.
  struct Timer {
    Task& task;
    std::atomic<TimePoint> deadline = kNoDeadline;
    std::multimap<TimePoint, Timer*>::iterator position;
  };

  explicit Scheduler(std::string thread_name);

  // Also starts the first thread, so that no later job depends on the limit on threads.
  void set_max_thread_count(size_t count);

  // Jobs start in order of submission, the urgent ones first. `job` must not throw.
  void submit(std::function<void()> job, bool is_urgent);

  // kNoDeadline disarms the timer, which must happen before its task is destroyed.
  void set_timer(Timer& timer, TimePoint deadline);

  // Runs the submitted jobs and joins the threads. Idempotent; required before destruction.
  void stop();

  Poller& get_poller() { return poller_; }

 private:
  class Guard;

  enum class PollState { kNone, kChecking, kBlocked, kInterrupted };

  struct Sleeper {
    std::shared_ptr<Task> task;
    bool is_woken = false;
  };

  // All of these but run_thread need mutex_. Those with a Guard may release it for a while.
  void start_thread(bool is_watchdog);
  void run_thread(bool is_watchdog);
  void run_next_job(Guard& guard);
  void poll_events(Guard& guard, TimePoint now);
  void sleep_until_needed(Guard& guard);
  void wake_thread_for_backlog(Guard& guard);
  void appoint_watchdog(Guard& guard);
  size_t get_job_count() const { return urgent_jobs_.size() + jobs_.size(); }
  bool can_add_thread() const {
    return !is_stopping_ && threads_.size() - sleepers_.size() < max_thread_count_;
  }

  const std::string thread_name_;
  Poller poller_;

  AdaptiveMutex mutex_;
  std::deque<std::function<void()>> urgent_jobs_;
  std::deque<std::function<void()>> jobs_;
  std::multimap<TimePoint, Timer*> timers_;
  PollState poll_state_ = PollState::kNone;
  TimePoint poll_deadline_;  // Of the blocked poll.
  TimePoint last_poll_time_;
  std::vector<std::thread> threads_;
  std::vector<Sleeper*> sleepers_;  // The last one has the warmest cache.
  Sleeper* watchdog_ = nullptr;
  bool is_watchdog_starting_ = false;
  TimePoint thread_retry_time_;  // After a failed start of a thread.
  uint64_t started_job_count_ = 0;
  size_t max_thread_count_ = 1;
  bool is_stopping_ = false;
};

}  // namespace walshift::runtime
