#include "sql/executor/frame_aggregator.h"

#include <gtest/gtest.h>

namespace walshift::sql {
namespace {

struct IndexSum : MergeableAccumulator {
  void add_row(const FunctionCall&) override {}
  void merge_state(const Accumulator& other) override { sum += other.get_result().get_integer(); }
  types::Value get_result() const override { return types::Value::from_integer(sum); }

  int64_t sum = 0;
};

TEST(FrameAggregatorTest, AddsEachRowAtMostThreeTimes) {
  constexpr int64_t kRowCount = 10000;
  const Function function{.make_accumulator = [] { return std::make_unique<IndexSum>(); }};
  for (const int64_t frame_size : {10, 1000, 3000, 10000}) {
    int64_t added_count = 0;
    FrameAggregator aggregator(function, true, [&](Accumulator& accumulator, int64_t index) {
      static_cast<IndexSum&>(accumulator).sum += index;
      ++added_count;
      return size_t{0};
    });
    for (int64_t begin = 0; begin < kRowCount; ++begin) {
      const int64_t end = std::min(begin + frame_size, kRowCount);
      ASSERT_EQ(aggregator.aggregate_rows(begin, end).get_integer(),
                (begin + end - 1) * (end - begin) / 2);
    }
    EXPECT_LE(added_count, 3 * kRowCount) << frame_size;
  }
}

}  // namespace
}  // namespace walshift::sql
