#include "storage/nonblocking_read.h"

#include <fcntl.h>
#include <rocksdb/env.h>
#include <rocksdb/file_system.h>
#include <rocksdb/perf_context.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

#include "common/activity_counters.h"
#include "common/log.h"
#include "storage/parity_file.h"
#include "storage/read_timer.h"
#include "storage/retrying_file.h"

namespace walshift::storage {
namespace {

thread_local bool is_nonblocking = false;
thread_local bool has_read_failed = false;

std::string get_errno_message() { return std::generic_category().message(errno); }

class TableFile final : public rocksdb::FSRandomAccessFile {
 public:
  TableFile(std::string path, int descriptor)
      : path_(std::move(path)),
        descriptor_(descriptor),
        original_size_(::lseek(descriptor, 0, SEEK_END)) {}
  ~TableFile() override { ::close(descriptor_); }

  rocksdb::IOStatus Read(uint64_t offset, size_t size, const rocksdb::IOOptions&,
                         rocksdb::Slice* result, char* buffer,
                         rocksdb::IODebugContext*) const override {
    const ReadTimer timer;
    *result = {};
    size_t total_size = 0;
    bool has_tried_repair = false;
    while (total_size < size) {
      const iovec vector{buffer + total_size, size - total_size};
      const ssize_t read_size =
          ::preadv2(descriptor_, &vector, 1, static_cast<off_t>(offset + total_size),
                    is_nonblocking ? RWF_NOWAIT : 0);
      if (read_size > 0) {
        total_size += static_cast<size_t>(read_size);
      } else if (is_nonblocking) {
        has_read_failed = true;
        return rocksdb::IOStatus::IOError(path_, "block is not in the page cache");
      } else if (read_size == 0) {
        // RocksDB's readahead would abort the process after a read that ends within a block.
        if (offset + total_size < original_size_) {
          return rocksdb::IOStatus::Corruption("truncated table file", path_);
        }
        break;
      } else if (errno != EINTR) {
        // A write replaces an unreadable sector. A node whose disk keeps failing stops, so that
        // another one takes over.
        if (std::exchange(has_tried_repair, true)) {
          log_fatal("cannot read {} at offset {}: {}", path_, offset, get_errno_message());
        }
        repair_table_file(path_);
      }
    }
    *result = {buffer, total_size};
    count_activity(Activity::kBlockReads);
    return rocksdb::IOStatus::OK();
  }

 private:
  const std::string path_;
  const int descriptor_;
  const uint64_t original_size_;
};

class NonblockingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  NonblockingFileSystem()
      : FileSystemWrapper(make_retrying_file_system(rocksdb::FileSystem::Default())) {}

  const char* Name() const override { return "walshift.nonblocking"; }

  rocksdb::IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions&,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* result,
                                        rocksdb::IODebugContext*) override {
    // Opening a table ignores the failed reads of some blocks, and would then lack them for good.
    if (is_nonblocking) {
      has_read_failed = true;
      return rocksdb::IOStatus::IOError(path, "file is not open");
    }
    const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
    if (descriptor < 0) {
      return errno == ENOENT ? rocksdb::IOStatus::Corruption("missing table file", path)
                             : rocksdb::IOStatus::IOError(path, get_errno_message());
    }
    // Scans and compactions use RocksDB's own readahead, because TableFile has no Prefetch.
    ::posix_fadvise(descriptor, 0, 0, POSIX_FADV_RANDOM);
    *result = std::make_unique<TableFile>(path, descriptor);
    return rocksdb::IOStatus::OK();
  }
};

}  // namespace

rocksdb::Env* get_nonblocking_environment() {
  // Never destroyed, like the default environment, whose background threads it shares.
  static rocksdb::Env* const environment =
      rocksdb::NewCompositeEnv(std::make_shared<NonblockingFileSystem>()).release();
  return environment;
}

NonblockingReadScope::NonblockingReadScope() {
  is_nonblocking = true;
  has_read_failed = false;
}

NonblockingReadScope::~NonblockingReadScope() {
  is_nonblocking = false;
  count_activity(Activity::kBlockHits,
                 std::exchange(rocksdb::get_perf_context()->block_cache_hit_count, 0));
}

bool NonblockingReadScope::has_failed_read() const { return has_read_failed; }

}  // namespace walshift::storage
