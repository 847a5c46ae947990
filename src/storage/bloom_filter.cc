#include "storage/bloom_filter.h"

#include <algorithm>

#include "common/check.h"
#include "storage/prefetch.h"

namespace walshift::storage {
namespace {

constexpr size_t kBytesPerHash = 2;
constexpr size_t kGrowthFactor = 4;

uint64_t make_word_mask(uint64_t hash, size_t word_index) {
  // The hashes of one block share their high bits, so the multiplication mixes in the low ones.
  const uint64_t bits = (hash * 0x9E3779B97F4A7C15) >> (16 + 12 * word_index);
  return uint64_t{1} << (bits & 63) | uint64_t{1} << (bits >> 6 & 63);
}

}  // namespace

void BloomFilter::add_segment() {
  const size_t index = segment_count_;
  Segment& segment = segments_.at(index);
  segment.block_count = index == 0 ? std::max<size_t>(initial_size_ / sizeof(Block), 1)
                                   : segments_[index - 1].block_count * kGrowthFactor;
  // Unlike `new`, calloc does not touch the pages of a large segment.
  segment.blocks.reset(static_cast<Block*>(std::calloc(segment.block_count, sizeof(Block))));
  WALSHIFT_CHECK(segment.blocks != nullptr);
  free_hash_count_ = segment.block_count * sizeof(Block) / kBytesPerHash;
  memory_size_ += segment.block_count * sizeof(Block);
  ++segment_count_;
}

bool BloomFilter::add_hashes(std::span<const uint64_t> hashes) {
  const LockGuard guard(write_mutex_);
  const size_t initial_segment_count = segment_count_;
  while (!hashes.empty()) {
    if (free_hash_count_ == 0) {
      add_segment();
    }
    const Segment& segment = segments_[segment_count_ - 1];
    const size_t count = std::min({hashes.size(), free_hash_count_, kPrefetchGroupSize});
    for (const uint64_t hash : hashes.first(count)) {
      __builtin_prefetch(&segment.get_block(hash));
    }
    for (const uint64_t hash : hashes.first(count)) {
      for (size_t index = 0; std::atomic<uint64_t> & word : segment.get_block(hash)) {
        word.store(word.load(std::memory_order_relaxed) | make_word_mask(hash, index++),
                   std::memory_order_relaxed);
      }
    }
    free_hash_count_ -= count;
    hashes = hashes.subspan(count);
  }
  return segment_count_ != initial_segment_count;
}

bool BloomFilter::may_contain(uint64_t hash) const {
  const auto segments = std::span(segments_).first(segment_count_);
  for (const Segment& segment : segments) {
    __builtin_prefetch(&segment.get_block(hash));
  }
  return std::ranges::any_of(segments, [&](const Segment& segment) {
    uint64_t missing_bits = 0;
    for (size_t index = 0; const std::atomic<uint64_t>& word : segment.get_block(hash)) {
      missing_bits |= make_word_mask(hash, index++) & ~word.load(std::memory_order_relaxed);
    }
    return missing_bits == 0;
  });
}

}  // namespace walshift::storage
