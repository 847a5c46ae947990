#pragma once

#include <rocksdb/file_system.h>

namespace walshift::storage {

// Returns a file system whose writes wait while the disk is full. After a failed flush RocksDB
// rejects all writes, which would stop replay and the commits in flight; during a waiting flush,
// the next memtable takes them. Compactions still fail, so that they release their output files.
std::shared_ptr<rocksdb::FileSystem> make_waiting_file_system();

}  // namespace walshift::storage
