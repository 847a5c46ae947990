#include "server/logical/batch_cache.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "common/memory_budget.h"
#include "common/mutex.h"
#include "runtime/wait.h"
#include "wal/wal.h"

namespace walshift::server {
namespace {

using BatchPtr = std::shared_ptr<const decoding::SharedBatch>;

constexpr size_t kBatchSize = 64 << 10;
constexpr size_t kMaxRecordSize = 128 << 10;  // Above that of a large transaction's usual chunk.
constexpr Lsn kPrivateReadSize = 256 << 10;

constexpr size_t kMemoryBudgetDivisor = 32;
// A batch with its rows, messages and output has about this many times the size of its WAL.
constexpr size_t kExpansionFactor = 12;

}  // namespace

struct BatchCache::SharedState {
  // Returns the lowest position of a stream for which the WAL at `lsn` is kept.
  Lsn get_window_start(Lsn lsn) const {
    return lsn - std::min<Lsn>(lsn, memory->max_size / kExpansionFactor);
  }

  // Returns the batch with `lsn`, or null. Then `next_start_lsn` is lowered to the next batch.
  BatchPtr find_batch(Lsn lsn, Lsn& next_start_lsn) const REQUIRES(mutex) {
    const auto entry = batches.upper_bound(lsn);
    if (entry == batches.end()) {
      return nullptr;
    }
    next_start_lsn = std::min(next_start_lsn, entry->second->get_start_lsn());
    return entry->second->get_start_lsn() <= lsn ? entry->second : nullptr;
  }

  // Returns the evicted batches, so that they are freed without the mutex. If memory is short, the
  // oldest go first: live streams are the most likely to share.
  std::vector<BatchPtr> evict_batches() REQUIRES(mutex) {
    std::vector<BatchPtr> evicted;
    const size_t target_size = memory->max_size / 4 * 3;
    size_t size = memory->size;
    // A pass takes time for each batch, so that count must have grown by a fraction.
    if (batches.size() <= retained_count + retained_count / 4 && size <= target_size) {
      return evicted;
    }
    std::vector<Lsn> lsns;
    lsns.reserve(positions.size());
    for (const std::atomic<Lsn>* position : positions) {
      lsns.push_back(*position);
    }
    std::ranges::sort(lsns);
    const auto evict_if = [&](const auto& is_evicted) REQUIRES(mutex) {
      std::erase_if(batches, [&](const auto& entry) {
        if (!is_evicted(*entry.second)) {
          return false;
        }
        size -= std::min(size, entry.second->get_memory_size());
        evicted.push_back(entry.second);
        return true;
      });
    };
    evict_if([&](const decoding::SharedBatch& batch) {
      const auto lsn = std::ranges::lower_bound(lsns, get_window_start(batch.get_start_lsn()));
      return lsn == lsns.end() || *lsn >= batch.get_end_lsn();
    });
    if (size > target_size) {
      evict_if([&](const decoding::SharedBatch&) { return size > target_size / 8 * 7; });
    }
    retained_count = batches.size();
    reservation.release_all();
    reservation.force_add_bytes(size);
    return evicted;
  }

  const std::shared_ptr<decoding::SharedBatchMemory> memory{
      new decoding::SharedBatchMemory{get_memory_budget() / kMemoryBudgetDivisor}};
  Mutex mutex;
  std::map<Lsn, BatchPtr> batches GUARDED_BY(mutex);  // By end LSN.
  size_t retained_count GUARDED_BY(mutex) = 0;        // After the last eviction.
  std::set<Lsn> loading_lsns GUARDED_BY(mutex);  // The starts of the batches that are being read.
  runtime::WaitQueue load_ended GUARDED_BY(mutex);
  MemoryReservation reservation GUARDED_BY(mutex);
  std::vector<const std::atomic<Lsn>*> positions GUARDED_BY(mutex);  // Of all handles.
  TimePoint round_time GUARDED_BY(mutex);
  Lsn round_limit_lsn GUARDED_BY(mutex) = kInvalidLsn;
};

BatchCache::BatchCache(const wal::Wal& wal, const catalog::History& history)
    : wal_(wal), history_(history) {
  static Mutex mutex;
  static std::weak_ptr<SharedState> state;
  {
    const LockGuard lock(mutex);
    shared_ = state.lock();
    if (!shared_) {
      state = shared_ = std::make_shared<SharedState>();
    }
  }
  const LockGuard lock(shared_->mutex);
  shared_->positions.push_back(&next_lsn_);
}

BatchCache::~BatchCache() {
  std::map<Lsn, BatchPtr> evicted;
  const LockGuard lock(shared_->mutex);
  std::erase(shared_->positions, &next_lsn_);
  if (shared_->positions.size() == 1) {
    evicted.swap(shared_->batches);
    shared_->retained_count = 0;
    shared_->reservation.release_all();
  }
}

Lsn BatchCache::get_round_limit(TimePoint round_time, Lsn applied_lsn) {
  const LockGuard lock(shared_->mutex);
  if (round_time > shared_->round_time || shared_->positions.size() == 1) {
    shared_->round_time = round_time;
    shared_->round_limit_lsn = std::max(shared_->round_limit_lsn, applied_lsn);
  }
  return shared_->round_limit_lsn;
}

BatchPtr BatchCache::load_batch(Lsn lsn, Lsn limit_lsn) {
  UniqueLock lock(shared_->mutex);
  // The streams of a node wake together, and would each read and parse the same records.
  shared_->load_ended.wait_until(
      lock, [&]() REQUIRES(shared_->mutex) { return !shared_->loading_lsns.contains(lsn); });
  if (BatchPtr batch = shared_->find_batch(lsn, limit_lsn)) {
    next_lsn_ = batch->get_end_lsn();
    return batch;
  }
  next_lsn_ = kMaxLsn;
  const Lsn window_start_lsn = shared_->get_window_start(lsn);
  const bool has_follower = std::ranges::any_of(shared_->positions, [&](const auto* position) {
    return window_start_lsn <= *position && *position <= lsn;
  });
  if (!has_follower || get_reserved_work_memory() > get_work_memory_limit() / 2) {
    next_lsn_ = private_end_lsn_ = std::min(limit_lsn, lsn + kPrivateReadSize);
    return nullptr;
  }
  next_lsn_ = lsn;
  shared_->loading_lsns.insert(lsn);
  lock.unlock();
  std::vector<BatchPtr> evicted;
  const absl::Cleanup end_load = [&] {
    const LockGuard guard(shared_->mutex);
    shared_->loading_lsns.erase(lsn);
    shared_->load_ended.notify_all();
  };

  const wal::Batch records = wal_.read_batch(lsn, limit_lsn, kBatchSize, kMaxRecordSize);
  if (records.bytes.empty() || records.bytes.size() > kMaxRecordSize) {
    return nullptr;
  }
  const auto added =
      std::make_shared<const decoding::SharedBatch>(records, history_, shared_->memory);
  const LockGuard guard(shared_->mutex);
  // A stream that started at another LSN can have added some of these records.
  if (!shared_->find_batch(lsn, limit_lsn) && added->get_end_lsn() <= limit_lsn) {
    shared_->batches.emplace(added->get_end_lsn(), added);
    evicted = shared_->evict_batches();
  }
  next_lsn_ = added->get_end_lsn();
  return added;
}

}  // namespace walshift::server
