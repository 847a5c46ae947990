#pragma once

#include <rocksdb/write_batch.h>

#include <string>
#include <string_view>

#include "storage/store.h"

namespace walshift::storage {

// Writes the serialized form of a rocksdb::WriteBatch, which is that of RocksDB's log records. The
// methods of WriteBatch take four times as long, and would need a copy of each value with its LSN.
class WriteBatchEncoder {
 public:
  // The arguments are estimates: the bytes of the keys and values, and the number of operations.
  WriteBatchEncoder(size_t data_size, size_t operation_count);

  void add_put(std::string_view key, VersionedValue value);
  void add_merge(std::string_view key, VersionedValue patch);
  void add_delete(std::string_view key);

  // No call may follow.
  rocksdb::WriteBatch finish_batch();

 private:
  void add_operation(char tag, std::string_view key, const VersionedValue* value);

  std::string buffer_;
  size_t size_;  // The used part of buffer_.
  uint32_t count_ = 0;
};

}  // namespace walshift::storage
