#include "transaction/spill_compactor.h"

#include <algorithm>

#include "common/descriptor_budget.h"
#include "common/log.h"
#include "transaction/primary_state.h"

namespace walshift::transaction {

void SpillCompactor::add_commit(std::shared_ptr<PrimaryState> state, Lsn commit_lsn) {
  if (!state->get_key_update_log().has_spill(commit_lsn) &&
      !state->get_exclusive_update_log().has_spill(commit_lsn)) {
    return;
  }
  const size_t max_queue_length = std::min<size_t>(8, get_max_spill_file_count() / 4);
  UniqueLock lock(mutex_);
  commits_.push_back({std::move(state), commit_lsn});
  const uint64_t added_count = started_count_ + commits_.size();
  queue_changed_.notify_all();
  try {
    if (!worker_) {
      worker_.emplace("spill-compactor", [this] { compact_spills(); });
    }
    queue_changed_.wait_until(
        lock, [&]() REQUIRES(mutex_) { return added_count <= started_count_ + max_queue_length; },
        kNoDeadline, runtime::Interrupts::kFatalOnly);
  } catch (const Error& error) {
    if (!error.is_fatal()) {
      log_warning("{}; the spill file of the commit at LSN {} remains until the next attempt",
                  error.what(), format_lsn(commit_lsn));
    }
  }
}

void SpillCompactor::compact_spills() {
  while (true) {
    runtime::check_interrupts();
    UniqueLock lock(mutex_);
    queue_changed_.wait_until(lock, [this]() REQUIRES(mutex_) { return !commits_.empty(); });
    const Commit commit = std::move(commits_.front());
    commits_.pop_front();
    ++started_count_;
    queue_changed_.notify_all();
    lock.unlock();
    runtime::pause_at_injection_point("spill_before_compaction");
    commit.state->get_key_update_log().compact_spill(commit.lsn);
    commit.state->get_exclusive_update_log().compact_spill(commit.lsn);
  }
}

}  // namespace walshift::transaction
