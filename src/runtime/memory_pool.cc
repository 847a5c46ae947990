#include "runtime/memory_pool.h"

#include <absl/cleanup/cleanup.h>

#include "common/memory_budget.h"

namespace walshift::runtime {
namespace {

constexpr size_t kMaxSmallSize = size_t{1} << 20;
constexpr size_t kMinCapacity = size_t{16} << 20;

// Nothing signals that work memory became free, or that the holders of grants are stalled.
constexpr Duration kPollInterval = 100ms;
// For a request that is optional, or alone and waiting for work memory.
constexpr Duration kShortStallTimeout = 1s;

void wake_first_task(const std::deque<Task*>& tasks) {
  if (!tasks.empty()) {
    tasks.front()->unpark();
  }
}

}  // namespace

class MemoryPool::Grant {
 public:
  // The caller holds the mutex of `pool`.
  Grant(MemoryPool& pool, Partition& partition, size_t pool_size, MemoryReservation borrowed)
      : pool_(pool), partition_(partition), pool_size_(pool_size), borrowed_(std::move(borrowed)) {
    partition_.used_size += pool_size_;
    ++partition_.grant_count;
  }

  ~Grant() {
    borrowed_.release_all();
    const LockGuard lock(pool_.mutex_);
    partition_.used_size -= pool_size_;
    --partition_.grant_count;
    partition_.release_time = get_monotonic_time();
    wake_first_task(partition_.waiters);
  }

 private:
  MemoryPool& pool_;
  Partition& partition_;
  size_t pool_size_;
  MemoryReservation borrowed_;
};

size_t MemoryPool::get_capacity() { return std::max(get_memory_budget() / 32, kMinCapacity); }

MemoryPool::GrantPtr MemoryPool::try_grant_unlocked(Partition& partition, size_t size,
                                                    size_t work_memory_limit) {
  const bool has_full_share = &partition == &large_partition_ ||
                              (&partition == &lock_holder_partition_ && partition.grant_count == 0);
  const size_t capacity = get_capacity() / (has_full_share ? 1 : 4);
  size_t pool_size = 0;
  MemoryReservation borrowed;
  if (partition.used_size + size <= capacity) {
    pool_size = size;
  } else if (get_reserved_work_memory() + size * copy_count_ <= work_memory_limit) {
    // A reservation rounds down.
    borrowed.force_add_bytes(size * copy_count_ + MemoryReservation::kGranularity - 1);
  } else if (partition.used_size == 0 && borrowed.try_add_bytes(size - capacity)) {
    pool_size = capacity;
  } else {
    return nullptr;
  }
  return std::make_shared<Grant>(*this, partition, pool_size, std::move(borrowed));
}

MemoryPool::GrantPtr MemoryPool::acquire_memory(const Request& request) {
  if (request.size > get_capacity() + get_work_memory_limit()) {
    throw_out_of_memory(request.size, 0);
  }
  Partition& partition = request.size <= kMaxSmallSize ? small_partition_ : large_partition_;
  Task& task = Task::get_current();
  const TimePoint start_time = get_monotonic_time();
  UniqueLock lock(mutex_);
  partition.waiters.push_back(&task);
  const absl::Cleanup dequeue = [&] {
    std::erase(partition.waiters, &task);
    wake_first_task(partition.waiters);
  };
  for (TimePoint now = start_time;; now = get_monotonic_time()) {
    const Duration stall_duration = now - std::max(start_time, partition.release_time);
    const bool is_stalled = stall_duration >= kPollInterval;
    if (partition.waiters.front() == &task || is_stalled) {
      const size_t limit = get_work_memory_limit() / (is_stalled && request.holds_locks ? 1 : 2);
      if (GrantPtr grant = try_grant_unlocked(partition, request.size, limit)) {
        return grant;
      }
    }
    if (task.is_blocking_others()) {
      if (GrantPtr grant =
              try_grant_unlocked(lock_holder_partition_, request.size, get_work_memory_limit())) {
        return grant;
      }
    }
    if (now >= request.deadline || (request.is_optional && stall_duration >= kShortStallTimeout)) {
      return nullptr;
    }
    if (stall_duration >= (partition.grant_count == 0 ? kShortStallTimeout : stall_timeout_)) {
      throw_out_of_memory(request.size, partition.grant_count);
    }
    task.check_interrupts(request.interrupts);
    lock.unlock();
    const WaitScope scope(WaitEvent::kMemory);
    task.park(std::min(request.deadline, now + kPollInterval));
    lock.lock();
  }
}

bool MemoryPool::has_waiters() const {
  const LockGuard lock(mutex_);
  return !small_partition_.waiters.empty() || !large_partition_.waiters.empty();
}

void MemoryPool::throw_out_of_memory(size_t size, size_t grant_count) const {
  throw Error(sql_state::kOutOfMemory, "out of memory for {}", purpose_)
      .with_detail(
          fmt::format("Cannot add {} bytes beside {} other requests. The node has reserved "
                      "{} of {} bytes of work memory.",
                      size, grant_count, get_reserved_work_memory(), get_work_memory_limit()))
      .with_hint("Increase \"memory_budget\".");
}

}  // namespace walshift::runtime
