#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "common/adaptive_mutex.h"
#include "common/prefetch_list.h"
#include "runtime/job_queue.h"
#include "runtime/poller.h"
#include "runtime/queue_delay.h"
#include "runtime/thread_placement.h"

namespace walshift::runtime {

// What a Scheduler runs. It manages its own lifetime.
class Job {
 public:
  // Must not throw. If `is_batched`, it may return true to continue after the batch's other jobs.
  virtual bool run_step(bool is_batched) = 0;

  // Replaces run_step for a job that was submitted after the scheduler stopped.
  virtual void discard() {}

  // The current class. It can have risen since the submitter read it.
  virtual WorkloadClass get_job_class() const { return WorkloadClass::kTransaction; }

 protected:
  ~Job() = default;

  // What the next step needs. Write it only while the job is not ready.
  PrefetchList hot_memory_;

 private:
  friend class Scheduler;

  TimePoint start_time_;  // When it last began to run in a batch.
};

// The threads of an EventLoop. They share one JobQueue, one Poller and the timers. Thread-safe.
//
// Under a backlog, a thread takes a batch of transactions at a time. If the thread stalls, because
// a job is long or the kernel has descheduled it, the rest of its batch returns to the queue.
//
// Waking a thread costs more than a typical job, so the threads that are awake take all the work
// until a backlog forms. An idle thread blocks in the Poller if no other does, and sleeps
// otherwise. While jobs run, one idle thread is the watchdog: it looks for work after a timeout, in
// case all the others are stalled. See journal/session-scheduling.md.
//
// A job's cycle time is the interval between two of its starts. A short one means that its client
// is near and waits for each response, so threads then wake earlier and block later. With a
// long one, they avoid each other's cores, which would delay a single short job.
class Scheduler {
 public:
  // Unparks `task` at `deadline`, which then becomes kNoDeadline. Only the scheduler writes it.
  struct Timer {
    Task& task;
    std::atomic<TimePoint> deadline = kNoDeadline;
    std::multimap<TimePoint, Timer*>::iterator position;
  };

  explicit Scheduler(std::string thread_name);
  ~Scheduler();

  // Also starts the first thread, so that no later job depends on the limit on threads.
  void set_max_thread_count(size_t count);

  void submit_jobs(std::span<const ReadyJob> jobs);
  void submit_job(const ReadyJob& job) { submit_jobs({&job, 1}); }

  // Call it after the class of `job` has risen to kTransaction.
  void promote_job(Job& job);

  // kNoDeadline disarms the timer, which must happen before its task is destroyed.
  void set_timer(Timer& timer, TimePoint deadline);

  // Runs the submitted jobs and joins the threads. Idempotent; required before destruction.
  void stop();

  Poller& get_poller() { return poller_; }

 private:
  class Guard;

  enum class PollState { kNone, kChecking, kBlocked, kInterrupted };

  struct IdleThread {
    std::shared_ptr<Task> task;
    ThreadPlacement& placement;
    bool is_woken = false;
  };

  // A slot's job belongs to the thread that exchanges it for null.
  struct Batch {
    static constexpr size_t kMaxSize = 16;

    std::array<std::atomic<Job*>, kMaxSize> slots{};
    std::atomic<TimePoint> step_start_time;
    // Only the batch's thread uses these.
    size_t next_index = 0;
    uint32_t pending_mask = 0;  // The slots that it has filled and not emptied.
    uint32_t unstarted_mask = 0;
    Duration cycle_time_sum{};  // Of the jobs that cycle_time_ does not cover yet.
    int cycle_count = 0;
    std::vector<const void*> hot_addresses;  // Of its jobs, until run_batch prefetches them.
  };

  // Those with a Guard may release mutex_ for a while.
  void start_thread(bool is_watchdog) REQUIRES(mutex_);
  void run_thread(bool is_watchdog);
  void run_next_jobs(Guard& guard, Batch& batch, ThreadPlacement& placement) REQUIRES(mutex_);
  void fill_batch(Batch& batch, Job& first_job) REQUIRES(mutex_);
  void run_batch(Batch& batch);
  void postpone_batch_deadline(TimePoint now) REQUIRES(mutex_);
  void requeue_stalled_jobs(TimePoint now) REQUIRES(mutex_);
  void poll_events(Guard& guard, ThreadPlacement& placement, TimePoint now, bool should_block)
      REQUIRES(mutex_);
  void sleep_until_needed(Guard& guard, ThreadPlacement& placement) REQUIRES(mutex_);
  void spin_beside_poll(Guard& guard, TimePoint now) REQUIRES(mutex_);
  void wake_thread_for_backlog(Guard& guard) REQUIRES(mutex_);
  void select_watchdog_thread(Guard& guard) REQUIRES(mutex_);
  size_t get_job_count() const REQUIRES(mutex_) { return jobs_.get_size(); }
  bool has_near_clients() const REQUIRES(mutex_);
  bool can_add_thread() const REQUIRES(mutex_) {
    return !is_stopping_ && threads_.size() - idle_threads_.size() < max_thread_count_;
  }

  const std::string thread_name_;
  Poller poller_;
  ThreadPlacement::ThreadCounts thread_counts_{};

  // When a batch must pause for a poll, or the minimum for an urgent job. Written under mutex_.
  alignas(kCacheLineSize) std::atomic<TimePoint> batch_deadline_;

  alignas(kCacheLineSize) AdaptiveMutex mutex_;
  PollState poll_state_ GUARDED_BY(mutex_) = PollState::kNone;
  bool is_watchdog_starting_ GUARDED_BY(mutex_) = false;
  bool is_stopping_ GUARDED_BY(mutex_) = false;
  TimePoint poll_deadline_ GUARDED_BY(mutex_);  // Of the blocked poll.
  TimePoint last_poll_time_ GUARDED_BY(mutex_);
  TimePoint next_stall_check_time_ GUARDED_BY(mutex_);
  TimePoint thread_retry_time_ GUARDED_BY(mutex_);  // After a failed start of a thread.
  Duration cycle_time_ GUARDED_BY(mutex_);          // The moving average.
  IdleThread* watchdog_ GUARDED_BY(mutex_) = nullptr;
  ThreadPlacement* polling_placement_ GUARDED_BY(mutex_) = nullptr;
  uint64_t started_job_count_ GUARDED_BY(mutex_) = 0;
  size_t spinning_count_ GUARDED_BY(mutex_) = 0;  // The threads in spin_beside_poll.
  size_t max_thread_count_ GUARDED_BY(mutex_) = 1;
  JobQueue jobs_ GUARDED_BY(mutex_);
  QueueDelayMeter queue_delay_ GUARDED_BY(mutex_);
  std::vector<Batch*> batches_ GUARDED_BY(mutex_);  // Those that began with several jobs.
  std::multimap<TimePoint, Timer*> timers_ GUARDED_BY(mutex_);
  std::vector<std::thread> threads_ GUARDED_BY(mutex_);
  std::deque<ThreadPlacement> placements_ GUARDED_BY(mutex_);  // They outlive their threads.
  std::vector<IdleThread*> idle_threads_ GUARDED_BY(mutex_);  // The last one has the warmest cache.
};

// Submits jobs on destruction, with one acquisition of their scheduler's mutex.
class JobSubmission {
 public:
  JobSubmission() = default;
  JobSubmission(const JobSubmission&) = delete;
  JobSubmission& operator=(const JobSubmission&) = delete;
  ~JobSubmission() { submit_jobs(); }

  void add_job(const std::shared_ptr<Scheduler>& scheduler, const ReadyJob& job);

 private:
  void submit_jobs();

  std::shared_ptr<Scheduler> scheduler_;
  absl::InlinedVector<ReadyJob, 32> jobs_;
};

}  // namespace walshift::runtime
