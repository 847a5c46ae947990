#include "storage/compaction_reserver.h"

#include <filesystem>
#include <utility>

#include "common/log.h"

namespace walshift::storage {
namespace {

// Without subcompactions, one thread runs a compaction and all its events, with no mutex held.
thread_local uint64_t unreserved_size = 0;
thread_local std::weak_ptr<disk::Reservation> current_reservation;

}  // namespace

void CompactionReserver::record_write(uint64_t size) {
  if (const auto reservation = current_reservation.lock()) {
    reservation->record_write(size);
  }
}

void CompactionReserver::OnCompactionBegin(rocksdb::DB*, const rocksdb::CompactionJobInfo& job) {
  unreserved_size = 0;
  for (const std::string& path : job.input_files) {
    std::error_code error;  // The compaction reports a missing file.
    const uint64_t size = std::filesystem::file_size(path, error);
    unreserved_size += error ? 0 : size;
  }
}

// A compaction that only moves files, or drops all their rows, needs no space.
void CompactionReserver::OnTableFileCreationStarted(
    const rocksdb::TableFileCreationBriefInfo& file) {
  if (file.reason != rocksdb::TableFileCreationReason::kCompaction || unreserved_size == 0) {
    return;
  }
  // RocksDB is not exception-safe. The compaction reports a disk that cannot be measured.
  try {
    auto reservation = std::make_shared<disk::Reservation>(
        ledger_->reserve_compaction(std::exchange(unreserved_size, 0), is_cancelled_));
    current_reservation = reservation;
    const LockGuard lock(mutex_);
    reservations_[file.job_id] = std::move(reservation);
  } catch (const std::exception& error) {
    log_warning("cannot reserve disk space for a compaction: {}", error.what());
  }
}

void CompactionReserver::OnCompactionCompleted(rocksdb::DB*,
                                               const rocksdb::CompactionJobInfo& job) {
  const LockGuard lock(mutex_);
  reservations_.erase(job.job_id);
}

}  // namespace walshift::storage
