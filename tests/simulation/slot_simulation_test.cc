#include <gtest/gtest.h>

#include <cstdlib>
#include <future>
#include <thread>

#include "tests/simulation/slot_simulator.h"

namespace walshift::simulation {
namespace {

uint64_t get_environment_number(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : default_value;
}

Coverage run_seeds(uint64_t first_seed, uint64_t end_seed, uint64_t stride) {
  Coverage coverage;
  for (uint64_t seed = first_seed; seed < end_seed && !testing::Test::HasFailure();
       seed += stride) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    EXPECT_NO_THROW(SlotSimulator(seed, coverage).run_simulation());
  }
  return coverage;
}

TEST(SlotSimulation, InvariantsHoldAndEveryRaceIsReached) {
  constexpr uint64_t kDefaultSeedCount = 1000;
  constexpr size_t kRaceCount = 29;
  const uint64_t first_seed = get_environment_number("WALSHIFT_FIRST_SEED", 0);
  const uint64_t seed_count = get_environment_number("WALSHIFT_SEED_COUNT", kDefaultSeedCount);
  const uint64_t thread_count =
      seed_count > kDefaultSeedCount ? std::thread::hardware_concurrency() : 1;
  std::vector<std::future<Coverage>> results;
  for (uint64_t index = 0; index < thread_count; ++index) {
    results.push_back(std::async(std::launch::async, run_seeds, first_seed + index,
                                 first_seed + seed_count, thread_count));
  }
  Coverage coverage;
  for (auto& result : results) {
    for (const auto& [race, count] : result.get()) {
      coverage[race] += count;
    }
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
