#pragma once

#include <cstdint>
#include <memory>
#include <string_view>
#include <utility>
#include <vector>

namespace walshift::transaction {

// A chained hash table that owns its entries. An entry lives for one transaction, so with open
// addressing the tombstones would cause frequent rehashing. Not thread-safe.
//
// An Entry has a `key`, its `hash`, and for this class `next_entry` and `link`, which is the
// address of the pointer to it. The low bits of the hash select the bucket.
template <typename Entry>
class EntryTable {
 public:
  EntryTable() = default;
  EntryTable(const EntryTable&) = delete;
  EntryTable& operator=(const EntryTable&) = delete;
  ~EntryTable() {
    for (Entry* entry : list_entries()) {
      delete entry;
    }
  }

  Entry* find_entry(std::string_view key, uint64_t hash) const {
    Entry* entry = buckets_[hash & (buckets_.size() - 1)];
    while (entry != nullptr && (entry->hash != hash || entry->key != key)) {
      entry = entry->next_entry;
    }
    return entry;
  }

  // The table must not have its key.
  Entry& add_entry(std::unique_ptr<Entry> entry) {
    // Each other entry in the bucket is a cache miss.
    if (entry_count_ >= buckets_.size() / 4) {
      resize_buckets(2 * buckets_.size());
    }
    link_entry(*entry);
    ++entry_count_;
    return *entry.release();
  }

  // Destroys `entry`.
  void remove_entry(Entry& entry) {
    *entry.link = entry.next_entry;
    if (entry.next_entry != nullptr) {
      entry.next_entry->link = entry.link;
    }
    delete &entry;
    if (--entry_count_ < buckets_.size() / 256 && buckets_.size() > kMaxIdleBucketCount) {
      resize_buckets(buckets_.size() / 16);
    }
  }

  std::vector<Entry*> list_entries() const {
    std::vector<Entry*> entries;
    entries.reserve(entry_count_);
    for (Entry* entry : buckets_) {
      for (; entry != nullptr; entry = entry->next_entry) {
        entries.push_back(entry);
      }
    }
    return entries;
  }

 private:
  static constexpr size_t kMinBucketCount = 64;
  static constexpr size_t kMaxIdleBucketCount = 4096;

  void link_entry(Entry& entry) {
    entry.link = &buckets_[entry.hash & (buckets_.size() - 1)];
    entry.next_entry = std::exchange(*entry.link, &entry);
    if (entry.next_entry != nullptr) {
      entry.next_entry->link = &entry.next_entry;
    }
  }

  void resize_buckets(size_t bucket_count) {
    const std::vector<Entry*> entries = list_entries();
    buckets_ = std::vector<Entry*>(bucket_count);
    for (Entry* entry : entries) {
      link_entry(*entry);
    }
  }

  size_t entry_count_ = 0;
  std::vector<Entry*> buckets_ = std::vector<Entry*>(kMinBucketCount);
};

}  // namespace walshift::transaction
