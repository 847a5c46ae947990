#include <gtest/gtest.h>

#include <cstdlib>

#include "tests/simulation/slot_simulator.h"

namespace walshift::simulation {
namespace {

uint64_t get_environment_number(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : default_value;
}

TEST(SlotSimulation, InvariantsHoldAndEveryRaceIsReached) {
  constexpr uint64_t kDefaultSeedCount = 2000;
  constexpr size_t kRaceCount = 14;
  const uint64_t first_seed = get_environment_number("WALSHIFT_FIRST_SEED", 0);
  const uint64_t seed_count = get_environment_number("WALSHIFT_SEED_COUNT", kDefaultSeedCount);
  Coverage coverage;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    ASSERT_NO_THROW(SlotSimulator(seed, coverage).run_simulation()) << "seed " << seed;
  }
  std::erase_if(coverage, [](const auto& entry) { return entry.second == 0; });
  for (const auto& [race, count] : coverage) {
    fmt::print("{:>10}  {}\n", count, race);
  }
  if (seed_count >= kDefaultSeedCount) {
    EXPECT_EQ(coverage.size(), kRaceCount);
  }
}

}  // namespace
}  // namespace walshift::simulation
