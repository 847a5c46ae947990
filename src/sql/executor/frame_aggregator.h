#pragma once

#include <functional>

#include "sql/executor/buffers.h"
#include "sql/functions/function.h"

namespace walshift::sql {

// Aggregates a window frame whose bounds only move forward. Not thread-safe.
//
// An accumulator cannot remove rows. So the frame is split at a pivot: one accumulator grows from
// the pivot to the frame's end, and one for each earlier row covers the suffix up to the pivot. A
// result merges two of them. Each row is added at most three times, whatever the frame's size.
class FrameAggregator {
 public:
  // Returns the size of the values that `accumulator` retains.
  using AddRow = std::function<size_t(Accumulator& accumulator, int64_t row_index)>;

  // Without `may_merge`, or without a MergeableAccumulator, the aggregation restarts whenever the
  // frame's start moves. `tail_memory`, if set, is charged for the accumulator that grows.
  FrameAggregator(const Function& function, bool may_merge, AddRow add_row,
                  OperatorMemory* tail_memory = nullptr)
      : function_(function),
        may_merge_(may_merge),
        add_row_(std::move(add_row)),
        tail_memory_(tail_memory) {}

  // Returns the result for the rows from `begin` up to, and excluding, `end`.
  types::Value aggregate_rows(int64_t begin, int64_t end);

 private:
  struct Suffix {
    int64_t begin;
    std::unique_ptr<Accumulator> accumulator;
  };

  const Accumulator& compute_suffix(int64_t begin);

  const Function& function_;
  const bool may_merge_;
  const AddRow add_row_;
  OperatorMemory* const tail_memory_;
  int64_t begin_ = -1;
  int64_t pivot_ = -1;
  int64_t end_ = -1;
  std::vector<Suffix> suffixes_;       // From the shortest to the longest.
  std::unique_ptr<Accumulator> tail_;  // From pivot_ to end_.
  types::Value result_;
};

}  // namespace walshift::sql
