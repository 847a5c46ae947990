#pragma once

#include <functional>
#include <memory>

namespace rocksdb {
class EventListener;
class FileSystem;
}  // namespace rocksdb

namespace walshift::storage {

// Returns a file system whose writes wait while the disk is full. After a failed flush RocksDB
// rejects all writes, which would stop replay and the commits in flight; during a waiting flush,
// the next memtable takes them. Compactions still fail, so that they release their output files.
// An exceeded quota counts as a full disk.
std::shared_ptr<rocksdb::FileSystem> make_retrying_file_system(
    const std::shared_ptr<rocksdb::FileSystem>& target);

// Returns a listener that tells that file system which files are the output of compactions.
std::shared_ptr<rocksdb::EventListener> make_table_file_listener();

// Returns a listener that delays each flush until StoreOptions::wait_for_wal has succeeded.
std::shared_ptr<rocksdb::EventListener> make_flush_listener(std::function<void()> wait_for_wal);

// While disabled, current and later writes fail on a full disk, so that a store can close. Opening
// a store enables it. Process-wide and thread-safe.
void set_waiting_for_space(bool is_enabled);

}  // namespace walshift::storage
