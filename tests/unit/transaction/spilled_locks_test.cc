#include "transaction/lock/spilled_locks.h"

#include <gtest/gtest.h>

#include "tests/unit/common/test_support.h"

namespace walshift::transaction {
namespace {

TEST(SpilledLocksTest, LockLooksUpOnlyTheSpillThatHasItsKey) {
  constexpr int kSpillCount = 150;
  const TemporaryDirectory temporary_directory;
  SpillDirectory directory({.directory = temporary_directory.get_path() / "spill"});
  LockTable lock_table;
  LockOwner owner;
  SpilledLocks locks(lock_table);
  std::vector<std::unique_ptr<SpilledLocks::Registration>> registrations(kSpillCount);
  // The second round reuses the filters of the first.
  for (int number = 0; number < 2 * kSpillCount; ++number) {
    auto& registration = registrations[number % kSpillCount];
    const auto spill = std::make_shared<Spill>(directory);
    registration = std::make_unique<SpilledLocks::Registration>(locks, spill, owner);
    registration->add_key(std::to_string(number));
    registration = std::make_unique<SpilledLocks::Registration>(locks, spill, owner);
  }
  for (int number = 0; number < 2 * kSpillCount; ++number) {
    EXPECT_EQ(locks.list_candidates(std::to_string(number), nullptr).size(), number / kSpillCount);
  }
  registrations.clear();
  EXPECT_TRUE(locks.is_empty());
}

}  // namespace
}  // namespace walshift::transaction
