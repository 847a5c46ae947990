#pragma once

#include <functional>
#include <vector>

#include "gateway/messages.h"
#include "runtime/memory_pool.h"

// What a relay keeps in order to resume its session. Not thread-safe.
namespace walshift::gateway {

// Returns bytes that are kept outside the session's own memory. Can wait for the disk.
using StoredBytes = std::function<std::string()>;

// Can wait for the disk. Returns null if the bytes have to stay in memory.
using ByteStore = std::function<StoredBytes(std::string_view)>;

// The client's bytes between two offsets.
class RetainedInput {
 public:
  // `store` may be null, and must outlive it.
  RetainedInput(const ByteStore& store, uint64_t offset) : store_(store), tail_offset_(offset) {}

  uint64_t get_start_offset() const { return tail_offset_ - blocks_.size() * kBlockSize; }
  uint64_t get_end_offset() const { return tail_offset_ + tail_.size(); }

  void append_bytes(std::string_view bytes) { tail_ += bytes; }

  // Returns some bytes from `offset` on. They are valid until `buffer` or the input changes.
  std::string_view read_bytes(uint64_t offset, std::string& buffer) const;

  // Each affects only bytes before `end_offset`, and can leave up to a block of them as they are.
  void discard_bytes(uint64_t end_offset);
  void store_bytes(uint64_t end_offset);

 private:
  static constexpr size_t kBlockSize = size_t{32} << 10;

  const ByteStore& store_;
  std::vector<StoredBytes> blocks_;  // These precede tail_.
  std::string tail_;
  uint64_t tail_offset_;
};

// The SessionState of a resume point.
class RetainedState {
 public:
  // `store` may be null, and must outlive it.
  explicit RetainedState(const ByteStore& store) : store_(store) {}

  // An empty `value` removes `key`.
  void set_value(const std::string& key, std::string value);
  bool has_value(const std::string& key) const {
    return values_.contains(key) || stored_values_.contains(key);
  }

  // Waits until the memory budget has room for the result of read_state, and for a copy of it.
  runtime::MemoryPool::GrantPtr reserve_memory() const;
  SessionState read_state() const;

 private:
  struct StoredValue {
    StoredBytes read_bytes;
    size_t size;
  };

  const ByteStore& store_;
  SessionState values_;
  std::map<std::string, StoredValue> stored_values_;
};

}  // namespace walshift::gateway
