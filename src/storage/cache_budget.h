#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <vector>

#include "common/mutex.h"

namespace walshift::storage {

// The memory that several caches share. When it is full, the eviction of each cache passes the same
// fraction of its entries, as one clock hand over all of them would. So the memory goes to the
// cache whose entries are read again (journal/cache-budget.md). Thread-safe.
class CacheBudget {
 public:
  class Cache {
   public:
    // The caches of `budget` may be used only while all of them exist.
    explicit Cache(std::shared_ptr<CacheBudget> budget) : budget_(std::move(budget)) {
      budget_->caches_.push_back(this);
    }
    virtual ~Cache() = default;

    size_t get_memory_size() const { return size_.load(std::memory_order_relaxed); }
    CacheBudget& get_budget() const { return *budget_; }

   protected:
    void record_size_change(size_t old_size, size_t new_size) { size_ += new_size - old_size; }

   private:
    friend class CacheBudget;

    // Evicts or spares the next few entries. Returns their size, which is 0 only if it has none.
    virtual size_t advance_eviction() = 0;

    const std::shared_ptr<CacheBudget> budget_;
    alignas(64) std::atomic<size_t> size_ = 0;
    double owed_size_ = 0;  // What its eviction has yet to pass. Guarded by the budget's mutex.
  };

  explicit CacheBudget(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  size_t get_capacity() const { return capacity_bytes_; }
  size_t get_free_size() const;

  // Withholds `size` bytes from the caches.
  void set_reserved_size(size_t size) { reserved_size_.store(size, std::memory_order_relaxed); }

  // A cache calls this after it has grown, with none of its mutexes held.
  void enforce_capacity();

 private:
  size_t get_used_size() const;

  const size_t capacity_bytes_;
  std::vector<Cache*> caches_;
  std::atomic<size_t> reserved_size_ = 0;
  Mutex mutex_;  // Serializes eviction.
};

}  // namespace walshift::storage
