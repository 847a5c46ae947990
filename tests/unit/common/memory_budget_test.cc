#include "common/memory_budget.h"

#include <gtest/gtest.h>

#include "tests/unit/common/test_support.h"

namespace walshift {
namespace {

class MemoryBudgetTest : public testing::Test {
 protected:
  MemoryBudgetTest() { set_memory_budget(size_t{16} << 20); }
  ~MemoryBudgetTest() override { set_memory_budget(0); }
};

TEST_F(MemoryBudgetTest, RefusesOnlyLargeReservationsWhenExhausted) {
  MemoryReservation large;
  ASSERT_TRUE(large.try_add_bytes(get_work_memory_limit()));
  MemoryReservation small;
  EXPECT_TRUE(small.try_add_bytes(MemoryReservation::kGranularity - 1));
  EXPECT_FALSE(small.try_add_bytes(1));
  EXPECT_EQ(capture_sql_state([&] { small.add_bytes(1, "a test"); }), "53200");
  EXPECT_EQ(small.get_size(), MemoryReservation::kGranularity - 1);
  large.release_bytes(1);
  EXPECT_TRUE(small.try_add_bytes(1));
}

TEST_F(MemoryBudgetTest, ReleasesForcedAndMovedReservations) {
  {
    MemoryReservation first;
    first.force_add_bytes(get_memory_budget());
    MemoryReservation second;
    second.force_add_bytes(get_memory_budget());
    second = std::move(first);
    EXPECT_EQ(get_reserved_work_memory(), get_memory_budget());
  }
  EXPECT_EQ(get_reserved_work_memory(), 0);
}

}  // namespace
}  // namespace walshift
