#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <string_view>

namespace rocksdb {
class SstPartitionerFactory;
}  // namespace rocksdb

namespace walshift::storage {

// Returns the varint at the start of `key`, or an empty string if there is none.
inline std::string_view get_table_prefix(std::string_view key) {
  const auto last = std::ranges::find_if(key, [](char byte) { return (byte & 0x80) == 0; });
  return last == key.end() ? std::string_view() : std::string_view(key.begin(), last + 1);
}

// Makes compactions end a file where the table prefix changes, or, if it is still smaller there, at
// `min_file_size` bytes. So only small files have several tables (journal/table-files.md).
std::shared_ptr<rocksdb::SstPartitionerFactory> make_table_partitioner_factory(
    uint64_t min_file_size);

}  // namespace walshift::storage
