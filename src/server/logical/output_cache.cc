#include "server/logical/output_cache.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <deque>
#include <map>

#include "common/memory_budget.h"
#include "common/mutex.h"

namespace walshift::server {
namespace {

constexpr size_t kMaxBlockCount = 16;
constexpr size_t kMaxBlockSize = 128 << 10;
constexpr size_t kMaxBlockEntryCount = 256;

// The messages contain their send time, from which clients compute their lag.
constexpr Duration kMaxEntryAge = 100ms;

}  // namespace

// The first `entry_count` entries are immutable, and ascending by start_lsn.
struct OutputCache::Block {
  explicit Block(WallTime time) : creation_time(time) {
    reservation.force_add_bytes(sizeof(Block));
  }

  bool is_expired(WallTime now) const { return (now - creation_time) * 1us > kMaxEntryAge; }
  bool is_full() const {
    return entry_count == entries.size() || reservation.get_size() >= kMaxBlockSize;
  }
  Lsn get_last_lsn() const {
    return entry_count == 0 ? kInvalidLsn : entries[entry_count - 1].start_lsn;
  }

  const WallTime creation_time;
  std::array<Entry, kMaxBlockEntryCount> entries;
  std::atomic<size_t> entry_count = 0;
  MemoryReservation reservation;
};

struct OutputCache::SharedState {
  Mutex mutex;  // Also serializes the changes to the last block.
  std::deque<std::shared_ptr<Block>> blocks GUARDED_BY(mutex);
  Lsn last_lsn GUARDED_BY(mutex) = kInvalidLsn;
};

OutputCache::OutputCache(const std::vector<std::string>& format) {
  static Mutex mutex;
  static std::map<std::vector<std::string>, std::weak_ptr<SharedState>> states;
  const LockGuard lock(mutex);
  std::erase_if(states, [](const auto& element) { return element.second.expired(); });
  shared_ = states[format].lock();
  if (!shared_) {
    shared_ = std::make_shared<SharedState>();
    states[format] = shared_;
  }
}

bool OutputCache::seek_entry(Lsn start_lsn) {
  const size_t entry_count = block_ ? block_->entry_count.load() : 0;
  while (index_ < entry_count && block_->entries[index_].start_lsn < start_lsn) {
    ++index_;
  }
  return index_ < entry_count;
}

const OutputCache::Entry* OutputCache::find_entry(Lsn start_lsn, WallTime now) {
  while (!seek_entry(start_lsn)) {
    const LockGuard lock(shared_->mutex);
    const auto block = std::ranges::find_if(shared_->blocks, [&](const auto& candidate) {
      return candidate->get_last_lsn() >= start_lsn;
    });
    if (block == shared_->blocks.end()) {
      return nullptr;
    }
    if (block_ != *block) {
      block_ = *block;
      index_ = 0;
    }
  }
  const Entry& entry = block_->entries[index_];
  return entry.start_lsn == start_lsn && !block_->is_expired(now) ? &entry : nullptr;
}

void OutputCache::add_entry(Lsn start_lsn, const decoding::OutputDependencies& dependencies,
                            std::string_view bytes, WallTime now) {
  if (seek_entry(start_lsn) || get_reserved_work_memory() > get_work_memory_limit() / 2) {
    return;
  }
  // Allocated and freed outside the lock.
  Entry entry{start_lsn, dependencies, std::string(bytes)};
  std::shared_ptr<Block> evicted_block;

  const LockGuard lock(shared_->mutex);
  if (start_lsn <= shared_->last_lsn) {
    return;
  }
  shared_->last_lsn = start_lsn;
  auto& blocks = shared_->blocks;
  if (!blocks.empty() && (blocks.size() >= kMaxBlockCount || blocks.front()->is_expired(now))) {
    evicted_block = std::move(blocks.front());
    blocks.pop_front();
  }
  if (blocks.empty() || blocks.back()->is_full() || blocks.back()->is_expired(now)) {
    blocks.push_back(std::make_shared<Block>(now));
  }
  if (Block& block = *blocks.back(); block.reservation.try_add_bytes(bytes.size())) {
    block.entries[block.entry_count] = std::move(entry);
    ++block.entry_count;
  }
}

}  // namespace walshift::server
