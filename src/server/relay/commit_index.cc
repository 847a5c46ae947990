#include "server/relay/commit_index.h"

#include <absl/cleanup/cleanup.h>

#include "wal/wal.h"

namespace walshift::server {
namespace {

// A longer search is not shared, because the other sessions would wait for it.
constexpr uint64_t kMaxSharedSize = uint64_t{64} << 20;

}  // namespace

std::optional<CommitTag> CommitIndex::find_commit(uint64_t session_id,
                                                  const gateway::ResumePoint& point,
                                                  Lsn applied_lsn) {
  LsnRange range{point.lsn, applied_lsn};
  if (range.start_lsn <= range.end_lsn && range.end_lsn - range.start_lsn <= kMaxSharedSize) {
    const Commit commit = find_indexed_commit(session_id, range);
    if (commit.input_offset <= point.input_offset) {
      return std::nullopt;
    }
    range = commit.record;
  }
  std::optional<CommitTag> last_tag;
  visit_commit_tags(
      wal_, range.start_lsn, range.end_lsn,
      [&](const wal::Record&, const CommitTagHeader& header, std::string_view tag) {
        if (header.session_id == session_id && header.input_offset > point.input_offset) {
          last_tag = decode_commit_tag(tag);
        }
      });
  return last_tag;
}

// Returns the session's last commit in a superset of `range`, or one with input_offset 0.
CommitIndex::Commit CommitIndex::find_indexed_commit(uint64_t session_id, LsnRange range) {
  const auto is_indexed = [&]() REQUIRES(mutex_) {
    return range_.start_lsn <= range.start_lsn && range.end_lsn <= range_.end_lsn;
  };
  UniqueLock lock(mutex_);
  requested_end_lsn_ = std::max(requested_end_lsn_, range.end_lsn);
  while (true) {
    scan_ended_.wait_until(
        lock, [&]() REQUIRES(mutex_) { return is_indexed() || !is_scanning_; }, kNoDeadline,
        runtime::Interrupts::kFatalOnly);
    if (is_indexed()) {
      const auto entry = last_commits_.find(session_id);
      return entry == last_commits_.end() ? Commit() : entry->second;
    }
    is_scanning_ = true;
    const LsnRange requested_range{range.start_lsn, requested_end_lsn_};
    lock.unlock();
    {
      const absl::Cleanup end_scan = [this] {
        const LockGuard guard(mutex_);
        is_scanning_ = false;
        scan_ended_.notify_all();
      };
      // At each yield, a coroutine would queue behind all resumptions.
      runtime::run_blocking([&] { extend_range(requested_range); });
    }
    lock.lock();
  }
}

// Only the task that has set is_scanning_ calls it. A failure leaves the index unchanged.
void CommitIndex::extend_range(LsnRange range) {
  const LsnRange old_range = read_as_only_writer(range_);
  const bool is_replaced = range.start_lsn > old_range.end_lsn ||
                           range.end_lsn - old_range.start_lsn > 2 * kMaxSharedSize;
  CommitsBySession commits;
  const auto add_commit = [&](const wal::Record& record, const CommitTagHeader& header,
                              std::string_view) {
    commits[header.session_id] = {{record.start_lsn, record.end_lsn}, header.input_offset};
  };
  if (is_replaced) {
    visit_commit_tags(wal_, range.start_lsn, range.end_lsn, add_commit);
    const LockGuard guard(mutex_);
    last_commits_.swap(commits);
    range_ = range;
    return;
  }
  if (range.start_lsn < old_range.start_lsn) {
    visit_commit_tags(wal_, range.start_lsn, old_range.start_lsn, add_commit);
  }
  if (range.end_lsn > old_range.end_lsn) {
    visit_commit_tags(wal_, old_range.end_lsn, range.end_lsn, add_commit);
  }
  const LockGuard guard(mutex_);
  for (const auto& [session_id, commit] : commits) {
    if (Commit& last = last_commits_[session_id]; commit.record.end_lsn > last.record.end_lsn) {
      last = commit;
    }
  }
  range_ = {std::min(range.start_lsn, old_range.start_lsn), range.end_lsn};
}

}  // namespace walshift::server
