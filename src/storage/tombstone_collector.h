#pragma once

#include <memory>

namespace rocksdb {
class TablePropertiesCollectorFactory;
}  // namespace rocksdb

namespace walshift::storage {

// Marks each table file that is mostly tombstones for compaction. Tombstones are small, so RocksDB
// would otherwise keep them, and the rows below them, until other writes fill their level
// (journal/tombstones.md). The manifest keeps the mark across restarts.
std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> make_tombstone_collector_factory();

}  // namespace walshift::storage
