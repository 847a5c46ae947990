#include "wal/lsn_jumps.h"

#include <gtest/gtest.h>

#include "tests/unit/common/test_support.h"

namespace walshift::wal {
namespace {

constexpr WallTime kYear2027 = int64_t{27} * 365 * 86'400 * 1'000'000;

TEST(LsnJumpsTest, MapsEachKeptPositionAndRefusesEachLostOne) {
  LsnJumps jumps;
  jumps.add_jump(10, 100);
  jumps.add_jump(20, 1000);
  Lsn position = 0;
  for (Lsn client_lsn = 0; client_lsn < 1100; ++client_lsn) {
    if (client_lsn == jumps.get_client_lsn(position)) {
      EXPECT_EQ(jumps.get_wal_position(client_lsn), position++);
    } else {
      EXPECT_EQ(capture_sql_state([&] { jumps.get_wal_position(client_lsn); }), "55000");
    }
  }
  EXPECT_EQ(position, 100);
  EXPECT_EQ(jumps.get_client_lsn(10), 10);
  EXPECT_EQ(jumps.get_client_lsn(11), 111);
  jumps.truncate(20);
  EXPECT_EQ(jumps.get_client_lsn(21), 121);
}

TEST(LsnJumpsTest, PassesAnEarlierRestoreOfTheSameBackup) {
  const uint64_t first_offset = LsnJumps().choose_offset(500, kYear2027);
  EXPECT_GT(first_offset, uint64_t{1} << 50);
  EXPECT_GT(LsnJumps().choose_offset(500, kYear2027 + 1'000'000), first_offset + 4'000'000'000);
}

TEST(LsnJumpsTest, MovesForwardWhateverTheClockSays) {
  LsnJumps jumps;
  jumps.add_jump(10, jumps.choose_offset(10, kYear2027));
  for (const WallTime now : {WallTime{0}, kYear2027 - 1, kYear2027 * 10}) {
    const uint64_t offset = jumps.choose_offset(20, now);
    EXPECT_GT(offset, jumps.get_offset_at(20) + (uint64_t{1} << 40));
    EXPECT_LT(offset, uint64_t{1} << 62);
  }
}

}  // namespace
}  // namespace walshift::wal
