#include "runtime/lsn_history.h"

#include <gtest/gtest.h>

namespace walshift::runtime {
namespace {

TEST(LsnHistory, FindsTheFirstAdvanceThatReachedAnLsn) {
  const auto history = std::make_unique<LsnHistory>();
  EXPECT_EQ(history->find_time(1), kNoDeadline);
  for (uint64_t count = 1; count <= 2 * LsnHistory::kCapacity + 5; ++count) {
    history->add_entry(10 * count, TimePoint(count * 1s));
    const uint64_t oldest = count - std::min(count, LsnHistory::kCapacity) + 1;
    for (const uint64_t number : {uint64_t{1}, count / 3 + 1, count * 7 / 8 + 1, count}) {
      const TimePoint expected(std::max(number, oldest) * 1s);
      ASSERT_EQ(history->find_time(10 * number), expected) << count;
      ASSERT_EQ(history->find_time(10 * number - 9), expected) << count;
    }
    ASSERT_EQ(history->find_time(10 * count + 1), kNoDeadline);
  }
}

}  // namespace
}  // namespace walshift::runtime
