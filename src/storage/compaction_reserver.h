#pragma once

#include <rocksdb/listener.h>

#include <atomic>
#include <map>
#include <memory>

#include "common/mutex.h"
#include "disk/ledger.h"

namespace walshift::storage {

// Reserves the size of each compaction's inputs before its first output. Thread-safe.
class CompactionReserver final : public rocksdb::EventListener {
 public:
  explicit CompactionReserver(std::shared_ptr<disk::Ledger> ledger) : ledger_(std::move(ledger)) {}

  // Ends all waits. Call it before the database closes, which suppresses OnCompactionCompleted.
  void cancel_waits() { is_cancelled_ = true; }

  // Charges a write to the compaction that this thread runs, if any.
  static void record_write(uint64_t size);

  void OnCompactionBegin(rocksdb::DB* database, const rocksdb::CompactionJobInfo& job) override;
  void OnTableFileCreationStarted(const rocksdb::TableFileCreationBriefInfo& file) override;
  void OnCompactionCompleted(rocksdb::DB* database, const rocksdb::CompactionJobInfo& job) override;

 private:
  const std::shared_ptr<disk::Ledger> ledger_;
  std::atomic<bool> is_cancelled_ = false;
  Mutex mutex_;
  std::map<int, std::shared_ptr<disk::Reservation>> reservations_ GUARDED_BY(mutex_);  // By job.
};

}  // namespace walshift::storage
