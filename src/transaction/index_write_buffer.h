#pragma once

#include <vector>

#include "common/mutex.h"
#include "storage/temporary_store.h"

namespace walshift::transaction {

// Keeps one batch of entries readable until it is in a TemporaryStore, so that another thread can
// write it. A batch whose write has failed stays, and the next flush retries it. Thread-safe.
class IndexWriteBuffer {
 public:
  using Entries = std::vector<storage::TemporaryStore::Item>;

  // `store` must outlive all calls.
  explicit IndexWriteBuffer(storage::TemporaryStore& store) : store_(store) {}

  // `entries` has distinct keys, in order. Requires is_empty.
  void set_entries(Entries entries);
  bool is_empty() const;

  // Empties the buffer. Blocks the thread.
  void flush();

  // Reads the buffer, and then the store. Returns false if `key` is absent.
  bool read_value(std::string_view key, std::string& value) const;

 private:
  storage::TemporaryStore& store_;
  Mutex flush_mutex_;  // Precedes mutex_ in the lock order.
  mutable Mutex mutex_;
  Entries entries_ GUARDED_BY(mutex_);
};

}  // namespace walshift::transaction
