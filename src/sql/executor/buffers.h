#pragma once

#include <absl/container/flat_hash_map.h>

#include "common/checksum.h"
#include "sql/executor/execution.h"

// The containers of operators, which charge the node's memory budget. Their owners limit their
// growth with exceeds_memory_share. Not thread-safe.
namespace walshift::sql {

// Returns how much one execution may buffer. The rest of the work memory is for other sessions.
inline size_t get_statement_memory_limit() { return get_work_memory_limit() / 4 * 3; }

// True if an operator that holds `size` bytes should spill instead of growing: it has more than it
// leaves to the statement's other operators, or to the node's other sessions.
inline bool exceeds_memory_share(size_t size, const Execution& execution) {
  // Less would need too many passes.
  constexpr size_t kMinShare = size_t{512} << 10;
  return size > kMinShare && (size + execution.get_memory_size() > get_statement_memory_limit() ||
                              size + get_reserved_work_memory() > get_work_memory_limit());
}

size_t estimate_row_size(std::span<const types::Value> values);

// One operator's part of its execution's memory, which is released when this object is destroyed.
class OperatorMemory {
 public:
  explicit OperatorMemory(Execution& execution) : execution_(execution) {}
  OperatorMemory(OperatorMemory&& other) noexcept
      : execution_(other.execution_), size_(std::exchange(other.size_, 0)) {}
  ~OperatorMemory() { release_all(); }

  size_t get_size() const { return size_; }
  // True if the statement or the node has used so much that an optional cache should not grow.
  bool is_memory_low() const;

  // Returns false, and changes nothing, past the statement's limit or the node's.
  [[nodiscard]] bool try_add_bytes(size_t size);
  // For a bounded amount that an operator needs in order to spill.
  void force_add_bytes(size_t size);
  // Where try_add_bytes returns false, this waits if the statement is small, or else throws 53200.
  // `purpose` completes "out of memory for ...".
  void add_bytes(size_t size, std::string_view purpose);
  // Like add_bytes, but never throws 53200 for the size. The caller obeys exceeds_memory_share.
  void add_spillable_bytes(size_t size);

  void release_all() { total_.release_bytes(std::exchange(size_, 0)); }

 private:
  bool add_bytes_or_wait(size_t size);

  Execution& execution_;
  MemoryReservation& total_ = execution_.memory_;
  size_t size_ = 0;
};

// Owns copies of byte strings, which keep their addresses when the arena is moved.
class ByteArena {
 public:
  std::string_view copy_bytes(std::string_view bytes);

 private:
  std::vector<std::vector<char>> blocks_;
};

// Rows of one width in memory.
class RowBuffer {
 public:
  explicit RowBuffer(Execution& execution) : memory_(execution) {}

  void add_row(std::span<const types::Value> row);
  size_t size() const { return row_count_; }
  size_t get_memory_size() const { return memory_.get_size(); }

  // The result is valid until the next add_row.
  std::span<const types::Value> operator[](size_t index) const {
    return {blocks_[index / kBlockRowCount].data() + index % kBlockRowCount * width_, width_};
  }

 private:
  // Blocks, because one growing vector would need up to three times the memory of its rows.
  static constexpr size_t kBlockRowCount = 256;

  OperatorMemory memory_;
  std::vector<std::vector<types::Value>> blocks_;
  size_t width_ = 0;
  size_t row_count_ = 0;
};

// A hash table from encoded keys (types/key_codec.h) to `T`.
template <typename T>
class KeyMap {
 public:
  explicit KeyMap(Execution& execution) : memory_(execution) {}

  // Returns the entry for `key`, valid until the next insertion, and whether it is new.
  std::pair<T&, bool> insert_key(std::string_view key) {
    HashedKey hashed_key = hash_key(key);
    if (const auto entry = entries_.find(hashed_key); entry != entries_.end()) {
      return {entry->second, false};
    }
    // A growing table has its old and its new slots at once.
    memory_.add_spillable_bytes(3 * sizeof(std::pair<HashedKey, T>) + hashed_key.bytes.size());
    if (!hashed_key.bytes.empty()) {
      hashed_key.bytes = keys_.copy_bytes(key);
    }
    return {entries_[hashed_key], true};
  }
  T* find_key(std::string_view key) { return const_cast<T*>(std::as_const(*this).find_key(key)); }
  const T* find_key(std::string_view key) const {
    const auto entry = entries_.find(hash_key(key));
    return entry == entries_.end() ? nullptr : &entry->second;
  }
  bool empty() const { return entries_.empty(); }
  size_t get_memory_size() const { return memory_.get_size(); }

 private:
  // A short key, such as most integers, is entirely in `code`, which saves a cache miss per lookup.
  // For a longer one, `code` is the hash of `bytes`.
  struct HashedKey {
    uint64_t code;
    std::string_view bytes;

    bool operator==(const HashedKey&) const = default;
  };
  struct KeyHash {
    size_t operator()(const HashedKey& key) const { return absl::Hash<uint64_t>()(key.code); }
  };

  static HashedKey hash_key(std::string_view key) {
    if (key.size() >= sizeof(uint64_t)) {
      return {compute_checksum(key), key};
    }
    uint64_t code = 1;
    for (const char byte : key) {
      code = code << 8 | static_cast<uint8_t>(byte);
    }
    return {code};
  }

  OperatorMemory memory_;
  ByteArena keys_;
  absl::flat_hash_map<HashedKey, T, KeyHash> entries_;
};

}  // namespace walshift::sql
