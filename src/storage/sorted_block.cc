#include "storage/sorted_block.h"

#include <algorithm>

namespace walshift::storage {

void SortedBlockWriter::add_entry(std::string_view key, std::string_view value) {
  const auto shared_size =
      static_cast<size_t>(std::ranges::mismatch(key, previous_key_).in1 - key.begin());
  append_bounded(block_, 3 * kMaxVarintSize + key.size() + value.size(), [&](BufferWriter& writer) {
    writer.write_varint(shared_size);
    writer.write_string(key.substr(shared_size));
    writer.write_string(value);
  });
  previous_key_ = key;
}

void SortedBlockWriter::clear_block() {
  block_.clear();
  previous_key_.clear();
}

bool SortedBlockReader::read_entry() {
  if (reader_.is_at_end()) {
    return false;
  }
  const uint64_t shared_size = reader_.read_varint();
  if (shared_size > key_.size()) {
    throw Error(sql_state::kDataCorrupted, "a sorted entry shares {} bytes with a key of {} bytes",
                shared_size, key_.size());
  }
  const std::string_view suffix = reader_.read_string();
  has_ascended_ = suffix > std::string_view(key_).substr(shared_size);
  key_.resize(shared_size);
  key_ += suffix;
  value_ = reader_.read_string();
  return true;
}

}  // namespace walshift::storage
