#include "transaction/lock/lock_shard.h"

#include "transaction/lock/lock_entry.h"

namespace walshift::transaction {

LockShard::~LockShard() {
  for (LockEntry* entry : list_entries()) {
    delete entry;
  }
}

LockEntry* LockShard::find_entry(std::string_view key, uint64_t hash) const {
  LockEntry* entry = buckets_[hash & (buckets_.size() - 1)];
  while (entry != nullptr && (entry->hash != hash || entry->key != key)) {
    entry = entry->next_entry;
  }
  return entry;
}

LockEntry& LockShard::find_or_add_entry(std::string_view key, uint64_t hash) {
  if (LockEntry* entry = find_entry(key, hash)) {
    return *entry;
  }
  // Each other entry in the bucket is a cache miss.
  if (entry_count_ >= buckets_.size() / 4) {
    resize_buckets(2 * buckets_.size());
  }
  auto* entry = new LockEntry(*this, key, hash);
  link_entry(*entry);
  ++entry_count_;
  return *entry;
}

void LockShard::remove_entry(LockEntry& entry) {
  constexpr size_t kMaxIdleBucketCount = 4096;
  *entry.link = entry.next_entry;
  if (entry.next_entry != nullptr) {
    entry.next_entry->link = entry.link;
  }
  delete &entry;
  if (--entry_count_ < buckets_.size() / 256 && buckets_.size() > kMaxIdleBucketCount) {
    resize_buckets(buckets_.size() / 16);
  }
}

std::vector<LockEntry*> LockShard::list_entries() const {
  std::vector<LockEntry*> entries;
  entries.reserve(entry_count_);
  for (LockEntry* entry : buckets_) {
    for (; entry != nullptr; entry = entry->next_entry) {
      entries.push_back(entry);
    }
  }
  return entries;
}

void LockShard::link_entry(LockEntry& entry) {
  entry.link = &buckets_[entry.hash & (buckets_.size() - 1)];
  entry.next_entry = std::exchange(*entry.link, &entry);
  if (entry.next_entry != nullptr) {
    entry.next_entry->link = &entry.next_entry;
  }
}

void LockShard::resize_buckets(size_t bucket_count) {
  const std::vector<LockEntry*> entries = list_entries();
  buckets_ = std::vector<LockEntry*>(bucket_count);
  for (LockEntry* entry : entries) {
    link_entry(*entry);
  }
}

}  // namespace walshift::transaction
