#include "storage/nonblocking_read.h"

#include <fcntl.h>
#include <rocksdb/env.h>
#include <rocksdb/file_system.h>
#include <rocksdb/options.h>
#include <rocksdb/perf_context.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

#include "common/activity_counters.h"
#include "common/log.h"
#include "storage/block_loader.h"
#include "storage/parity_file.h"
#include "storage/read_timer.h"
#include "storage/retrying_file.h"

namespace walshift::storage {
namespace {

thread_local bool is_nonblocking = false;
thread_local bool has_read_failed = false;
thread_local BlockLoader* block_loader = nullptr;

// The file from which the current lookup has last read a filter partition, and how many filters had
// then excluded a key on this thread.
thread_local std::shared_ptr<TableDescriptor> filter_file;
thread_local uint64_t initial_exclusion_count = 0;

// The exclusion of a later, cached filter is attributed to filter_file too, which keeps it in use.
void set_filter_file(std::shared_ptr<TableDescriptor> file) {
  const uint64_t exclusion_count = rocksdb::get_perf_context()->bloom_sst_miss_count;
  if (filter_file) {
    filter_file->get_filter_bypass().record_result(exclusion_count == initial_exclusion_count);
  }
  filter_file = std::move(file);
  initial_exclusion_count = exclusion_count;
}

std::string get_errno_message() { return std::generic_category().message(errno); }

class TableFile final : public rocksdb::FSRandomAccessFile {
 public:
  TableFile(std::string path, int descriptor)
      : file_(std::make_shared<TableDescriptor>(std::move(path), descriptor)) {}

  rocksdb::IOStatus Read(uint64_t offset, size_t size, const rocksdb::IOOptions& options,
                         rocksdb::Slice* result, char* buffer,
                         rocksdb::IODebugContext*) const override {
    *result = {};
    if (!is_nonblocking) {
      return read_blocking(offset, {buffer, size}, *result);
    }
    // RocksDB 7.8 reads filters without the lookup's timeout, and takes a failed read for a match.
    const bool is_filter = block_loader != nullptr && options.timeout == 0us;
    if (has_read_failed || (is_filter && file_->get_filter_bypass().should_skip_read())) {
      return rocksdb::IOStatus::IOError();
    }
    if (!try_read_cached(offset, {buffer, size}, is_filter)) {
      has_read_failed = true;
      return rocksdb::IOStatus::IOError();
    }
    if (is_filter) {
      set_filter_file(file_);
    }
    *result = {buffer, size};
    count_activity(Activity::kBlockReads);
    return rocksdb::IOStatus::OK();
  }

 private:
  bool try_read_cached(uint64_t offset, std::span<char> output, bool is_filter) const {
    if (block_loader != nullptr && block_loader->try_copy_block(*file_, offset, output)) {
      return true;
    }
    const ReadTimer timer;
    const bool is_direct =
        block_loader != nullptr && !is_filter && file_->should_read_directly(offset, output.size());
    if (!is_direct && file_->try_read_cached(offset, output)) {
      return true;
    }
    if (block_loader != nullptr) {
      block_loader->record_miss(file_, offset, output.size(), is_direct);
    }
    return false;
  }

  rocksdb::IOStatus read_blocking(uint64_t offset, std::span<char> output,
                                  rocksdb::Slice& result) const {
    const ReadTimer timer;
    const std::string& path = file_->get_path();
    size_t total_size = 0;
    bool has_tried_repair = false;
    while (total_size < output.size()) {
      const iovec vector{output.data() + total_size, output.size() - total_size};
      const ssize_t read_size =
          ::preadv2(file_->get_number(), &vector, 1, static_cast<off_t>(offset + total_size), 0);
      if (read_size > 0) {
        total_size += static_cast<size_t>(read_size);
      } else if (read_size == 0) {
        // RocksDB's readahead would abort the process after a read that ends within a block.
        if (offset + total_size < file_->get_original_size()) {
          return rocksdb::IOStatus::Corruption("truncated table file", path);
        }
        break;
      } else if (errno != EINTR) {
        // A write replaces an unreadable sector. A node whose disk keeps failing stops, so that
        // another one takes over.
        if (std::exchange(has_tried_repair, true)) {
          log_fatal("cannot read {} at offset {}: {}", path, offset, get_errno_message());
        }
        repair_table_file(path);
      }
    }
    result = {output.data(), total_size};
    count_activity(Activity::kBlockReads);
    return rocksdb::IOStatus::OK();
  }

  const std::shared_ptr<TableDescriptor> file_;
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

NonblockingReadScope::NonblockingReadScope(BlockLoader& loader, rocksdb::ReadOptions& options)
    : NonblockingReadScope() {
  block_loader = &loader;
  options.io_timeout = 1s;  // Only tells filters from other blocks. TableFile does not enforce it.
}

NonblockingReadScope::~NonblockingReadScope() {
  block_loader = nullptr;
  set_filter_file(nullptr);
  is_nonblocking = false;
  count_activity(Activity::kBlockHits,
                 std::exchange(rocksdb::get_perf_context()->block_cache_hit_count, 0));
}

bool NonblockingReadScope::has_failed_read() const { return has_read_failed; }

}  // namespace walshift::storage
