#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "common/file.h"
#include "common/mutex.h"
#include "runtime/wait.h"
#include "runtime/worker.h"
#include "storage/store.h"

namespace walshift::storage {
class TemporaryStore;
}

namespace walshift::transaction {

struct SpillOptions {
  Path directory;

  // A transaction whose writes and row locks need more memory moves them to disk, and commits in
  // chunks. This also bounds the time for which the apply of a single record delays other commits.
  size_t threshold_size = size_t{8} << 20;
  uint64_t max_transaction_size = uint64_t{256} << 30;

  // Returns how many more bytes of disk space large transactions may use. May block.
  std::function<uint64_t()> get_usable_disk_size = [] { return UINT64_MAX; };
  // Throws 53100 if a standby lacks the space for a commit that has logged the first number of
  // bytes, and expects the second.
  std::function<void(uint64_t, uint64_t)> check_standby_disk_space = [](uint64_t, uint64_t) {};
};

// The temporary files of a node's transactions. A background thread removes them, because that can
// take seconds. Thread-safe. Must outlive its files and the users of its index.
class SpillDirectory {
 public:
  // Removes what a crash has left.
  explicit SpillDirectory(SpillOptions options);
  ~SpillDirectory();

  // Replaces two of the options, also for running transactions.
  void set_limits(size_t threshold_size, uint64_t max_transaction_size);

  // Returns threshold_size, or less if the memory budget is small.
  size_t get_threshold_size() const;

  // Throws 54000 if `size` exceeds max_transaction_size.
  void check_transaction_size(uint64_t size) const;

  // Throws 53100 unless `size` more bytes are usable. Blocks the thread.
  void check_disk_space(uint64_t size) const;
  void check_standby_disk_space(uint64_t logged_size, uint64_t expected_size) const {
    options_.check_standby_disk_space(logged_size, expected_size);
  }

  uint64_t allocate_id() { return ++last_id_; }

  // Returns a file that has no name, and that must be passed to discard_file. Blocks the thread.
  // Throws 53400 if too many are open.
  File create_file();
  void discard_file(File file);

  // All transactions share one index, so that its memory does not grow with their number. Each
  // user has its own `range` of keys. acquire_index blocks the thread. It replaces an index
  // that has failed, whose users keep it until their release_index.
  std::shared_ptr<storage::TemporaryStore> acquire_index();
  void release_index(std::shared_ptr<storage::TemporaryStore> index, storage::KeyRange range);

  // Runs `job` on the background thread, before any later release_index takes effect.
  void add_job(std::function<void()> job);

 private:
  void run_jobs();

  const SpillOptions options_;
  std::atomic<size_t> threshold_size_ = options_.threshold_size;
  std::atomic<uint64_t> max_transaction_size_ = options_.max_transaction_size;
  std::atomic<uint64_t> last_id_ = 0;
  std::atomic<size_t> file_count_ = 0;

  Mutex index_mutex_;
  std::shared_ptr<storage::TemporaryStore> index_ GUARDED_BY(index_mutex_);

  Mutex job_mutex_;
  runtime::WaitQueue job_added_ GUARDED_BY(job_mutex_);
  std::deque<std::function<void()>> jobs_ GUARDED_BY(job_mutex_);
  std::optional<runtime::Worker> worker_ GUARDED_BY(job_mutex_);  // Started by the first job.
};

}  // namespace walshift::transaction
