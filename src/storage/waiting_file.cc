#include "storage/waiting_file.h"

#include <rocksdb/file_system.h>

#include <atomic>
#include <thread>

#include "common/clock.h"

namespace walshift::storage {
namespace {

constexpr Duration kSpaceRetryInterval = 100ms;

std::atomic<bool> is_waiting_enabled = true;

template <typename Operation>
rocksdb::IOStatus retry_while_disk_full(Operation operation) {
  rocksdb::IOStatus status;
  while ((status = operation()).IsNoSpace() && is_waiting_enabled) {
    std::this_thread::sleep_for(kSpaceRetryInterval);
  }
  return status;
}

class WaitingFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  using FSWritableFileOwnerWrapper::FSWritableFileOwnerWrapper;

  rocksdb::IOStatus Append(const rocksdb::Slice& bytes, const rocksdb::IOOptions& options,
                           rocksdb::IODebugContext* context) override {
    // Positional, so that a retry overwrites the part that a failed attempt has written.
    const auto write_bytes = [&] {
      return target()->PositionedAppend(bytes, size_, options, context);
    };
    const bool is_compaction = GetIOPriority() == rocksdb::Env::IO_LOW;
    rocksdb::IOStatus status = is_compaction ? write_bytes() : retry_while_disk_full(write_bytes);
    size_ += status.ok() ? bytes.size() : 0;
    return status;
  }

  rocksdb::IOStatus Append(const rocksdb::Slice& bytes, const rocksdb::IOOptions& options,
                           const rocksdb::DataVerificationInfo&,
                           rocksdb::IODebugContext* context) override {
    return Append(bytes, options, context);
  }

 private:
  uint64_t size_ = 0;
};

class WaitingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  WaitingFileSystem() : FileSystemWrapper(rocksdb::FileSystem::Default()) {}

  const char* Name() const override { return "walshift.waiting"; }

  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                    std::unique_ptr<rocksdb::FSWritableFile>* result,
                                    rocksdb::IODebugContext* context) override {
    rocksdb::IOStatus status = retry_while_disk_full(
        [&] { return target()->NewWritableFile(path, options, result, context); });
    if (status.ok()) {
      *result = std::make_unique<WaitingFile>(std::move(*result));
    }
    return status;
  }
};

}  // namespace

std::shared_ptr<rocksdb::FileSystem> make_waiting_file_system() {
  return std::make_shared<WaitingFileSystem>();
}

void set_waiting_for_space(bool is_enabled) { is_waiting_enabled = is_enabled; }

}  // namespace walshift::storage
