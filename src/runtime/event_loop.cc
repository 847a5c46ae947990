#include "runtime/event_loop.h"

#include <future>

#include "runtime/fiber.h"
#include "runtime/scheduler.h"
#include "runtime/worker.h"

namespace walshift::runtime {

namespace {

class PostedFunction final : public Job {
 public:
  explicit PostedFunction(std::function<void()> function) : function_(std::move(function)) {}

  bool run_step(bool /*is_batched*/) override {
    std::unique_ptr<PostedFunction>(this)->function_();
    return false;
  }

  void discard() override { delete this; }

 private:
  const std::function<void()> function_;
};

}  // namespace

class EventLoop::Coroutine final : private Job, public Task {
 public:
  Coroutine(EventLoop& loop, std::function<void()> function)
      : scheduler_(loop.scheduler_),
        loop_(loop),
        fiber_([function = std::move(function)] { run_to_completion(function); }) {}

  Fiber* get_fiber() override { return &fiber_; }

  void park(TimePoint deadline) override {
    HeldMutexCount::check_is_zero();
    if (status_ == Status::kRunning) {
      // An earlier timer stays armed: a spurious wakeup is cheaper than moving it for every wait.
      if (deadline < timer_.deadline.load()) {
        scheduler_->set_timer(timer_, deadline);
      }
      hot_memory_.clear();
      if (list_memory_) {
        list_memory_(hot_memory_);
      }
      suspend(Suspension::kPark);
    }
    status_.exchange(Status::kRunning);
  }

  void unpark() override {
    if (status_.exchange(Status::kNotified) == Status::kParked) {
      schedule(is_urgent());
    }
  }

  void unpark_with(JobSubmission& submission) override {
    if (status_.exchange(Status::kNotified) == Status::kParked) {
      submission.add_job(scheduler_, make_ready_job(is_urgent()));
    }
  }

  void yield() override {
    HeldMutexCount::check_is_zero();
    suspend(Suspension::kYield);
  }

  void yield_to_batch() override {
    HeldMutexCount::check_is_zero();
    if (is_batched_ && !is_urgent()) {
      suspend(Suspension::kYieldToBatch);
    }
  }

  void set_hot_memory_lister(std::function<void(PrefetchList&)> list_memory) override {
    list_memory_ = std::move(list_memory);
  }

  bool is_coroutine() const override { return true; }

  void schedule(bool is_urgent) { scheduler_->submit_job(make_ready_job(is_urgent)); }

 private:
  enum class Status : uint8_t { kRunning, kNotified, kParked };
  enum class Suspension : uint8_t { kPark, kYield, kYieldToBatch };

  bool is_parked() const override { return status_ == Status::kParked; }

  WorkloadClass get_job_class() const override { return get_effective_class(); }
  void promote_ready_job() override { scheduler_->promote_job(*this); }

  ReadyJob make_ready_job(bool is_urgent) {
    const WorkloadClass workload_class = get_effective_class();
    return {this, workload_class, is_urgent && workload_class == WorkloadClass::kTransaction};
  }

  void suspend(Suspension suspension) {
    suspension_ = suspension;
    fiber_.suspend();
  }

  // The coroutine becomes ready or parked only here, when it has left its stack, because another
  // thread can then resume it at once.
  bool run_step(bool is_batched) override {
    if (suspension_ == Suspension::kPark) {
      hot_memory_.prefetch_ranges();
    }
    is_batched_ = is_batched;
    set_current(this);
    const bool is_suspended = fiber_.resume();
    set_current(nullptr);
    Status expected = Status::kRunning;
    if (!is_suspended) {
      scheduler_->set_timer(timer_, kNoDeadline);
      loop_.remove_coroutine(*this);
    } else if (suspension_ == Suspension::kYieldToBatch) {
      return true;
    } else if (suspension_ == Suspension::kYield) {
      schedule(/*is_urgent=*/false);
    } else {
      fiber_.list_stack(hot_memory_);
      if (!status_.compare_exchange_strong(expected, Status::kParked)) {
        schedule(is_urgent());
      }
    }
    return false;
  }

  // What unpark needs comes first.
  std::atomic<Status> status_ = Status::kRunning;
  Suspension suspension_ = Suspension::kYield;
  bool is_batched_ = false;
  const std::shared_ptr<Scheduler> scheduler_;
  EventLoop& loop_;
  Fiber fiber_;
  std::function<void(PrefetchList&)> list_memory_;
  Scheduler::Timer timer_{*this};
};

EventLoop::EventLoop(std::string thread_name)
    : scheduler_(std::make_shared<Scheduler>(std::move(thread_name))) {}

EventLoop::~EventLoop() { stop(); }

void EventLoop::set_max_thread_count(size_t count) { scheduler_->set_max_thread_count(count); }

std::shared_ptr<Task> EventLoop::spawn(std::function<void()> function) {
  auto coroutine = std::make_shared<Coroutine>(*this, std::move(function));
  {
    const LockGuard lock(mutex_);
    coroutines_.insert(coroutine);
    if (is_stopping_) {
      coroutine->interrupt(make_shutdown_error());
    }
  }
  coroutine->schedule(/*is_urgent=*/false);
  return coroutine;
}

void EventLoop::remove_coroutine(Coroutine& coroutine) {
  const std::shared_ptr<Task> owner = coroutine.shared_from_this();
  const LockGuard lock(mutex_);
  coroutines_.erase(owner);
  coroutine_ended_.notify_one();
}

void EventLoop::post(std::function<void()> function) {
  scheduler_->submit_job({new PostedFunction(std::move(function))});
}

void EventLoop::stop() {
  UniqueLock lock(mutex_);
  is_stopping_ = true;
  for (const auto& coroutine : coroutines_) {
    coroutine->interrupt(make_shutdown_error());
  }
  coroutine_ended_.wait_until(mutex_, [&]() REQUIRES(mutex_) { return coroutines_.empty(); });
  lock.unlock();
  scheduler_->stop();
}

std::shared_ptr<Poller> EventLoop::get_poller() const {
  return {scheduler_, &scheduler_->get_poller()};
}

void run_concurrently(size_t count, const std::function<void(EventLoop&, size_t)>& function) {
  std::vector<std::packaged_task<void(EventLoop&, size_t)>> calls(count);
  std::vector<std::future<void>> results;
  EventLoop loop("concurrent");
  for (size_t index = 0; index < count; ++index) {
    calls[index] = std::packaged_task<void(EventLoop&, size_t)>(std::cref(function));
    results.push_back(calls[index].get_future());
    loop.spawn([&, index] { calls[index](loop, index); });
  }
  std::ranges::for_each(results, &std::future<void>::wait);
  std::ranges::for_each(results, &std::future<void>::get);
}

}  // namespace walshift::runtime
