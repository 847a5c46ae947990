#include "storage/retrying_file.h"

#include <gtest/gtest.h>
#include <rocksdb/file_system.h>
#include <rocksdb/listener.h>

#include <future>

#include "common/clock.h"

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

}  // namespace
}  // namespace walshift::storage
