#include "transaction/publication_events.h"

#include <absl/hash/hash.h>

namespace walshift::transaction {

PublicationEvents::Shard& PublicationEvents::get_shard(const PublicationTracker* writer) {
  return shards_[absl::Hash<const void*>()(writer) % shards_.size()];
}

void PublicationEvents::add_writer(const PublicationTracker* writer, FirstWrite first_write) {
  Shard& shard = get_shard(writer);
  const LockGuard lock(shard.mutex);
  shard.writers.emplace_back(writer, first_write);
}

void PublicationEvents::remove_writer(const PublicationTracker* writer) {
  Shard& shard = get_shard(writer);
  const LockGuard lock(shard.mutex);
  std::erase_if(shard.writers, [&](const auto& entry) { return entry.first == writer; });
}

Lsn PublicationEvents::find_outdated_write(Lsn minimum_lsn) const {
  Lsn lsn = kMaxLsn;
  for (const Shard& shard : shards_) {
    const LockGuard lock(shard.mutex);
    for (const auto& [writer, first_write] : shard.writers) {
      if (is_outdated(first_write.publications_id) && first_write.lsn >= minimum_lsn) {
        lsn = std::min(lsn, first_write.lsn);
      }
    }
  }
  return lsn;
}

}  // namespace walshift::transaction
