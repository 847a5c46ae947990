#include "storage/gradual_deletion.h"

#include <fcntl.h>
#include <rocksdb/file_system.h>
#include <rocksdb/threadpool.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

#include "common/clock.h"

namespace walshift::storage {
namespace {

constexpr off_t kStepSize = off_t{4} << 20;
constexpr Duration kStepInterval = 4ms;
// Further files are freed at once, which bounds the descriptors and the space of the queue.
constexpr unsigned kMaxQueueLength = 64;

// After an error, closing the descriptor frees the rest.
void truncate_and_close(int descriptor, off_t size) {
  while ((size -= kStepSize) > 0) {
    const TimePoint next_step_time = make_deadline(kStepInterval);
    if (::ftruncate(descriptor, size) != 0 || ::fsync(descriptor) != 0) {
      break;
    }
    std::this_thread::sleep_until(next_step_time);
  }
  ::close(descriptor);
}

class GradualDeletionFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  using FileSystemWrapper::FileSystemWrapper;

  const char* Name() const override { return "walshift.gradual_deletion"; }

  rocksdb::IOStatus DeleteFile(const std::string& path, const rocksdb::IOOptions& options,
                               rocksdb::IODebugContext* context) override {
    const int descriptor = ::open(path.c_str(), O_WRONLY | O_CLOEXEC);
    rocksdb::IOStatus status = target()->DeleteFile(path, options, context);
    if (descriptor < 0) {
      return status;
    }
    // A checkpoint shares the file through a hard link.
    if (struct stat file{}; ::fstat(descriptor, &file) == 0 && file.st_nlink == 0 &&
                            file.st_size > kStepSize && pool_->GetQueueLen() < kMaxQueueLength) {
      pool_->SubmitJob([descriptor, size = file.st_size] { truncate_and_close(descriptor, size); });
    } else {
      ::close(descriptor);
    }
    return status;
  }

 private:
  // Never destroyed, so that an exit does not wait for it.
  static rocksdb::ThreadPool* get_pool() {
    static rocksdb::ThreadPool* const pool = rocksdb::NewThreadPool(1);
    return pool;
  }

  // Starts the thread now, because RocksDB aborts if a later start fails.
  rocksdb::ThreadPool* const pool_ = get_pool();
};

}  // namespace

std::shared_ptr<rocksdb::FileSystem> make_gradual_deletion_file_system(
    const std::shared_ptr<rocksdb::FileSystem>& target) {
  return std::make_shared<GradualDeletionFileSystem>(target);
}

}  // namespace walshift::storage
