#include "storage/cache_budget.h"

#include "common/arithmetic.h"

namespace walshift::storage {

constexpr double kEvictionStepSize = 8192;

size_t CacheBudget::get_used_size() const {
  size_t size = reserved_size_;
  for (const Cache* cache : caches_) {
    size += cache->get_memory_size();
  }
  return size;
}

size_t CacheBudget::get_free_size() const {
  return subtract_saturating(capacity_bytes_, get_used_size());
}

void CacheBudget::enforce_capacity() {
  if (get_used_size() <= capacity_bytes_) {
    return;
  }
  const LockGuard guard(mutex_);
  for (size_t used_size = get_used_size(); used_size > capacity_bytes_;
       used_size = get_used_size()) {
    bool has_entries = false;
    for (Cache* cache : caches_) {
      cache->owed_size_ += kEvictionStepSize * cache->get_memory_size() / used_size;
      while (cache->owed_size_ > 0) {
        const size_t passed_size = cache->advance_eviction();
        cache->owed_size_ = passed_size == 0 ? 0 : cache->owed_size_ - passed_size;
        has_entries |= passed_size > 0;
      }
      has_entries |= cache->owed_size_ < 0 && cache->get_memory_size() > 0;
    }
    if (!has_entries) {
      return;
    }
  }
}

}  // namespace walshift::storage
