#include "storage/verification.h"

#include <rocksdb/file_system.h>
#include <rocksdb/sst_file_reader.h>

#include <algorithm>
#include <array>
#include <system_error>

#include "storage/block_repair.h"
#include "storage/rocksdb_adapter.h"

namespace walshift::storage {
namespace {

constexpr size_t kScanReadSize = size_t{1} << 20;

// One attempt to scan a file.
struct Scan {
  const std::function<void(size_t)>& on_read;
  const bool uses_direct_reads;
  // RocksDB is not exception-safe, so an exception of on_read waits here until it returns.
  std::exception_ptr exception;
};

// Returns whether the device or the file system has reported damaged data, which needs the same
// repair as a wrong checksum. RocksDB identifies the error number only by its text.
bool is_disk_error(const rocksdb::IOStatus& status) {
  return std::ranges::any_of(std::array{EIO, ENODATA, EILSEQ, EBADMSG, EUCLEAN}, [&](int number) {
    return status.ToString().ends_with(std::generic_category().message(number));
  });
}

class ScannedFile final : public rocksdb::FSRandomAccessFileOwnerWrapper {
 public:
  ScannedFile(std::unique_ptr<rocksdb::FSRandomAccessFile> file, std::string path,
              uint64_t original_size, Scan& scan)
      : FSRandomAccessFileOwnerWrapper(std::move(file)),
        path_(std::move(path)),
        original_size_(original_size),
        scan_(scan) {}

  rocksdb::IOStatus Read(uint64_t offset, size_t size, const rocksdb::IOOptions& options,
                         rocksdb::Slice* result, char* scratch,
                         rocksdb::IODebugContext* context) const override {
    if (auto status = target()->Read(offset, size, options, result, scratch, context);
        !status.ok()) {
      return is_disk_error(status) ? rocksdb::IOStatus::Corruption(status.ToString()) : status;
    }
    // A deleted file is truncated (storage/gradual_deletion.h). RocksDB's readahead would abort
    // the process after a direct read that ends at an unaligned offset within a block.
    if (offset + result->size() < std::min(offset + size, original_size_)) {
      return rocksdb::IOStatus::Corruption("the file was truncated during the scan", path_);
    }
    try {
      scan_.on_read(result->size());
      return rocksdb::IOStatus::OK();
    } catch (...) {
      scan_.exception = std::current_exception();
      return rocksdb::IOStatus::IOError("the scan was interrupted");
    }
  }

 private:
  const std::string path_;
  const uint64_t original_size_;
  Scan& scan_;
};

class ScanFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  ScanFileSystem(const std::shared_ptr<rocksdb::FileSystem>& target, Scan& scan)
      : FileSystemWrapper(target), scan_(scan) {}

  const char* Name() const override { return "walshift.scan"; }

  rocksdb::IOStatus NewRandomAccessFile(const std::string& path,
                                        const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* result,
                                        rocksdb::IODebugContext* context) override {
    rocksdb::FileOptions scan_options = options;
    scan_options.use_direct_reads = scan_.uses_direct_reads;
    uint64_t size = 0;  // A file keeps its size while it has a name.
    rocksdb::IOStatus status = target()->GetFileSize(path, {}, &size, context);
    if (status.ok()) {
      status = target()->NewRandomAccessFile(path, scan_options, result, context);
    }
    if (status.ok()) {
      *result = std::make_unique<ScannedFile>(std::move(*result), path, size, scan_);
    }
    return status;
  }

 private:
  Scan& scan_;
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
  const auto read_whole_file = [&] { return read_store_file(path, rocksdb::Env::Default()); };
  check_status(run_with_repair(path.parent_path().native(), read_whole_file), "verify");
}

void scan_store_file(const Path& path, const std::function<void(size_t size)>& on_read,
                     const std::shared_ptr<rocksdb::FileSystem>& file_system) {
  // The page cache would hide a damaged disk block, and the scan would displace the working set.
  // But a file system can refuse to open or to read a file with direct I/O.
  rocksdb::Status status;
  for (const bool uses_direct_reads : {true, false}) {
    Scan scan{on_read, uses_direct_reads};
    const auto environment = rocksdb::NewCompositeEnv(std::make_shared<ScanFileSystem>(
        file_system ? file_system : rocksdb::FileSystem::Default(), scan));
    status = read_store_file(path, environment.get());
    if (scan.exception) {
      std::rethrow_exception(scan.exception);
    }
    if (!status.IsIOError()) {
      break;
    }
  }
  throw_on_failure(status, "verify");
}

}  // namespace walshift::storage
