#include "storage/waiting_file.h"

#include <gtest/gtest.h>
#include <rocksdb/file_system.h>
#include <rocksdb/listener.h>

#include <future>

#include "common/clock.h"

namespace walshift::storage {
namespace {

class FullFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  FullFileSystem() : FileSystemWrapper(Default()) {}

  const char* Name() const override { return "full"; }

  rocksdb::IOStatus NewWritableFile(const std::string&, const rocksdb::FileOptions&,
                                    std::unique_ptr<rocksdb::FSWritableFile>*,
                                    rocksdb::IODebugContext*) override {
    return rocksdb::IOStatus::NoSpace();
  }
};

// Returns whether creating a table file failed for lack of space.
bool write_to_full_disk(rocksdb::TableFileCreationReason reason) {
  make_table_file_listener()->OnTableFileCreationStarted({.reason = reason});
  const auto file_system = make_waiting_file_system(std::make_shared<FullFileSystem>());
  std::unique_ptr<rocksdb::FSWritableFile> file;
  return file_system->NewWritableFile("000001.sst", {}, &file, nullptr).IsNoSpace();
}

TEST(WaitingFileTest, OnlyCompactionsFailOnAFullDisk) {
  using enum rocksdb::TableFileCreationReason;
  set_waiting_for_space(true);
  std::future<bool> flush = std::async(std::launch::async, write_to_full_disk, kFlush);
  std::future<bool> compaction = std::async(std::launch::async, write_to_full_disk, kCompaction);
  EXPECT_EQ(compaction.wait_for(20s), std::future_status::ready);
  EXPECT_EQ(flush.wait_for(50ms), std::future_status::timeout);
  set_waiting_for_space(false);
  EXPECT_TRUE(compaction.get());
  EXPECT_TRUE(flush.get());
}

}  // namespace
}  // namespace walshift::storage
