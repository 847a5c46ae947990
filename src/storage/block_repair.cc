#include "storage/block_repair.h"

#include "common/error.h"
#include "common/log.h"
#include "storage/damage.h"
#include "storage/parity_file.h"
#include "storage/rocksdb_adapter.h"

namespace walshift::storage {
namespace {

namespace fs = std::filesystem;

// Files pile up behind a failing compaction, and would stall the writer for good.
constexpr int kMaxIgnoredErrorCount = 120;

// RocksDB's message names the file, unless it could not decode the footer or the properties.
std::vector<Path> find_damaged_files(const Path& directory, std::string_view message) {
  if (const std::optional<std::string> name = find_table_file_name(message)) {
    return {directory / *name};
  }
  std::error_code error;
  std::vector<Path> paths(fs::directory_iterator(directory, error), {});
  std::erase_if(paths, [](const Path& path) {
    return path.extension() != ".sst" || !has_damaged_footer(path);
  });
  return paths;
}

}  // namespace

bool BlockRepair::try_repair(const rocksdb::Status& status) {
  if (!status.IsCorruption() || is_failed_merge(status)) {
    return false;
  }
  const std::string message = status.ToString();
  size_t sector_count = 0;
  for (const Path& path : find_damaged_files(directory_, message)) {
    sector_count += repair_table_file(path);
  }
  // Another thread may have repaired the file since the failure, so each gets one repetition.
  return sector_count > 0 || repeated_messages_.insert(message).second;
}

// The file is still in the page cache, and no reader or compaction has it yet.
void ParityListener::OnTableFileCreated(const rocksdb::TableFileCreationInfo& file) {
  if (file.status.ok() && file.file_size > 0) {
    add_parity(file.file_path);
  }
}

void ParityListener::OnExternalFileIngested(rocksdb::DB*,
                                            const rocksdb::ExternalFileIngestionInfo& file) {
  add_parity(file.internal_file_path);
}

void ParityListener::add_parity(const Path& path) const {
  if (!is_enabled_) {
    return;
  }
  try {
    write_parity_file(path);
  } catch (const Error& error) {
    log_warning("a table file has no parity until the background scan reaches it: {}",
                error.what());
  }
}

void ParityListener::OnTableFileDeleted(const rocksdb::TableFileDeletionInfo& file) {
  std::error_code error;  // The next start removes what remains.
  fs::remove(get_parity_path(file.file_path), error);
}

// Without an error to record, RocksDB keeps accepting writes, and tries again after a second.
void ParityListener::OnBackgroundError(rocksdb::BackgroundErrorReason reason,
                                       rocksdb::Status* status) {
  const LockGuard guard(mutex_);
  if (reason != rocksdb::BackgroundErrorReason::kCompaction) {
    return;
  }
  if (repair_.try_repair(*status)) {
    *status = rocksdb::Status::OK();
  } else if (can_repair_from_peers_ && status->IsCorruption() && !is_failed_merge(*status)) {
    record_damage(status->ToString());
    if (++ignored_error_count_ <= kMaxIgnoredErrorCount) {
      *status = rocksdb::Status::OK();
    }
  }
}

}  // namespace walshift::storage
