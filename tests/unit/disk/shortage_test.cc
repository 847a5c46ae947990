#include <gtest/gtest.h>

#include "disk/policy.h"

namespace walshift::disk {
namespace {

constexpr uint64_t kMiB = uint64_t{1} << 20;

class ShortageTest : public testing::Test {
 protected:
  const Decision& measure_disk(uint64_t available_mib, Duration time) {
    return policy_.update_decision({available_mib * kMiB, 1000 * kMiB}, usage_, TimePoint(time));
  }

  Policy policy_;  // The reserve is 100 MiB.
  Usage usage_{.oldest_lsn = 16 * kMiB,
               .oldest_segment_end_lsn = 32 * kMiB,
               .redo_lsn = 200 * kMiB,
               .applied_lsn = 200 * kMiB,
               .replayable_lsn = 200 * kMiB,
               .flush_lsn = 200 * kMiB};
};

TEST_F(ShortageTest, BackupLosesItsWalAfter1500Milliseconds) {
  EXPECT_EQ(measure_disk(90, 10s).min_seed_lsn, kInvalidLsn);
  EXPECT_EQ(measure_disk(90, 11499ms).min_seed_lsn, kInvalidLsn);
  EXPECT_EQ(measure_disk(90, 11500ms).min_seed_lsn, 32 * kMiB);
}

TEST_F(ShortageTest, BriefShortagesDoNotAddUp) {
  measure_disk(90, 10s);
  EXPECT_EQ(measure_disk(110, 12s).min_seed_lsn, kInvalidLsn);
  EXPECT_EQ(measure_disk(90, 14s).min_seed_lsn, kInvalidLsn);
}

TEST_F(ShortageTest, SlotsYieldAtTheFirstMeasurementAfterAnExceededQuota) {
  usage_.has_failed_write = true;
  EXPECT_EQ(measure_disk(500, 10s).min_retained_lsn, kInvalidLsn);
  usage_.has_exceeded_quota = true;
  EXPECT_GE(measure_disk(500, 10s).min_retained_lsn, 32 * kMiB);
}

TEST_F(ShortageTest, SlotsDoNotYieldToTheSpaceThatASeedMayUse) {
  usage_.is_reseeding = true;
  EXPECT_EQ(measure_disk(25, 10s).min_retained_lsn, kInvalidLsn);
  EXPECT_GE(measure_disk(24, 10s).min_retained_lsn, 32 * kMiB);
}

TEST_F(ShortageTest, CompactionLeavesASeedItsSpace) {
  const Policy::ReservationId seed_id = policy_.add_reservation(Use::kSeed, 400 * kMiB);
  const Policy::ReservationId compaction_id = policy_.add_reservation(Use::kCompaction, 200 * kMiB);
  measure_disk(500, 10s);
  EXPECT_FALSE(policy_.try_start_compaction(compaction_id));
  policy_.remove_reservation(seed_id, {});
  EXPECT_TRUE(policy_.try_start_compaction(compaction_id));
}

}  // namespace
}  // namespace walshift::disk
