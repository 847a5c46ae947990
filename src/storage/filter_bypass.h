#pragma once

#include <atomic>
#include <cstdint>

namespace walshift::storage {

// Finds that the filter of a table file excludes none of the keys that are looked up, as in the
// last level of a table whose reads find their rows. Its partitions then need no reads and no
// memory (journal/uncached-reads.md). Thread-safe; a lost update only delays a decision.
class FilterBypass {
 public:
  // Call it for each partition that the block cache lacks. Some are still read, as a sample.
  bool should_skip_read() {
    return match_count_.load(std::memory_order_relaxed) >= kMinMatchCount &&
           increment_count(skip_count_) % kSampleInterval != 0;
  }

  // For the lookup that has caused the read of a partition.
  void record_result(bool is_match) {
    if (!is_match) {
      match_count_.store(0, std::memory_order_relaxed);
    } else if (match_count_.load(std::memory_order_relaxed) < kMinMatchCount) {
      increment_count(match_count_);
    }
  }

 private:
  // An absent key then costs a disk read, about ten times as much as a partition.
  static constexpr uint32_t kMinMatchCount = 48;
  static constexpr uint32_t kSampleInterval = 16;

  static uint32_t increment_count(std::atomic<uint32_t>& count) {
    const uint32_t result = count.load(std::memory_order_relaxed) + 1;
    count.store(result, std::memory_order_relaxed);
    return result;
  }

  std::atomic<uint32_t> match_count_ = 0;  // Consecutive ones.
  std::atomic<uint32_t> skip_count_ = 0;
};

}  // namespace walshift::storage
