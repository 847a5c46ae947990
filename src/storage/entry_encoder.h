#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "storage/batch.h"

namespace walshift::storage {

// Encodes the operations of one write as the entries of a memtable (MemtableTree::Entry). They have
// one sequence number, so their keys must differ. Not thread-safe.
class EntryEncoder {
 public:
  // Discards all entries.
  void begin_write(Sequence sequence);

  void add_put(std::string_view key, VersionedValue value);
  void add_merge(std::string_view key, VersionedValue patch);
  void add_delete(std::string_view key);

  std::string_view get_bytes() const { return {buffer_.data(), size_}; }

  // Returns where each entry begins in get_bytes().
  std::span<const size_t> get_offsets() const { return offsets_; }

 private:
  void add_entry(uint8_t type, std::string_view key, const VersionedValue* value);

  Sequence sequence_ = 0;
  std::string buffer_;
  size_t size_ = 0;  // Of the used part of buffer_.
  std::vector<size_t> offsets_;
};

}  // namespace walshift::storage
