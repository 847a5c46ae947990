#include "sql/executor/frame_aggregator.h"

namespace walshift::sql {
namespace {

// A restart is cheaper for a smaller frame.
constexpr int64_t kMinMergedFrameSize = 8;
// Of the suffixes that are not needed soon, only one in this many is kept, to bound the memory.
constexpr int64_t kSuffixInterval = 1024;

void merge_accumulator(Accumulator& target, const Accumulator& later_rows) {
  static_cast<MergeableAccumulator&>(target).merge_state(later_rows);
}

}  // namespace

const Accumulator& FrameAggregator::compute_suffix(int64_t begin) {
  while (!suffixes_.empty() && suffixes_.back().begin < begin) {
    suffixes_.pop_back();
  }
  for (int64_t end = suffixes_.empty() ? pivot_ : suffixes_.back().begin; end > begin;
       end = suffixes_.back().begin) {
    Suffix suffix{end - (end - begin > kSuffixInterval ? kSuffixInterval : 1),
                  function_.make_accumulator()};
    for (int64_t index = suffix.begin; index < end; ++index) {
      add_row_(*suffix.accumulator, index);
    }
    if (!suffixes_.empty()) {
      merge_accumulator(*suffix.accumulator, *suffixes_.back().accumulator);
    }
    suffixes_.push_back(std::move(suffix));
  }
  return *suffixes_.back().accumulator;
}

types::Value FrameAggregator::aggregate_rows(int64_t begin, int64_t end) {
  if (begin == begin_ && end == end_) {
    return result_;
  }
  begin_ = begin;
  if (begin > pivot_) {
    suffixes_.clear();
    tail_ = function_.make_accumulator();
    if (tail_memory_ != nullptr) {
      tail_memory_->release_all();
    }
    const bool uses_suffixes = may_merge_ && end - begin >= kMinMergedFrameSize && begin > 0 &&
                               dynamic_cast<MergeableAccumulator*>(tail_.get()) != nullptr;
    pivot_ = end_ = uses_suffixes ? end : begin;
  }
  for (; end_ < end; ++end_) {
    const size_t retained_size = add_row_(*tail_, end_);
    if (tail_memory_ != nullptr) {
      tail_memory_->add_bytes(retained_size + tail_->take_size_increase(), "a window aggregate");
    }
  }
  if (begin == pivot_) {
    return result_ = tail_->get_result();
  }
  const std::unique_ptr<Accumulator> frame = function_.make_accumulator();
  merge_accumulator(*frame, compute_suffix(begin));
  merge_accumulator(*frame, *tail_);
  return result_ = frame->get_result();
}

}  // namespace walshift::sql
