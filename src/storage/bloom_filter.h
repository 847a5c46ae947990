#pragma once

#include <array>
#include <atomic>
#include <cstdlib>
#include <memory>
#include <span>

#include "common/mutex.h"

namespace walshift::storage {

// A set of hashes that needs no size in advance: when a segment is full, it adds one that is four
// times as large. Each full segment has about 0.15% false positives. Thread-safe.
class BloomFilter {
 public:
  explicit BloomFilter(size_t initial_size_bytes) : initial_size_(initial_size_bytes) {}

  // Returns true if it has added a segment.
  bool add_hashes(std::span<const uint64_t> hashes);

  // Both are lock-free.
  bool may_contain(uint64_t hash) const;
  size_t get_memory_size() const { return memory_size_.load(std::memory_order_relaxed); }

 private:
  // A hash sets two bits in each word of one block.
  using Block = std::array<std::atomic<uint64_t>, 4>;

  struct Segment {
    Block& get_block(uint64_t hash) const { return blocks[((hash >> 32) * block_count) >> 32]; }

    std::unique_ptr<Block[], decltype(&std::free)> blocks{nullptr, std::free};
    size_t block_count = 0;
  };

  void add_segment() REQUIRES(write_mutex_);

  const size_t initial_size_;
  std::atomic<size_t> segment_count_ = 0;
  std::array<Segment, 16> segments_;
  std::atomic<size_t> memory_size_ = 0;

  Mutex write_mutex_;
  size_t free_hash_count_ GUARDED_BY(write_mutex_) = 0;  // Of the last segment.
};

}  // namespace walshift::storage
