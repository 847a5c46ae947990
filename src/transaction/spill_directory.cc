#include "transaction/spill_directory.h"

#include <absl/cleanup/cleanup.h>

#include "common/descriptor_budget.h"
#include "common/log.h"
#include "storage/temporary_store.h"

namespace walshift::transaction {

constexpr Duration kIndexIdleTimeout = 5s;

SpillDirectory::SpillDirectory(SpillOptions options) : options_(std::move(options)) {
  std::filesystem::remove_all(options_.directory);
}

SpillDirectory::~SpillDirectory() = default;

void SpillDirectory::set_limits(size_t threshold_size, uint64_t max_transaction_size) {
  threshold_size_ = threshold_size;
  max_transaction_size_ = max_transaction_size;
}

size_t SpillDirectory::get_threshold_size() const {
  return std::min(threshold_size_.load(), get_work_memory_limit() / 8);
}

void SpillDirectory::check_transaction_size(uint64_t size) const {
  if (const uint64_t max_size = max_transaction_size_; size > max_size) {
    throw Error(
        sql_state::kProgramLimitExceeded,
        "the changes and row locks of this transaction exceed max_transaction_size ({} bytes)",
        max_size)
        .with_hint("Divide the changes among several transactions.");
  }
}

void SpillDirectory::check_disk_space(uint64_t size) const {
  if (const uint64_t usable_size = options_.get_usable_disk_size(); size >= usable_size) {
    throw Error(sql_state::kDiskFull,
                "not enough disk space for a large transaction: {} bytes are usable", usable_size)
        .with_hint("Free disk space, or divide the changes among several transactions.");
  }
}

File SpillDirectory::create_file() {
  absl::Cleanup count_rollback = [this] { --file_count_; };
  if (++file_count_ > get_max_spill_file_count()) {
    throw Error(sql_state::kConfigurationLimitExceeded,
                "too many temporary files: the limit on open files allows {}",
                get_max_spill_file_count())
        .with_hint("Run fewer large queries and transactions at once, or raise ulimit -Hn.");
  }
  std::error_code ignored_error;  // Opening the file reports the failure.
  std::filesystem::create_directory(options_.directory, ignored_error);
  const Path path = options_.directory / std::to_string(allocate_id());
  File file(path, File::Mode::kOverwrite);
  std::filesystem::remove(path, ignored_error);
  std::move(count_rollback).Cancel();
  return file;
}

void SpillDirectory::discard_file(File file) {
  add_job([this, shared_file = std::make_shared<File>(std::move(file))] {
    --file_count_;
    // Freeing gigabytes in one file system transaction would delay the WAL's syncs.
    constexpr uint64_t kStepSize = uint64_t{32} << 20;
    for (uint64_t size = shared_file->get_size(); size > kStepSize;) {
      size -= kStepSize;
      shared_file->truncate(size);
      runtime::sleep_for(10ms);
    }
  });
}

std::shared_ptr<storage::TemporaryStore> SpillDirectory::acquire_index() {
  const LockGuard guard(index_mutex_);
  if (index_ != nullptr) {
    try {
      index_->put_items({});  // After a failed flush, RocksDB refuses every write.
    } catch (const Error& error) {
      log_warning("replacing the index of spilled data: {}", error.what());
      index_.reset();
    }
  }
  if (index_ == nullptr) {
    index_ = std::make_shared<storage::TemporaryStore>(options_.directory /
                                                       std::to_string(allocate_id()));
  }
  return index_;
}

void SpillDirectory::release_index(std::shared_ptr<storage::TemporaryStore> index,
                                   storage::KeyRange range) {
  add_job([index = std::move(index), range = std::move(range)] { index->erase_range(range); });
}

void SpillDirectory::add_job(std::function<void()> job) {
  const LockGuard guard(job_mutex_);
  jobs_.push_back(std::move(job));
  job_added_.notify_all();
  try {
    if (!worker_) {
      worker_.emplace("spill", [this] { run_jobs(); });
    }
  } catch (const Error& error) {
    log_warning("{}; spill files remain until the next attempt", error.what());
  }
}

void SpillDirectory::run_jobs() {
  TimePoint deadline = kNoDeadline;
  while (true) {
    UniqueLock lock(job_mutex_);
    if (!job_added_.wait_until(
            lock, [this]() REQUIRES(job_mutex_) { return !jobs_.empty(); }, deadline)) {
      lock.unlock();
      deadline = kNoDeadline;
      if (const LockGuard guard(index_mutex_); index_.use_count() == 1) {
        index_.reset();
      }
      continue;
    }
    const std::function<void()> job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    try {
      job();
    } catch (const Error& error) {
      if (error.is_fatal()) {
        throw;
      }
      log_warning("cannot write or remove spilled data: {}", error.what());
    }
    deadline = make_deadline(kIndexIdleTimeout);
  }
}

}  // namespace walshift::transaction
