#pragma once

#include "storage/batch.h"

namespace walshift::storage {

// Replaces the small erased ranges of `batch` with erasures of their keys. After each new range
// tombstone, RocksDB sorts all those of the memtable again, and small ranges would let thousands
// accumulate before it is full. Reads a bounded amount of `database`.
void expand_small_erased_ranges(rocksdb::DB& database, Batch& batch);

}  // namespace walshift::storage
