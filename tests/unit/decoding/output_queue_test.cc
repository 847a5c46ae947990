#include "decoding/output_queue.h"

#include <gtest/gtest.h>

#include <fstream>

#include "tests/unit/common/test_support.h"
#include "transaction/spill_directory.h"

namespace walshift::decoding {
namespace {

constexpr size_t kBudget = size_t{16} << 20;
constexpr size_t kBlockSize = kBudget / 16 / 4;

class OutputQueueTest : public testing::Test {
 protected:
  OutputQueueTest() { set_memory_budget(kBudget); }
  ~OutputQueueTest() override { set_memory_budget(0); }

  static void add_blocks(OutputQueue& queue, std::string_view letters) {
    for (const char letter : letters) {
      queue.add_block(std::string(kBlockSize, letter));
    }
  }

  static void expect_blocks(OutputQueue& queue, std::string_view letters) {
    for (const char letter : letters) {
      std::string block;
      queue.take_block(block);
      EXPECT_TRUE(block == std::string(kBlockSize, letter)) << letter;
    }
  }

  uint64_t usable_disk_size = UINT64_MAX;
  TemporaryDirectory root;
  transaction::SpillDirectory directory{
      {.directory = root.get_path() / "spill",
       .get_usable_disk_size = [this] { return usable_disk_size; }}};
};

TEST_F(OutputQueueTest, QueuesShareOneLimitAndKeepTheirOrder) {
  OutputQueue first(&directory);
  OutputQueue second(&directory);
  add_blocks(first, "abcdef");
  add_blocks(second, "xy");
  EXPECT_EQ(get_reserved_work_memory(), kBudget / 16);
  expect_blocks(first, "abcde");
  add_blocks(first, "ghijkl");
  expect_blocks(second, "xy");
  expect_blocks(first, "fghijkl");
  EXPECT_TRUE(first.is_empty());
  EXPECT_EQ(get_reserved_work_memory(), 0);
}

TEST_F(OutputQueueTest, FullDiskLosesNoBlock) {
  OutputQueue queue(&directory);
  add_blocks(queue, "abcde");
  EXPECT_FALSE(queue.is_over_limit());
  usable_disk_size = 0;
  add_blocks(queue, "f");
  EXPECT_TRUE(queue.is_over_limit());
  expect_blocks(queue, "abcdef");
  EXPECT_FALSE(queue.is_over_limit());
}

TEST_F(OutputQueueTest, DamagedBlockIsNotReturned) {
  OutputQueue queue(&directory);
  add_blocks(queue, "abcde");
  // The file has no name.
  for (const auto& descriptor : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::error_code ignored_error;
    if (std::filesystem::read_symlink(descriptor, ignored_error).parent_path() ==
        std::filesystem::canonical(root.get_path() / "spill")) {
      std::fstream(descriptor.path(), std::ios::in | std::ios::out).put('E');
    }
  }
  expect_blocks(queue, "abcd");
  EXPECT_EQ(capture_sql_state([&] { expect_blocks(queue, "e"); }), "XX001");
}

}  // namespace
}  // namespace walshift::decoding
