#include "wal/tail_cache.h"

#include <algorithm>

namespace walshift::wal {

constexpr size_t kBlockSize = size_t{256} << 10;

char* TailCache::extend(size_t size) {
  if (blocks_.empty() || blocks_.back().capacity - blocks_.back().size < size) {
    const size_t capacity = std::max(size, kBlockSize);
    blocks_.push_back({end_lsn_, 0, capacity, std::make_shared_for_overwrite<char[]>(capacity)});
  }
  Block& block = blocks_.back();
  char* const output = block.bytes.get() + block.size;
  block.size += size;
  end_lsn_ += size;
  return output;
}

void TailCache::add_block(std::shared_ptr<char[]> bytes, size_t size) {
  blocks_.push_back({end_lsn_, size, size, std::move(bytes)});
  end_lsn_ += size;
}

std::optional<Batch> TailCache::find_block(Lsn lsn) const {
  const auto next = std::ranges::upper_bound(blocks_, lsn, {}, &Block::start_lsn);
  if (next == blocks_.begin()) {
    return std::nullopt;
  }
  const Block& block = *std::prev(next);
  return Batch{block.start_lsn, {block.bytes.get(), block.size}, block.bytes};
}

std::optional<Batch> TailCache::find_batch(Lsn start_lsn, Lsn limit_lsn) const {
  std::optional<Batch> batch = find_block(start_lsn);
  if (batch) {
    batch->bytes = batch->bytes.substr(start_lsn - batch->start_lsn, limit_lsn - start_lsn);
    batch->start_lsn = start_lsn;
  }
  return batch;
}

void TailCache::truncate(Lsn end_lsn) {
  while (!blocks_.empty() && blocks_.back().start_lsn >= end_lsn) {
    blocks_.pop_back();
  }
  if (!blocks_.empty()) {
    // A reader may still hold the removed bytes, so their space is not reused.
    Block& block = blocks_.back();
    block.capacity = block.size = end_lsn - block.start_lsn;
  }
  end_lsn_ = end_lsn;
}

std::vector<std::shared_ptr<char[]>> TailCache::evict(Lsn flush_lsn) {
  std::vector<std::shared_ptr<char[]>> evicted_blocks;
  while (!blocks_.empty() && end_lsn_ - blocks_.front().start_lsn > capacity_ &&
         blocks_.front().start_lsn + blocks_.front().size <= flush_lsn) {
    evicted_blocks.push_back(std::move(blocks_.front().bytes));
    blocks_.pop_front();
  }
  return evicted_blocks;
}

}  // namespace walshift::wal
