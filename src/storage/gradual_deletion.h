#pragma once

#include <memory>

namespace rocksdb {
class FileSystem;
}  // namespace rocksdb

namespace walshift::storage {

// Returns a file system whose DeleteFile removes the name at once and then truncates the file in
// steps on a background thread, because the WAL's syncs wait while the file system discards a
// file's blocks. Nobody may still read a file whose last name is deleted. Thread-safe.
std::shared_ptr<rocksdb::FileSystem> make_gradual_deletion_file_system(
    const std::shared_ptr<rocksdb::FileSystem>& target);

}  // namespace walshift::storage
