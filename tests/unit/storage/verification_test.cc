#include "storage/verification.h"

#include <gtest/gtest.h>
#include <rocksdb/file_system.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/sst_file_writer.h>

#include <optional>
#include <system_error>

#include "common/corruption.h"
#include "common/error.h"
#include "storage/rocksdb_adapter.h"
#include "tests/unit/common/test_support.h"

namespace walshift::storage {
namespace {

class FailingFile final : public rocksdb::FSRandomAccessFileOwnerWrapper {
 public:
  FailingFile(std::unique_ptr<rocksdb::FSRandomAccessFile> file, int error_number)
      : FSRandomAccessFileOwnerWrapper(std::move(file)), error_number_(error_number) {}

  // Formats the error as RocksDB's POSIX files do.
  rocksdb::IOStatus Read(uint64_t, size_t, const rocksdb::IOOptions&, rocksdb::Slice*, char*,
                         rocksdb::IODebugContext*) const override {
    return rocksdb::IOStatus::IOError("While pread",
                                      std::generic_category().message(error_number_));
  }

 private:
  const int error_number_;
};

// Each error number is 0 if that kind of read succeeds.
class FailingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  FailingFileSystem(int direct_error_number, int buffered_error_number)
      : FileSystemWrapper(Default()),
        direct_error_number_(direct_error_number),
        buffered_error_number_(buffered_error_number) {}

  const char* Name() const override { return "failing"; }

  rocksdb::IOStatus NewRandomAccessFile(const std::string& path,
                                        const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* result,
                                        rocksdb::IODebugContext* context) override {
    rocksdb::IOStatus status = target()->NewRandomAccessFile(path, {}, result, context);
    const int error_number =
        options.use_direct_reads ? direct_error_number_ : buffered_error_number_;
    if (status.ok() && error_number != 0) {
      *result = std::make_unique<FailingFile>(std::move(*result), error_number);
    }
    return status;
  }

 private:
  const int direct_error_number_;
  const int buffered_error_number_;
};

class ScanTest : public testing::Test {
 protected:
  // Writes about 3 MB, with several partitions of the index and of the filter.
  ScanTest() {
    options.compression = rocksdb::kNoCompression;
    rocksdb::SstFileWriter writer({}, options);
    throw_on_failure(writer.Open(path), "write");
    for (int i = 0; i < 20'000; ++i) {
      throw_on_failure(writer.Put(fmt::format("{:0100}", i), std::string(150, 'v')), "write");
    }
    throw_on_failure(writer.Finish(), "write");
  }

  // Returns the SQLSTATE with which the scan fails.
  std::optional<SqlState> scan_file(
      const std::function<void(size_t)>& on_read = [](size_t) {},
      const std::shared_ptr<rocksdb::FileSystem>& file_system = rocksdb::FileSystem::Default()) {
    try {
      scan_store_file(path, on_read, file_system);
      return std::nullopt;
    } catch (const Error& error) {
      return error.get_state();
    }
  }

  std::optional<SqlState> scan_failing_file(int direct_error_number, int buffered_error_number) {
    return scan_file(
        [&](size_t size) { scanned_size += size; },
        std::make_shared<FailingFileSystem>(direct_error_number, buffered_error_number));
  }

  // The filter follows the data blocks, and the index follows the filter.
  rocksdb::TableProperties read_properties() {
    rocksdb::SstFileReader reader(options);
    throw_on_failure(reader.Open(path), "read");
    return *reader.GetTableProperties();
  }

  TemporaryDirectory directory;
  const Path path = directory.get_path() / "000001.sst";
  rocksdb::Options options = make_read_only_options();
  size_t scanned_size = 0;
};

// A compaction deletes the file, which is then truncated in steps (storage/gradual_deletion.h).
TEST_F(ScanTest, SurvivesTruncationAfterAnyRead) {
  clear_checksum_failure();  // An earlier test of this process can have recorded one.
  const std::string contents = read_file(path);
  const rocksdb::TableProperties properties = read_properties();
  int read_count = 0;
  ASSERT_EQ(scan_file([&](size_t) { ++read_count; }), std::nullopt);
  const uint64_t index_offset = properties.data_size + properties.filter_size;
  for (const uint64_t size :
       {properties.data_size / 2, properties.data_size * 9 / 10,
        index_offset - properties.filter_size / 2, index_offset + properties.index_size / 2}) {
    for (int truncation_index = 0; truncation_index < read_count; ++truncation_index) {
      write_file_atomically(path, contents);
      int read_index = 0;
      const std::optional<SqlState> state = scan_file([&](size_t) {
        if (read_index++ == truncation_index) {
          std::filesystem::resize_file(path, size | 1);
        }
      });
      // The scan succeeds if it has already read the removed part.
      EXPECT_EQ(state.value_or(sql_state::kDataCorrupted), sql_state::kDataCorrupted);
      EXPECT_TRUE(state || truncation_index > 0 || size > properties.data_size);
    }
  }
  EXPECT_FALSE(has_checksum_failure());
}

TEST_F(ScanTest, FindsADamagedFilterPartition) {
  const rocksdb::TableProperties properties = read_properties();
  std::string contents = read_file(path);
  contents[properties.data_size + properties.filter_size / 2] ^= 1;
  write_file_atomically(path, contents);
  EXPECT_EQ(scan_file(), sql_state::kDataCorrupted);
}

TEST_F(ScanTest, ReadsThroughThePageCacheIfDirectReadsAreRefused) {
  for (const int error_number : {EINVAL, ENOMEM}) {
    scanned_size = 0;
    EXPECT_EQ(scan_failing_file(error_number, 0), std::nullopt);
    EXPECT_GE(scanned_size, read_properties().data_size);
  }
}

TEST_F(ScanTest, OnlyAnErrorOfTheDiskIsCorruption) {
  EXPECT_EQ(scan_failing_file(ENOMEM, ENOMEM), sql_state::kIoError);
  EXPECT_EQ(scan_failing_file(EINVAL, EIO), sql_state::kDataCorrupted);
  // The page cache still has the block that the disk has lost.
  EXPECT_EQ(scan_failing_file(EIO, 0), sql_state::kDataCorrupted);
  EXPECT_EQ(scan_failing_file(ENODATA, 0), sql_state::kDataCorrupted);
}

}  // namespace
}  // namespace walshift::storage
