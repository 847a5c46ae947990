#pragma once

#include <memory>

namespace rocksdb {
class MemTableRepFactory;
}

namespace walshift::storage {

// Returns a factory of memtables that use a MemtableTree instead of RocksDB's skip list. They need
// the bytewise comparator and allow_concurrent_memtable_write = false.
std::shared_ptr<rocksdb::MemTableRepFactory> make_memtable_factory();

}  // namespace walshift::storage
