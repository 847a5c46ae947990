#include "runtime/memory_pool.h"

#include <gtest/gtest.h>

#include "common/memory_budget.h"
#include "runtime/event_loop.h"
#include "tests/unit/common/test_support.h"

namespace walshift::runtime {
namespace {

constexpr size_t kMib = size_t{1} << 20;

// The pool has 16 MiB, and the work memory 32 MiB.
class MemoryPoolTest : public testing::Test {
 protected:
  MemoryPoolTest() { set_memory_budget(64 * kMib); }
  ~MemoryPoolTest() override { set_memory_budget(0); }

  MemoryPool::GrantPtr try_acquire(size_t size) {
    return pool.acquire_memory({.size = size, .deadline = TimePoint::min()});
  }

  MemoryPool pool{"a test"};
};

TEST_F(MemoryPoolTest, BorrowsHalfOfTheWorkMemoryAndKeepsRoomForSmallRequests) {
  const auto own = try_acquire(16 * kMib);
  EXPECT_EQ(get_reserved_work_memory(), 0);
  auto borrowed = try_acquire(16 * kMib);
  EXPECT_EQ(get_reserved_work_memory(), 16 * kMib);
  EXPECT_FALSE(try_acquire(2 * kMib));
  EXPECT_TRUE(try_acquire(kMib));
  borrowed.reset();
  EXPECT_EQ(get_reserved_work_memory(), 0);
}

TEST_F(MemoryPoolTest, AdmitsOneOversizedRequestAtATime) {
  std::vector<size_t> order;
  run_concurrently(4, [&](EventLoop&, size_t index) {
    const auto grant = pool.acquire_memory({40 * kMib});
    order.push_back(index);
    sleep_for(5ms);
    EXPECT_EQ(order.back(), index);
  });
  EXPECT_EQ(order.size(), 4);
}

TEST_F(MemoryPoolTest, AdmitsALockHolderBesideStalledGrants) {
  const std::vector grants = {try_acquire(16 * kMib), try_acquire(16 * kMib)};
  EXPECT_TRUE(pool.acquire_memory({.size = 16 * kMib, .holds_locks = true}));
}

TEST_F(MemoryPoolTest, EndsAWaitAtAnInterruptOrAfterAStall) {
  const auto grant = try_acquire(48 * kMib);
  Task::get_current().set_statement_deadline(make_deadline(1ms));
  EXPECT_EQ(capture_sql_state([&] { pool.acquire_memory({2 * kMib}); }), "57014");
  EXPECT_FALSE(pool.has_waiters());
  EXPECT_EQ(capture_sql_state([&] { pool.acquire_memory({49 * kMib}); }), "53200");

  MemoryPool other_pool("a test", 1, /*stall_timeout=*/1ms);
  const auto other_grant = other_pool.acquire_memory({16 * kMib});
  EXPECT_EQ(capture_sql_state([&] { other_pool.acquire_memory({2 * kMib}); }), "53200");
}

}  // namespace
}  // namespace walshift::runtime
