#pragma once

#include <rocksdb/listener.h>
#include <rocksdb/status.h>

#include <atomic>
#include <set>

#include "common/mutex.h"
#include "storage/store.h"

// Private to the storage module: repeats RocksDB's operations after a repair (parity_file.h).
namespace walshift::storage {

// Belongs to one operation on the table files in `directory`. Not thread-safe.
class BlockRepair {
 public:
  explicit BlockRepair(std::string directory) : directory_(std::move(directory)) {}

  // If `status` reports a corrupt table file, repairs it. Returns true if the operation should be
  // repeated. Blocks on the disk.
  bool try_repair(const rocksdb::Status& status);

 private:
  const std::string directory_;
  std::set<std::string> repeated_messages_;
};

// Calls `operation`, which returns a status, until it meets no corruption that can be repaired.
rocksdb::Status run_with_repair(const std::string& directory, const auto& operation) {
  rocksdb::Status status = operation();
  if (status.IsCorruption()) [[unlikely]] {
    for (BlockRepair repair(directory); repair.try_repair(status);) {
      status = operation();
    }
  }
  return status;
}

// Maintains the parity files of a store, and lets a compaction that met a damaged block run again.
class ParityListener final : public rocksdb::EventListener {
 public:
  explicit ParityListener(const StoreOptions& options)
      : can_repair_from_peers_(options.can_repair_from_peers), repair_(options.directory) {}

  // New table files get no parity before this call.
  void enable_parity() { is_enabled_ = true; }
  bool is_enabled() const { return is_enabled_; }

  void OnTableFileCreated(const rocksdb::TableFileCreationInfo& file) override;
  void OnExternalFileIngested(rocksdb::DB*,
                              const rocksdb::ExternalFileIngestionInfo& file) override;
  void OnTableFileDeleted(const rocksdb::TableFileDeletionInfo& file) override;
  void OnBackgroundError(rocksdb::BackgroundErrorReason reason, rocksdb::Status* status) override;

 private:
  void add_parity(const Path& path) const;

  const bool can_repair_from_peers_;
  std::atomic<bool> is_enabled_ = false;
  Mutex mutex_;
  BlockRepair repair_ GUARDED_BY(mutex_);
  int ignored_error_count_ GUARDED_BY(mutex_) = 0;
};

}  // namespace walshift::storage
