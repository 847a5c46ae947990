#pragma once

#include <span>
#include <utility>

#include "common/memory_budget.h"
#include "storage/store.h"

namespace walshift::storage {

// An ordered key-value map on disk that does not survive its destruction or a crash. Its memory is
// a fixed share of the work memory. Thread-safe. Reads run on the I/O pool if they need the disk;
// everything else blocks the thread.
class TemporaryStore {
 public:
  using Item = std::pair<std::string, std::string>;

  // `directory` must not exist.
  explicit TemporaryStore(Path directory);
  ~TemporaryStore();

  // Fastest if `items` are in key order.
  void put_items(std::span<const Item> items);

  // The keys of `range` must never be used again.
  void erase_range(const KeyRange& range);

  // Returns false if `key` is absent.
  bool read_value(std::string_view key, std::string& value) const;

  // The iterator does not see later writes.
  std::unique_ptr<Iterator> create_iterator(KeyRange range, Direction direction) const;

 private:
  const Path directory_;
  MemoryReservation reservation_;
  std::unique_ptr<rocksdb::DB> database_;
};

}  // namespace walshift::storage
