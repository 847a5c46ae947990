#pragma once

#include <functional>
#include <memory>

#include "common/file.h"

namespace rocksdb {
class FileSystem;
}  // namespace rocksdb

namespace walshift::storage {

// Reads a file of an exported store, and throws XX001 for a wrong checksum that it cannot repair.
// The manifest is read with the file CURRENT. Blocks on the disk.
void verify_store_file(const Path& path);

// The same for a file of an open store, without a repair or recording corruption
// (common/corruption.h). Calls `on_read`, which may wait and throw, after each read of a table
// file. Throws XX001 also if a compaction deletes the file meanwhile, and 58030 for a read error
// that does not indicate damage. A null `file_system` is the operating system's.
void scan_store_file(const Path& path, const std::function<void(size_t size)>& on_read,
                     const std::shared_ptr<rocksdb::FileSystem>& file_system = nullptr);

}  // namespace walshift::storage
