#pragma once

#include <atomic>
#include <memory>

namespace rocksdb {
class DB;
class TablePropertiesCollectorFactory;
}  // namespace rocksdb

namespace walshift::storage {

// Marks each table file that is mostly tombstones for compaction. Tombstones are small, so RocksDB
// would otherwise keep them, and the rows below them, until other writes fill their level
// (journal/tombstones.md). The manifest keeps the mark across restarts.
std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> make_tombstone_collector_factory();

// While this flag of that factory is set, a new file below level 0 is also marked if it has a range
// tombstone. The keys of a dropped table get no more writes, so no compaction would reach them.
std::atomic<bool>& get_range_marking_flag(rocksdb::DB& database);

}  // namespace walshift::storage
