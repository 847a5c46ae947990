#include "archive/archive_writer.h"

#include "common/history_epoch.h"
#include "common/log.h"
#include "runtime/background_job.h"

namespace walshift::archive {
namespace {

// A file ends with the record that reaches a multiple of this size. Nodes that write a backlog to
// one directory then choose the same names, and leave no duplicates.
constexpr uint64_t kFileAlignment = uint64_t{16} << 20;
constexpr size_t kMaxIdleFileSize = size_t{64} << 10;
constexpr size_t kReadSize = size_t{1} << 20;
// A larger difference between the nodes' clocks causes duplicate files, but no gap.
constexpr WallTime kMaxClockSkew = 10min / 1us;

// `function` can outlive the call, so it must own all that it uses.
auto access_archive(auto function) {
  const auto result = std::make_shared<decltype(function())>();
  runtime::run_abandonable_io([result, function = std::move(function)] {
    runtime::pause_at_injection_point("archive_before_access");
    *result = function();
  });
  return std::move(*result);
}

Error make_history_error(const ArchiveFile& file) {
  return {sql_state::kObjectNotInPrerequisiteState,
          "\"{}\" is from another history, such as that of a copy of the node directories",
          file.path.native()};
}

}  // namespace

ArchiveWriter::ArchiveWriter(const Path& archive_directory, uint64_t system_identifier,
                             wal::Wal& wal)
    : directory_(archive_directory / std::to_string(system_identifier)),
      system_identifier_(system_identifier),
      wal_(wal) {}

std::vector<ArchiveFile> ArchiveWriter::list_archive(std::optional<WallTime> min_write_time) {
  return access_archive([directory = directory_, min_write_time] {
    if (!std::filesystem::is_directory(directory.parent_path())) {
      throw Error(sql_state::kObjectNotInPrerequisiteState,
                  "\"{}\" is not an existing directory; mount its volume or create it",
                  directory.parent_path().native());
    }
    return list_files(directory, min_write_time);
  });
}

// Committed WAL is replaced only by a later history epoch.
void ArchiveWriter::check_history(const ArchiveFile& file) const {
  if (!wal_.contains(file.end) &&
      get_history_epoch(wal_.get_term_at(file.end.lsn)) <= get_history_epoch(file.end.term)) {
    throw make_history_error(file);
  }
}

// A file is visible from its rename on, also if its writer's directory sync has failed or is
// pending.
void ArchiveWriter::adopt_file(const ArchiveFile& file, const std::set<Path>& hour_directories) {
  const ArchiveHeader header =
      access_archive([file, hour_directories, system_identifier = system_identifier_] {
        std::ranges::for_each(hour_directories, sync_hour_directory);
        return read_header(file, system_identifier);
      });
  bool is_matching = true;
  wal_.visit_record_before(file.end.lsn, [&](const wal::Record& record) {
    is_matching = record.end_lsn == file.end.lsn &&
                  wal::compute_record_checksum(record) == header.last_record_checksum;
  });
  if (!is_matching) {
    throw make_history_error(file);
  }
  end_lsn_ = file.end.lsn;
  last_file_ = file;
  last_record_checksum_ = header.last_record_checksum;
  idle_header_.reset();
  is_after_gap_ = false;
}

// Forgets the end of the archive, which has `files`.
void ArchiveWriter::restart_search(const std::vector<ArchiveFile>& files, Lsn oldest_lsn) {
  if (last_file_ && !files.empty() && files.front().start_lsn >= end_lsn_ &&
      files.front().start_lsn >= oldest_lsn && wal_.contains(files.front().end)) {
    end_lsn_ = files.front().start_lsn;  // Pruning has removed the last file.
  } else {
    // adopt_file clears the flag if a file reaches the retained WAL.
    is_after_gap_ |= last_file_ || (end_lsn_ != kInvalidLsn && end_lsn_ < oldest_lsn) ||
                     (!files.empty() && files.front().start_lsn < oldest_lsn);
    end_lsn_ = oldest_lsn;
  }
  last_file_.reset();
  last_record_checksum_ = 0;
  idle_header_.reset();
}

Lsn ArchiveWriter::find_end_lsn(Lsn commit_lsn, bool is_primary) {
  try {
    return follow_files(commit_lsn, is_primary);
  } catch (const Error& error) {
    if (error.get_state() != sql_state::kUndefinedFile) {
      throw;
    }
  }
  return follow_files(commit_lsn, is_primary);  // Another node has just replaced its last file.
}

Lsn ArchiveWriter::follow_files(Lsn commit_lsn, bool is_primary) {
  const WallTime start_time = get_wall_time();
  const Lsn oldest_lsn = wal_.get_retention().get_oldest_lsn();
  std::vector<ArchiveFile> files;
  if (last_file_ && end_lsn_ >= oldest_lsn) {
    files = list_archive(listing_time_ - kMaxClockSkew);
  }
  // The last file is also absent if the volume has been replaced.
  if (std::ranges::none_of(files, [&](const ArchiveFile& file) {
        return file.start_lsn < end_lsn_ && end_lsn_ <= file.end.lsn;
      })) {
    files = list_archive(std::nullopt);
    restart_search(files, oldest_lsn);
  }
  const ArchiveFile* newest_file = nullptr;
  std::set<Path> hour_directories;  // Of the files that lead to newest_file.
  Lsn archived_lsn = end_lsn_;
  Lsn unverified_lsn = kInvalidLsn;  // Of a file with WAL that this standby has yet to receive.
  for (const ArchiveFile& file : files) {
    if (is_primary || file.end.lsn <= commit_lsn) {
      check_history(file);
    }
    if (file.start_lsn > archived_lsn || file.end.lsn < archived_lsn) {
      continue;
    }
    if (wal_.contains(file.end)) {
      newest_file = &file;
      hour_directories.insert(file.path.parent_path());
      archived_lsn = file.end.lsn;
    } else if (file.end.lsn > commit_lsn && file.end.term >= wal_.get_term_at(commit_lsn)) {
      unverified_lsn = commit_lsn;
    }
  }
  if (newest_file != nullptr && (!last_file_ || archived_lsn > end_lsn_)) {
    adopt_file(*newest_file, hour_directories);
  }
  listing_time_ = start_time;
  return std::max(end_lsn_, unverified_lsn);
}

Lsn ArchiveWriter::append_file(Lsn commit_lsn) {
  const bool replaces_last_file =
      idle_header_ && idle_header_->start_lsn >= wal_.get_retention().get_oldest_lsn();
  ArchiveHeader header = replaces_last_file
                             ? *idle_header_
                             : ArchiveHeader{.system_identifier = system_identifier_,
                                             .start_lsn = end_lsn_,
                                             .previous_record_checksum = last_record_checksum_};
  const Lsn limit_lsn = std::min(commit_lsn, (end_lsn_ / kFileAlignment + 1) * kFileAlignment);
  std::string records;
  bool is_idle = true;
  for (header.end_lsn = header.start_lsn; header.end_lsn < limit_lsn;) {
    const wal::Batch batch = wal_.read_batch(header.end_lsn, commit_lsn,
                                             std::min(kReadSize, limit_lsn - header.end_lsn));
    wal::Record last_record;
    for (auto iterator = batch.iterate_records(); const auto record = iterator.read_record();) {
      is_idle &= record->type == wal::RecordType::kTime || record->type == wal::RecordType::kSlot;
      last_record = *record;
    }
    records += batch.bytes;
    header.end_lsn = batch.get_end_lsn();
    header.last_record_checksum = wal::compute_record_checksum(last_record);
  }
  is_idle &= records.size() < kMaxIdleFileSize;
  header.history = wal_.get_term_history();
  header.history.clear_memberships();
  header.history.truncate(header.end_lsn);

  last_file_ = access_archive([directory = directory_, header, records = std::move(records),
                               replaced_path = replaces_last_file ? last_file_->path : Path()] {
    ArchiveFile file = write_file(directory, header, records);
    if (std::error_code ignored_error; !replaced_path.empty()) {
      std::filesystem::remove(replaced_path, ignored_error);
      std::filesystem::remove(replaced_path.parent_path(), ignored_error);  // If it is empty.
    }
    return file;
  });
  if (std::exchange(is_after_gap_, false)) {
    log_warning(
        "the archive \"{}\" lacks WAL before {}, which this node no longer has; take a "
        "new backup",
        directory_.native(), format_lsn(header.start_lsn));
  }
  end_lsn_ = header.end_lsn;
  last_record_checksum_ = header.last_record_checksum;
  idle_header_ = is_idle ? std::optional(header) : std::nullopt;
  return end_lsn_;
}

}  // namespace walshift::archive
