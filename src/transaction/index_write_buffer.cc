#include "transaction/index_write_buffer.h"

#include <algorithm>

namespace walshift::transaction {

void IndexWriteBuffer::set_entries(Entries entries) {
  const LockGuard guard(mutex_);
  entries_ = std::move(entries);
}

bool IndexWriteBuffer::is_empty() const {
  const LockGuard guard(mutex_);
  return entries_.empty();
}

void IndexWriteBuffer::flush() {
  const LockGuard flush_guard(flush_mutex_);
  if (is_empty()) {
    return;
  }
  // Only the holder of flush_mutex_ changes a buffer that is not empty.
  store_.put_items(read_as_only_writer(entries_));
  Entries written_entries;  // Freed after the mutex is released.
  const LockGuard guard(mutex_);
  entries_.swap(written_entries);
}

bool IndexWriteBuffer::read_value(std::string_view key, std::string& value) const {
  UniqueLock lock(mutex_);
  const auto entry = std::ranges::lower_bound(entries_, key, {}, &Entries::value_type::first);
  if (entry != entries_.end() && entry->first == key) {
    value = entry->second;
    return true;
  }
  lock.unlock();
  return store_.read_value(key, value);
}

}  // namespace walshift::transaction
