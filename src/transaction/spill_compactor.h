#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "common/identifiers.h"
#include "common/mutex.h"
#include "runtime/wait.h"
#include "runtime/worker.h"

namespace walshift::transaction {

class PrimaryState;

// Runs KeyUpdateLog::compact_spill on a thread, which starts at the first use. Thread-safe.
class SpillCompactor {
 public:
  // Queues the visible commit at `commit_lsn`, if a log of `state` retains its spill. Each queued
  // commit keeps a spill file, so this waits while the queue is long. Throws no interrupt.
  void add_commit(std::shared_ptr<PrimaryState> state, Lsn commit_lsn);

 private:
  struct Commit {
    std::shared_ptr<PrimaryState> state;
    Lsn lsn;
  };

  void compact_spills();

  Mutex mutex_;
  std::deque<Commit> commits_ GUARDED_BY(mutex_);
  uint64_t started_count_ GUARDED_BY(mutex_) = 0;
  runtime::WaitQueue queue_changed_ GUARDED_BY(mutex_);
  // Last, because it uses the other members.
  std::optional<runtime::Worker> worker_ GUARDED_BY(mutex_);
};

}  // namespace walshift::transaction
