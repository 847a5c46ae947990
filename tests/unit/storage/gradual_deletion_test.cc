#include "storage/gradual_deletion.h"

#include <gtest/gtest.h>
#include <rocksdb/file_system.h>
#include <rocksdb/sst_file_manager.h>

#include <fstream>
#include <thread>

#include "common/clock.h"
#include "storage/rocksdb_adapter.h"
#include "tests/unit/common/test_support.h"

namespace walshift::storage {
namespace {

TEST(GradualDeletion, TruncatesOnlyFilesWithoutAnotherName) {
  constexpr int kFileSize = 16 << 20;
  const TemporaryDirectory directory;
  const Path linked_path = directory.get_path() / "1.sst";
  const Path unlinked_path = directory.get_path() / "2.sst";
  const Path checkpoint_path = directory.get_path() / "checkpoint.sst";
  for (const Path& path : {linked_path, unlinked_path}) {
    std::ofstream(path).close();
    std::filesystem::resize_file(path, kFileSize);
  }
  std::filesystem::create_hard_link(linked_path, checkpoint_path);
  std::ifstream unlinked_file(unlinked_path);

  const auto file_system = make_gradual_deletion_file_system(rocksdb::FileSystem::Default());
  for (const Path& path : {linked_path, unlinked_path}) {
    EXPECT_TRUE(file_system->DeleteFile(path, {}, nullptr).ok());
    EXPECT_FALSE(file_system->DeleteFile(path, {}, nullptr).ok());
  }
  // Files are truncated in the order of their deletion.
  while (unlinked_file.seekg(0, std::ios::end).tellg() > kFileSize / 4) {
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_EQ(std::filesystem::file_size(checkpoint_path), uintmax_t{kFileSize});
}

TEST(GradualDeletion, StoreDoesNotPaceDeletionsByTheWallClock) {
  EXPECT_EQ(make_rocksdb_options({}).sst_file_manager->GetDeleteRateBytesPerSecond(), 0);
}

}  // namespace
}  // namespace walshift::storage
