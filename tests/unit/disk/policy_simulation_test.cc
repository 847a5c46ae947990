#include <gtest/gtest.h>

#include "tests/unit/disk/simulated_node.h"

namespace walshift::disk {
namespace {

constexpr uint64_t kSeedCount = 1000;

TEST(PolicySimulationTest, LoadThatFitsCompletesWithoutLoss) {
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    EXPECT_EQ(SimulatedNode(seed, Fault::kNone).run_load(), std::nullopt) << "seed " << seed;
  }
}

// The credit for WAL once promised the space that a large transaction had just reserved.
TEST(PolicySimulationTest, ReservationShortensTheCredit) {
  EXPECT_EQ(SimulatedNode(4462, Fault::kNone).run_load(), std::nullopt);
}

class PlantedFaultTest : public testing::TestWithParam<Fault> {};

TEST_P(PlantedFaultTest, CausesAViolation) {
  uint64_t seed = 0;
  while (seed < kSeedCount && !SimulatedNode(seed, GetParam()).run_load()) {
    ++seed;
  }
  EXPECT_LT(seed, kSeedCount);
}

INSTANTIATE_TEST_SUITE_P(Faults, PlantedFaultTest,
                         testing::Values(Fault::kIgnoredCredit, Fault::kUnreservedWal,
                                         Fault::kUnreservedCompaction,
                                         Fault::kUnreservedTransaction, Fault::kUnreportedFollower,
                                         Fault::kIgnoredCheckpointRequest, Fault::kUnyieldingSlot));

}  // namespace
}  // namespace walshift::disk
