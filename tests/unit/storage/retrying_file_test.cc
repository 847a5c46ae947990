#include "storage/retrying_file.h"

#include <gtest/gtest.h>
#include <rocksdb/db.h>
#include <rocksdb/file_system.h>
#include <rocksdb/listener.h>

#include <future>

#include "common/clock.h"
#include "tests/unit/common/test_support.h"

namespace walshift::storage {
namespace {

class FullFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  explicit FullFileSystem(rocksdb::IOStatus status)
      : FileSystemWrapper(Default()), status_(std::move(status)) {}

  const char* Name() const override { return "full"; }

  rocksdb::IOStatus NewWritableFile(const std::string&, const rocksdb::FileOptions&,
                                    std::unique_ptr<rocksdb::FSWritableFile>*,
                                    rocksdb::IODebugContext*) override {
    return status_;
  }

 private:
  const rocksdb::IOStatus status_;
};

// Returns whether creating a table file failed for lack of space.
bool write_to_full_disk(rocksdb::TableFileCreationReason reason, const rocksdb::IOStatus& status) {
  make_table_file_listener()->OnTableFileCreationStarted({.reason = reason});
  const auto file_system = make_retrying_file_system(std::make_shared<FullFileSystem>(status));
  std::unique_ptr<rocksdb::FSWritableFile> file;
  return file_system->NewWritableFile("000001.sst", {}, &file, nullptr).IsNoSpace();
}

void expect_only_compactions_to_fail(const rocksdb::IOStatus& status) {
  using enum rocksdb::TableFileCreationReason;
  set_waiting_for_space(true);
  std::future<bool> flush = std::async(std::launch::async, write_to_full_disk, kFlush, status);
  std::future<bool> compaction =
      std::async(std::launch::async, write_to_full_disk, kCompaction, status);
  EXPECT_EQ(compaction.wait_for(20s), std::future_status::ready);
  EXPECT_EQ(flush.wait_for(50ms), std::future_status::timeout);
  set_waiting_for_space(false);
  EXPECT_TRUE(compaction.get());
  EXPECT_TRUE(flush.get());
}

TEST(RetryingFileTest, OnlyCompactionsFailOnAFullDisk) {
  expect_only_compactions_to_fail(rocksdb::IOStatus::NoSpace());
}

TEST(RetryingFileTest, ExceededQuotaCountsAsAFullDisk) {
  expect_only_compactions_to_fail(
      rocksdb::IOStatus::IOError("000001.sst", std::generic_category().message(EDQUOT)));
}

// The first write to the table file after a call of fail_next_file gets ENOSPC.
class BrieflyFullFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  BrieflyFullFileSystem() : FileSystemWrapper(Default()) {}

  const char* Name() const override { return "briefly full"; }
  void fail_next_file() { should_fail_ = true; }
  bool has_failed() const { return !should_fail_; }

  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                    std::unique_ptr<rocksdb::FSWritableFile>* result,
                                    rocksdb::IODebugContext* context) override {
    rocksdb::IOStatus status = target()->NewWritableFile(path, options, result, context);
    if (path.ends_with(".sst") && should_fail_.exchange(false)) {
      *result = std::make_unique<FailingFile>(std::move(*result));
    }
    return status;
  }

 private:
  class FailingFile final : public rocksdb::FSWritableFileOwnerWrapper {
   public:
    using FSWritableFileOwnerWrapper::FSWritableFileOwnerWrapper;
    using FSWritableFileOwnerWrapper::PositionedAppend;

    rocksdb::IOStatus PositionedAppend(const rocksdb::Slice& bytes, uint64_t offset,
                                       const rocksdb::IOOptions& options,
                                       rocksdb::IODebugContext* context) override {
      return std::exchange(has_failed_, true)
                 ? target()->PositionedAppend(bytes, offset, options, context)
                 : rocksdb::IOStatus::NoSpace();
    }

   private:
    bool has_failed_ = false;
  };

  std::atomic<bool> should_fail_ = false;
};

TEST(RetryingFileTest, CompactionWithAnEmptyOutputSurvivesAFullDisk) {
  const TemporaryDirectory directory;
  const auto file_system = std::make_shared<BrieflyFullFileSystem>();
  const auto environment = rocksdb::NewCompositeEnv(make_retrying_file_system(file_system));
  rocksdb::Options options;
  options.env = environment.get();
  options.create_if_missing = true;
  options.listeners.push_back(make_table_file_listener());
  set_waiting_for_space(true);
  rocksdb::DB* database = nullptr;
  ASSERT_TRUE(rocksdb::DB::Open(options, directory.get_path(), &database).ok());
  const std::unique_ptr<rocksdb::DB> owner(database);
  ASSERT_TRUE(database->Put({}, "key", "value").ok());
  ASSERT_TRUE(database->Flush({}).ok());
  ASSERT_TRUE(database->DeleteRange({}, database->DefaultColumnFamily(), "a", "z").ok());
  ASSERT_TRUE(database->Flush({}).ok());
  file_system->fail_next_file();
  EXPECT_TRUE(database->CompactRange({}, nullptr, nullptr).ok());
  EXPECT_TRUE(file_system->has_failed());
}

}  // namespace
}  // namespace walshift::storage
