#include "transaction/key_update_log.h"

#include <gmock/gmock.h>

#include <thread>

#include "tests/unit/common/test_support.h"
#include "transaction/spill_directory.h"

namespace walshift::transaction {
namespace {

// The commit at each LSN moves every row to the next of its three keys.
class KeyUpdateLogTest : public testing::Test {
 protected:
  static constexpr size_t kKeySize = 1000;
  static constexpr size_t kRowCount = 4;
  static constexpr Lsn kCommitCount = KeyUpdateLog::kMaxMemorySize / kKeySize / kRowCount;

  static std::string make_key(size_t row, Lsn lsn) {
    return fmt::format("{}{:{}}", row, lsn % 3, kKeySize);
  }

  // Adds about twice kMaxMemorySize, with a thread for each row.
  void add_commits(Lsn first_lsn) {
    std::vector<std::jthread> writers;
    for (size_t row = 0; row < kRowCount; ++row) {
      writers.emplace_back([=, this] {
        for (Lsn lsn = first_lsn; lsn < first_lsn + kCommitCount; ++lsn) {
          log.add_update({make_key(row, lsn - 1), make_key(row, lsn)}, lsn);
        }
      });
    }
  }

  void expect_updates(Lsn snapshot_lsn, Lsn last_lsn) const {
    for (Lsn lsn = snapshot_lsn; lsn < last_lsn; ++lsn) {
      ASSERT_TRUE(log.find_next_location({make_key(1, lsn), lsn}) ==
                  (RowLocation{make_key(1, lsn + 1), lsn + 1}))
          << lsn;
    }
    EXPECT_FALSE(log.find_next_location({make_key(1, last_lsn), last_lsn}));
  }

  TemporaryDirectory directory;
  uint64_t usable_disk_size = UINT64_MAX;
  SpillDirectory spill_directory{{.directory = directory.get_path() / "spill",
                                  .get_usable_disk_size = [this] { return usable_disk_size; }}};
  KeyUpdateLog log{spill_directory};
};

TEST_F(KeyUpdateLogTest, FollowsRowsThroughDiskAndMemory) {
  log.add_update({"in the first run", "new key"}, 1);
  add_commits(1);
  EXPECT_LE(log.get_memory_size(), KeyUpdateLog::kMaxMemorySize);
  expect_updates(0, kCommitCount);
  log.discard_updates(10);
  add_commits(kCommitCount + 1);
  expect_updates(10, 2 * kCommitCount);
  EXPECT_TRUE(log.find_next_location({"in the first run", 0}));
  log.discard_updates(kCommitCount);
  EXPECT_FALSE(log.find_next_location({"in the first run", 0}));
  log.discard_updates(2 * kCommitCount);
  EXPECT_FALSE(log.find_next_location({make_key(1, 0), 0}));
  EXPECT_EQ(log.get_memory_size(), 0);
}

TEST_F(KeyUpdateLogTest, LosesNoUpdateOnAFullDisk) {
  usable_disk_size = 0;
  add_commits(1);
  expect_updates(0, kCommitCount);
}

}  // namespace
}  // namespace walshift::transaction
