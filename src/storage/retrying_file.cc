#include "storage/retrying_file.h"

#include <rocksdb/file_system.h>
#include <rocksdb/listener.h>

#include <atomic>
#include <system_error>
#include <thread>
#include <utility>

#include "common/clock.h"
#include "common/error.h"
#include "storage/compaction_reserver.h"

namespace walshift::storage {
namespace {

constexpr Duration kSpaceRetryInterval = 100ms;

// A compaction that drops all its keys writes a table file without any, which is smaller than this.
// RocksDB 7.8 aborts the process if that write fails.
constexpr uint64_t kMaxEmptyTableSize = 4096;

std::atomic<bool> is_waiting_enabled = true;
thread_local bool is_next_file_compaction_output = false;
thread_local bool is_next_file_ahead_of_wal = false;

// A file's I/O priority does not identify a compaction: during a write stall, flushes have the
// same.
class TableFileListener final : public rocksdb::EventListener {
 public:
  void OnTableFileCreationStarted(const rocksdb::TableFileCreationBriefInfo& file) override {
    is_next_file_compaction_output = file.reason == rocksdb::TableFileCreationReason::kCompaction;
  }
};

// RocksDB recovers only from NoSpace, and identifies EDQUOT only by its text.
rocksdb::IOStatus convert_quota_error(rocksdb::IOStatus status) {
  if (status.IsIOError() && status.ToString().ends_with(std::generic_category().message(EDQUOT))) {
    status = rocksdb::IOStatus::NoSpace(status.getState());
    status.SetRetryable(true);
  }
  return status;
}

template <typename Operation>
rocksdb::IOStatus retry_while_disk_full(bool should_wait, Operation operation) {
  rocksdb::IOStatus status;
  while ((status = convert_quota_error(operation())).IsNoSpace() && should_wait &&
         is_waiting_enabled) {
    std::this_thread::sleep_for(kSpaceRetryInterval);
  }
  return status;
}

class FlushListener final : public rocksdb::EventListener {
 public:
  explicit FlushListener(std::function<void()> wait_for_wal)
      : wait_for_wal_(std::move(wait_for_wal)) {}

  // The flush has chosen its memtables, and holds no mutex. A listener cannot fail it, so
  // RetryingFileSystem does.
  void OnTableFileCreationStarted(const rocksdb::TableFileCreationBriefInfo& file) override {
    is_next_file_ahead_of_wal = file.reason == rocksdb::TableFileCreationReason::kFlush &&
                                !retry_while_disk_full(true, [this] { return try_wait(); }).ok();
  }

 private:
  rocksdb::IOStatus try_wait() const {
    try {
      wait_for_wal_();
      return rocksdb::IOStatus::OK();
    } catch (const Error& error) {
      return rocksdb::IOStatus::NoSpace(error.what());
    }
  }

  const std::function<void()> wait_for_wal_;
};

class RetryingFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  RetryingFile(std::unique_ptr<rocksdb::FSWritableFile> file, bool should_wait)
      : FSWritableFileOwnerWrapper(std::move(file)), should_wait_(should_wait) {}

  rocksdb::IOStatus Append(const rocksdb::Slice& bytes, const rocksdb::IOOptions& options,
                           rocksdb::IODebugContext* context) override {
    // Positional, so that a retry overwrites the part that a failed attempt has written.
    const auto write_bytes = [&] {
      return target()->PositionedAppend(bytes, size_, options, context);
    };
    rocksdb::IOStatus status = retry_while_disk_full(
        should_wait_ || size_ + bytes.size() <= kMaxEmptyTableSize, write_bytes);
    size_ += status.ok() ? bytes.size() : 0;
    CompactionReserver::record_write(bytes.size());
    return status;
  }

  rocksdb::IOStatus Append(const rocksdb::Slice& bytes, const rocksdb::IOOptions& options,
                           const rocksdb::DataVerificationInfo&,
                           rocksdb::IODebugContext* context) override {
    return Append(bytes, options, context);
  }

  rocksdb::IOStatus Sync(const rocksdb::IOOptions& options,
                         rocksdb::IODebugContext* context) override {
    return convert_quota_error(target()->Sync(options, context));
  }

  rocksdb::IOStatus Close(const rocksdb::IOOptions& options,
                          rocksdb::IODebugContext* context) override {
    return convert_quota_error(target()->Close(options, context));
  }

 private:
  const bool should_wait_;
  uint64_t size_ = 0;
};

class RetryingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  using FileSystemWrapper::FileSystemWrapper;

  const char* Name() const override { return "walshift.waiting"; }

  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                    std::unique_ptr<rocksdb::FSWritableFile>* result,
                                    rocksdb::IODebugContext* context) override {
    if (std::exchange(is_next_file_ahead_of_wal, false)) {
      return rocksdb::IOStatus::NoSpace(path, "its WAL is not durable");
    }
    const bool should_wait = !std::exchange(is_next_file_compaction_output, false);
    rocksdb::IOStatus status = retry_while_disk_full(
        should_wait, [&] { return target()->NewWritableFile(path, options, result, context); });
    if (status.ok()) {
      *result = std::make_unique<RetryingFile>(std::move(*result), should_wait);
    }
    return status;
  }
};

}  // namespace

std::shared_ptr<rocksdb::FileSystem> make_retrying_file_system(
    const std::shared_ptr<rocksdb::FileSystem>& target) {
  return std::make_shared<RetryingFileSystem>(target);
}

std::shared_ptr<rocksdb::EventListener> make_table_file_listener() {
  return std::make_shared<TableFileListener>();
}

std::shared_ptr<rocksdb::EventListener> make_flush_listener(std::function<void()> wait_for_wal) {
  return std::make_shared<FlushListener>(std::move(wait_for_wal));
}

void set_waiting_for_space(bool is_enabled) { is_waiting_enabled = is_enabled; }

}  // namespace walshift::storage
