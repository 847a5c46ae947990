#include "runtime/event_loop.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <future>
#include <thread>
#include <unordered_set>

#include "runtime/fiber.h"
#include "runtime/worker.h"

namespace walshift::runtime {

namespace asio = boost::asio;

struct EventLoop::State {
  void stop_if_drained() {
    if (is_stopping && coroutine_count == 0) {
      io_context.stop();
    }
  }

  asio::io_context io_context{1};
  asio::executor_work_guard<asio::io_context::executor_type> work{io_context.get_executor()};
  std::atomic<size_t> coroutine_count = 0;  // Includes those that have not started.
  std::thread thread;

  // Only for the loop's thread.
  std::unordered_set<std::shared_ptr<Task>> coroutines;
  bool is_stopping = false;
};

class EventLoop::Coroutine final : public Task {
 public:
  Coroutine(State& loop, std::function<void()> function)
      : loop_(loop),
        fiber_(kStackSize, [function = std::move(function)] { run_to_completion(function); }) {}

  void park(TimePoint deadline) override {
    Status expected = Status::kRunning;
    if (status_.compare_exchange_strong(expected, Status::kParked)) {
      arm_timer(deadline);
      fiber_.suspend();
    }
    status_.exchange(Status::kRunning);
  }

  void unpark() override {
    if (status_.exchange(Status::kNotified) == Status::kParked) {
      schedule();
    }
  }

  void yield() override {
    schedule();
    fiber_.suspend();
  }

  bool is_coroutine() const override { return true; }

  void resume() {
    set_current(this);
    const bool is_suspended = fiber_.resume();
    set_current(nullptr);
    if (!is_suspended) {
      timer_.reset();
      --loop_.coroutine_count;
      loop_.stop_if_drained();
      loop_.coroutines.erase(shared_from_this());
    }
  }

 private:
  enum class Status { kRunning, kNotified, kParked };

  void schedule() {
    asio::post(loop_.io_context, [this] { resume(); });
  }

  // An earlier timer stays armed: a spurious wakeup is cheaper than a system call for every wait.
  void arm_timer(TimePoint deadline) {
    if (deadline >= timer_deadline_) {
      return;
    }
    timer_deadline_ = deadline;
    timer_.emplace(loop_.io_context, deadline);
    timer_->async_wait([this, self = shared_from_this()](boost::system::error_code error) {
      if (!error) {
        timer_deadline_ = kNoDeadline;
        unpark();
      }
    });
  }

  State& loop_;
  Fiber fiber_;
  std::atomic<Status> status_ = Status::kRunning;
  std::optional<asio::steady_timer> timer_;
  TimePoint timer_deadline_ = kNoDeadline;
};

EventLoop::EventLoop(std::string thread_name) : state_(std::make_unique<State>()) {
  state_->thread = std::thread([this, thread_name = std::move(thread_name)] {
    set_thread_name(thread_name);
    state_->io_context.run();
  });
}

EventLoop::~EventLoop() { stop(); }

std::shared_ptr<Task> EventLoop::spawn(std::function<void()> function) {
  auto coroutine = std::make_shared<Coroutine>(*state_, std::move(function));
  ++state_->coroutine_count;
  post([this, coroutine] {
    state_->coroutines.insert(coroutine);
    if (state_->is_stopping) {
      coroutine->interrupt(make_shutdown_error());
    }
    coroutine->resume();
  });
  return coroutine;
}

void EventLoop::post(std::function<void()> function) {
  asio::post(state_->io_context, std::move(function));
}

void EventLoop::stop() {
  if (!state_->thread.joinable()) {
    return;
  }
  post([this] {
    state_->is_stopping = true;
    for (const auto& coroutine : state_->coroutines) {
      coroutine->interrupt(make_shutdown_error());
    }
    state_->stop_if_drained();
  });
  state_->thread.join();
}

asio::io_context& EventLoop::get_io_context() { return state_->io_context; }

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
