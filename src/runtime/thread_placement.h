#pragma once

#include <sched.h>

#include <array>
#include <atomic>

#include "common/mutex.h"

namespace walshift::runtime {

// Keeps one thread of a group off the cores on which the others run. Some kernels leave two busy
// threads on one core for milliseconds while other cores are idle.
//
// No thread is pinned, which would be wrong on a shared host. Only for a wakeup or a move does the
// affinity exclude the group's busy cores, and the kernel chooses among the rest. Otherwise it is
// that of the main thread, which new threads therefore inherit. See journal/thread-placement.md.
class ThreadPlacement {
 public:
  // The group's threads that are not waiting, by the core on which each was last seen.
  using ThreadCounts = std::array<std::atomic<uint16_t>, CPU_SETSIZE>;

  // For the calling thread. Only that thread may call the methods, except prepare_wakeup.
  explicit ThreadPlacement(ThreadCounts& thread_counts);

  void begin_wait();
  void end_wait();

  // Another thread calls it before it wakes this one. Has no effect outside a wait.
  void prepare_wakeup();

  // Moves the thread if another of the group has its core, and some core has none.
  void leave_shared_core(TimePoint now);

 private:
  static constexpr int kNoCore = -1;

  void set_core(int core);
  // Returns false if the affinity is unchanged.
  bool exclude_busy_cores() const;

  ThreadCounts& thread_counts_;
  const pid_t thread_id_;
  int core_ = kNoCore;
  TimePoint next_move_time_;

  Mutex mutex_;
  bool is_waiting_ GUARDED_BY(mutex_) = false;
  bool is_restricted_ GUARDED_BY(mutex_) = false;
};

}  // namespace walshift::runtime
