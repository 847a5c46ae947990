#include "runtime/thread_placement.h"

#include <unistd.h>

#include <utility>

namespace walshift::runtime {
namespace {

// Bounds the cost of moves that the kernel undoes, and of searches that find no free core.
constexpr Duration kMinMoveInterval = 1ms;

// Read each time, so that taskset and a changed cpuset take effect. Empty after a failure.
cpu_set_t get_allowed_cores() {
  cpu_set_t cores{};
  ::sched_getaffinity(::getpid(), sizeof(cores), &cores);
  return cores;
}

void restore_affinity() {
  const cpu_set_t cores = get_allowed_cores();
  ::sched_setaffinity(0, sizeof(cores), &cores);
}

}  // namespace

ThreadPlacement::ThreadPlacement(ThreadCounts& thread_counts)
    : thread_counts_(thread_counts), thread_id_(::gettid()) {
  set_core(::sched_getcpu());
}

void ThreadPlacement::begin_wait() {
  set_core(kNoCore);
  const LockGuard lock(mutex_);
  is_waiting_ = true;
}

void ThreadPlacement::end_wait() {
  const LockGuard lock(mutex_);
  is_waiting_ = false;
  set_core(::sched_getcpu());
  if (std::exchange(is_restricted_, false)) {
    restore_affinity();
  }
}

void ThreadPlacement::prepare_wakeup() {
  const LockGuard lock(mutex_);
  if (is_waiting_ && !is_restricted_) {
    is_restricted_ = exclude_busy_cores();
  }
}

void ThreadPlacement::leave_shared_core(TimePoint now) {
  set_core(::sched_getcpu());
  if (core_ == kNoCore || thread_counts_[core_].load(std::memory_order_relaxed) == 1 ||
      now < next_move_time_) {
    return;
  }
  next_move_time_ = now + kMinMoveInterval;
  set_core(kNoCore);  // The other thread runs during the move, and must not leave too.
  if (exclude_busy_cores()) {
    restore_affinity();
  }
  set_core(::sched_getcpu());
}

void ThreadPlacement::set_core(int core) {
  if (core == core_ || core >= CPU_SETSIZE) {
    return;
  }
  if (core_ != kNoCore) {
    thread_counts_[core_].fetch_sub(1, std::memory_order_relaxed);
  }
  if (core != kNoCore) {
    thread_counts_[core].fetch_add(1, std::memory_order_relaxed);
  }
  core_ = core;
}

bool ThreadPlacement::exclude_busy_cores() const {
  cpu_set_t cores = get_allowed_cores();
  const int allowed_count = CPU_COUNT(&cores);
  for (int core = 0, remaining_count = allowed_count; remaining_count > 0; ++core) {
    if (CPU_ISSET(core, &cores)) {
      --remaining_count;
      if (thread_counts_[core].load(std::memory_order_relaxed) > 0) {
        CPU_CLR(core, &cores);
      }
    }
  }
  const int free_count = CPU_COUNT(&cores);
  return free_count > 0 && free_count < allowed_count &&
         ::sched_setaffinity(thread_id_, sizeof(cores), &cores) == 0;
}

}  // namespace walshift::runtime
