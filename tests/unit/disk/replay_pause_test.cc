#include <gtest/gtest.h>

#include "disk/policy.h"

namespace walshift::disk {
namespace {

constexpr uint64_t kMiB = uint64_t{1} << 20;

class ReplayPauseTest : public testing::Test {
 protected:
  bool should_pause() { return policy_.update_decision(space_, usage_, {}).should_pause_replay; }
  void start_compaction() { policy_.record_write(compaction_id_, kMiB); }

  Policy policy_;
  Space space_{500 * kMiB, 1000 * kMiB};
  Usage usage_{.next_compaction_size = 200 * kMiB, .routine_compaction_size = 40 * kMiB};
  const Policy::ReservationId compaction_id_ = policy_.add_reservation(Use::kCompaction, 50 * kMiB);
};

TEST_F(ReplayPauseTest, LastsOnlyWhileACompactionWrites) {
  EXPECT_FALSE(should_pause());
  start_compaction();
  EXPECT_TRUE(should_pause());
  policy_.remove_reservation(compaction_id_, {});
  EXPECT_FALSE(policy_.update_decision(space_, usage_, TimePoint(1min)).should_pause_replay);
}

TEST_F(ReplayPauseTest, SparesThePrimary) {
  start_compaction();
  usage_.is_primary = true;
  EXPECT_FALSE(should_pause());
}

TEST_F(ReplayPauseTest, SparesALargeDisk) {
  start_compaction();
  space_ = {5000 * kMiB, 10000 * kMiB};
  EXPECT_FALSE(should_pause());
}

TEST_F(ReplayPauseTest, SparesRoutineCompactionsOnAFullDisk) {
  start_compaction();
  space_.available_size = 100 * kMiB;
  usage_.next_compaction_size = 60 * kMiB;
  EXPECT_FALSE(should_pause());
}

}  // namespace
}  // namespace walshift::disk
