#include "server/logical/output_cache.h"

#include <algorithm>
#include <map>

namespace walshift::server {
namespace {

constexpr size_t kMaxCacheSize = 1 << 20;

// The messages contain their send time, from which clients compute their lag.
constexpr Duration kMaxEntryAge = 100ms;

}  // namespace

std::shared_ptr<OutputCache> OutputCache::get_for_format(const std::vector<std::string>& format) {
  thread_local std::map<std::vector<std::string>, std::weak_ptr<OutputCache>> caches;
  std::erase_if(caches, [](const auto& element) { return element.second.expired(); });
  std::shared_ptr<OutputCache> cache = caches[format].lock();
  if (!cache) {
    cache = std::make_shared<OutputCache>();
    caches[format] = cache;
  }
  return cache;
}

const OutputCache::Entry* OutputCache::find_entry(Lsn start_lsn, WallTime now) const {
  const auto entry = std::ranges::lower_bound(entries_, start_lsn, {}, &Entry::start_lsn);
  return entry != entries_.end() && entry->start_lsn == start_lsn && !is_expired(now) ? &*entry
                                                                                      : nullptr;
}

void OutputCache::add_entry(Entry entry, WallTime now) {
  if (reservation_.get_size() >= kMaxCacheSize || is_expired(now)) {
    entries_.clear();
    reservation_.release_all();
    first_entry_time_ = now;
  }
  if ((entries_.empty() || entry.start_lsn > entries_.back().start_lsn) &&
      reservation_.try_add_bytes(sizeof(entry) + entry.bytes.size())) {
    entries_.push_back(std::move(entry));
  }
}

bool OutputCache::is_expired(WallTime now) const {
  return (now - first_entry_time_) * 1us > kMaxEntryAge;
}

}  // namespace walshift::server
