#include "storage/async_read.h"

#include <liburing.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <deque>
#include <system_error>
#include <thread>
#include <vector>

#include "common/adaptive_mutex.h"
#include "common/core_count.h"
#include "common/log.h"
#include "runtime/crash_report.h"
#include "runtime/task.h"
#include "runtime/time_slice.h"
#include "runtime/wait.h"
#include "storage/read_timer.h"

namespace walshift::storage {
namespace {

// For transactions, and again for the other workload classes, which therefore cannot delay them. A
// deeper queue would delay the WAL's syncs on a saturated disk.
constexpr size_t kMaxActiveCount = 64;

// While reads are active, the thread submits new ones and reports completed ones this often.
constexpr Duration kBatchInterval = 200us;

// A thread can submit 60,000 to 160,000 reads per second.
constexpr size_t kCoresPerRing = 8;

std::atomic<bool> is_refused = false;

struct Request {
  int descriptor = -1;
  uint64_t offset = 0;
  std::span<char> buffer;
  size_t partition_index = 0;
  std::shared_ptr<runtime::Task> task;
  TimePoint start_time;
  ssize_t result = 0;
  std::atomic<bool> is_done = false;
};

// An io_uring instance and the thread that owns it, which the first request starts.
class Ring {
 public:
  bool is_full() const { return request_count_.load(std::memory_order_relaxed) >= kMaxActiveCount; }

  // Returns false if the thread is not running yet, or cannot run.
  bool try_submit(Request& request) {
    UniqueLock lock(mutex_);
    if (!task_) [[unlikely]] {
      if (!std::exchange(is_started_, true)) {
        lock.unlock();
        start_thread();
      }
      return false;
    }
    waiting_requests_[request.partition_index].push_back(&request);
    request_count_.fetch_add(1, std::memory_order_relaxed);
    runtime::Task* idle_task = std::exchange(is_idle_, false) ? task_.get() : nullptr;
    lock.unlock();
    if (idle_task != nullptr) {
      idle_task->unpark();
    }
    return true;
  }

 private:
  void start_thread() {
    try {
      std::thread([this] { run_thread(); }).detach();
    } catch (const std::system_error&) {
      const LockGuard lock(mutex_);
      is_started_ = false;
    }
  }

  void run_thread() {
    runtime::set_thread_name("disk-reader");
    // With these flags, a completion wakes the thread only when it is the last that it waits for.
    if (const int result = ::io_uring_queue_init(
            2 * kMaxActiveCount, &ring_, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN);
        result < 0) {
      is_refused = true;
      return log_info("io_uring is unavailable, so disk reads use threads and the page cache: {}",
                      std::generic_category().message(-result));
    }
    const runtime::SignalStack signal_stack;
    runtime::request_short_time_slice();
    runtime::Task& task = runtime::Task::get_current();
    {
      const LockGuard lock(mutex_);
      task_ = task.shared_from_this();
    }
    ReadTimer timer;
    while (true) {
      prepare_requests();
      if (active_requests_.empty()) {
        timer.set_start_time(kNoDeadline);
        task.park();
      } else {
        timer.set_start_time(active_requests_.front()->start_time);
        submit_and_wait();
        finish_requests();
      }
    }
  }

  void prepare_requests() {
    const TimePoint now = get_monotonic_time();
    const LockGuard lock(mutex_);
    for (size_t index = 0; index < waiting_requests_.size(); ++index) {
      for (std::deque<Request*>& requests = waiting_requests_[index];
           !requests.empty() && active_counts_[index] < kMaxActiveCount; requests.pop_front()) {
        Request& request = *active_requests_.emplace_back(requests.front());
        request.start_time = now;
        ++active_counts_[index];
        io_uring_sqe* entry = ::io_uring_get_sqe(&ring_);
        ::io_uring_prep_read(entry, request.descriptor, request.buffer.data(),
                             request.buffer.size(), request.offset);
        ::io_uring_sqe_set_data(entry, &request);
      }
    }
    is_idle_ = active_requests_.empty();
  }

  // After an error, the entries that the kernel has not taken stay in the queue for the next call.
  void submit_and_wait() {
    __kernel_timespec timeout{.tv_nsec = kBatchInterval / 1ns};
    io_uring_cqe* completion = nullptr;
    ::io_uring_submit_and_wait_timeout(&ring_, &completion, active_requests_.size(), &timeout,
                                       nullptr);
  }

  void finish_requests() {
    runtime::WakeupList wakeups;
    std::array<io_uring_cqe*, 2 * kMaxActiveCount> completions;
    const unsigned count =
        ::io_uring_peek_batch_cqe(&ring_, completions.data(), completions.size());
    for (const io_uring_cqe* completion : std::span(completions).first(count)) {
      auto& request = *static_cast<Request*>(::io_uring_cqe_get_data(completion));
      std::erase(active_requests_, &request);
      --active_counts_[request.partition_index];
      wakeups.add_task(std::move(request.task));
      request.result = completion->res;
      request.is_done.store(true, std::memory_order_release);  // Its task may now destroy it.
    }
    ::io_uring_cq_advance(&ring_, count);
    request_count_.fetch_sub(count, std::memory_order_relaxed);
  }

  AdaptiveMutex mutex_;
  bool is_started_ GUARDED_BY(mutex_) = false;
  bool is_idle_ GUARDED_BY(mutex_) = false;
  std::shared_ptr<runtime::Task> task_ GUARDED_BY(mutex_);
  std::array<std::deque<Request*>, 2> waiting_requests_ GUARDED_BY(mutex_);
  std::atomic<size_t> request_count_ = 0;  // Waiting and active.

  // Only the thread uses these.
  io_uring ring_{};
  std::vector<Request*> active_requests_;  // Oldest first.
  std::array<size_t, 2> active_counts_{};
};

// Prefers the first rings, so that their batches are large.
Ring& choose_ring(uint64_t offset) {
  // Never destroyed, because the threads are detached.
  static auto& rings =
      *new std::vector<Ring>(std::max<size_t>(get_core_count() / kCoresPerRing, 1));
  const auto ring = std::ranges::find_if_not(rings, &Ring::is_full);
  return ring != rings.end() ? *ring : rings[offset / 4096 % rings.size()];
}

ssize_t read_on_io_pool(int descriptor, uint64_t offset, std::span<char> buffer) {
  ssize_t result = 0;
  runtime::run_blocking([&] {
    const ReadTimer timer;
    const iovec vector{buffer.data(), buffer.size()};
    result = ::preadv2(descriptor, &vector, 1, static_cast<off_t>(offset), 0);
    result = result < 0 ? -errno : result;
  });
  return result;
}

}  // namespace

bool is_io_uring_refused() { return is_refused; }

ssize_t read_asynchronously(int descriptor, uint64_t offset, std::span<char> buffer) {
  runtime::Task& task = runtime::Task::get_current();
  const bool is_transaction = task.get_effective_class() == runtime::WorkloadClass::kTransaction;
  Request request{descriptor, offset, buffer, is_transaction ? 0U : 1U, task.shared_from_this()};
  if (!choose_ring(offset).try_submit(request)) {
    return read_on_io_pool(descriptor, offset, buffer);
  }
  task.wait_until([&] { return request.is_done.load(std::memory_order_acquire); }, kNoDeadline,
                  runtime::Interrupts::kNone);
  return request.result;
}

}  // namespace walshift::storage
