#pragma once

#include <string>
#include <string_view>

#include "common/bytes.h"

// A sorted block is a list of entries in key order. An entry is the size of the prefix that its key
// shares with the previous one (varint), the rest of its key (string), and its value (string).
namespace walshift::storage {

// Not thread-safe.
class SortedBlockWriter {
 public:
  // `key` must not precede the previous one.
  void add_entry(std::string_view key, std::string_view value);

  std::string_view get_block() const { return block_; }
  std::string_view get_last_key() const { return previous_key_; }
  void clear_block();

 private:
  std::string block_;
  std::string previous_key_;
};

// `block` must outlive the reader. Not thread-safe.
class SortedBlockReader {
 public:
  explicit SortedBlockReader(std::string_view block = {}) : reader_(block) {}

  // Moves to the next entry, or returns false after the last. Throws XX001 if it is malformed.
  bool read_entry();

  bool is_at_end() const { return reader_.is_at_end(); }

  // Returns whether the current key exceeds the previous one.
  bool has_ascended() const { return has_ascended_; }

  std::string_view get_key() const { return key_; }
  std::string_view get_value() const { return value_; }

 private:
  ByteReader reader_;
  std::string key_;
  std::string_view value_;
  bool has_ascended_ = false;
};

}  // namespace walshift::storage
