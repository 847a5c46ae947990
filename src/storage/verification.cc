#include "storage/verification.h"

#include <rocksdb/file_system.h>
#include <rocksdb/sst_file_reader.h>

#include "storage/rocksdb_adapter.h"

namespace walshift::storage {
namespace {

constexpr size_t kScanReadSize = size_t{1} << 20;

// Reports each read. RocksDB is not exception-safe, so an exception waits here until it returns.
struct ReadObserver {
  const std::function<void(size_t)>& on_read;
  std::exception_ptr exception;
};

class ScannedFile final : public rocksdb::FSRandomAccessFileOwnerWrapper {
 public:
  ScannedFile(std::unique_ptr<rocksdb::FSRandomAccessFile> file, ReadObserver& observer)
      : FSRandomAccessFileOwnerWrapper(std::move(file)), observer_(observer) {}

  rocksdb::IOStatus Read(uint64_t offset, size_t size, const rocksdb::IOOptions& options,
                         rocksdb::Slice* result, char* scratch,
                         rocksdb::IODebugContext* context) const override {
    // An unreadable sector needs the same repair as a wrong checksum.
    if (const auto status = target()->Read(offset, size, options, result, scratch, context);
        !status.ok()) {
      return rocksdb::IOStatus::Corruption(status.ToString());
    }
    try {
      observer_.on_read(result->size());
      return rocksdb::IOStatus::OK();
    } catch (...) {
      observer_.exception = std::current_exception();
      return rocksdb::IOStatus::IOError("the scan was interrupted");
    }
  }

 private:
  ReadObserver& observer_;
};

class ScanFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  explicit ScanFileSystem(ReadObserver& observer)
      : FileSystemWrapper(Default()), observer_(observer) {}

  const char* Name() const override { return "walshift.scan"; }

  // The page cache would hide a damaged disk block, and the scan would displace the working set.
  // A file system without direct I/O, such as tmpfs, refuses the first attempt.
  rocksdb::IOStatus NewRandomAccessFile(const std::string& path,
                                        const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* result,
                                        rocksdb::IODebugContext* context) override {
    rocksdb::FileOptions direct_options = options;
    direct_options.use_direct_reads = true;
    rocksdb::IOStatus status = target()->NewRandomAccessFile(path, direct_options, result, context);
    if (!status.ok()) {
      status = target()->NewRandomAccessFile(path, options, result, context);
    }
    if (status.ok()) {
      *result = std::make_unique<ScannedFile>(std::move(*result), observer_);
    }
    return status;
  }

 private:
  ReadObserver& observer_;
};

rocksdb::Status read_store_file(const Path& path, rocksdb::Env* environment) {
  if (path.extension() == ".sst") {
    // VerifyChecksum skips filter partitions. Open reads them, given the store's filter policy.
    rocksdb::Options options;
    options.env = environment;
    options.table_factory = make_read_only_options().table_factory;
    rocksdb::SstFileReader reader(options);
    rocksdb::ReadOptions read_options;
    read_options.readahead_size = kScanReadSize;
    const rocksdb::Status status = reader.Open(path);
    return status.ok() ? reader.VerifyChecksum(read_options) : status;
  }
  if (path.filename() == "CURRENT") {
    // Reads the manifest that this file names, which an open store never does again.
    std::vector<std::string> family_names;
    return rocksdb::DB::ListColumnFamilies({}, path.parent_path(), &family_names);
  }
  return rocksdb::Status::OK();
}

}  // namespace

void verify_store_file(const Path& path) {
  check_status(read_store_file(path, rocksdb::Env::Default()), "verify");
}

void scan_store_file(const Path& path, const std::function<void(size_t size)>& on_read) {
  ReadObserver observer{on_read};
  const auto environment = rocksdb::NewCompositeEnv(std::make_shared<ScanFileSystem>(observer));
  const rocksdb::Status status = read_store_file(path, environment.get());
  if (observer.exception) {
    std::rethrow_exception(observer.exception);
  }
  throw_on_failure(status, "verify");
}

}  // namespace walshift::storage
