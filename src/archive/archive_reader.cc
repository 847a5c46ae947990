#include "archive/archive_reader.h"

#include "common/history_epoch.h"
#include "common/log.h"

namespace walshift::archive {
namespace {

Error make_history_error(const ArchiveFile& file, wal::LogPosition position) {
  return Error(sql_state::kObjectNotInPrerequisiteState,
               "\"{}\" is from another history than the WAL that ends at {} in term {}",
               file.path.native(), format_lsn(position.lsn), position.term)
      .with_hint(
          "A forced primary or a copy of the node directories starts another history. Use a "
          "backup and files of one history.");
}

}  // namespace

ArchiveReader::ArchiveReader(std::vector<Path> archive_directories, LogEnd start)
    : archive_directories_(std::move(archive_directories)), end_(start) {
  load_files();
}

void ArchiveReader::load_files() {
  files_.clear();
  for (const Path& directory : archive_directories_) {
    const auto files = list_files(get_cluster_directory(directory, end_.system_identifier));
    if (files.empty()) {
      throw Error(sql_state::kObjectNotInPrerequisiteState,
                  "the archive \"{}\" is empty or belongs to another cluster: it has no WAL of "
                  "system identifier {}",
                  directory.native(), end_.system_identifier)
          .with_hint("Pass the wal_archive_directory of the cluster that the backup is from.");
    }
    files_.insert(files_.end(), files.begin(), files.end());
  }
  std::erase_if(files_, [&](const ArchiveFile& file) {
    return file.end.lsn <= end_.position.lsn && file.end.term <= end_.position.term;
  });
  select_history();
  std::ranges::sort(files_, std::greater(), &ArchiveFile::start_lsn);
}

// Removes the files of the other histories.
void ArchiveReader::select_history() {
  std::ranges::sort(files_, std::greater(), &ArchiveFile::end);
  std::map<Term, ArchiveFile> other_terms;
  std::optional<ArchiveHeader> newest;
  for (auto file = files_.begin(); file != files_.end() && !newest; ++file) {
    if (other_terms.contains(file->end.term)) {
      continue;
    }
    try {
      newest = read_header(*file, end_.system_identifier);
    } catch (const Error& error) {
      if (error.get_state() == sql_state::kObjectNotInPrerequisiteState) {
        throw;
      }
      continue;  // read_batch reports the file if the target needs it.
    }
    if (newest->history.get_term_at(end_.position.lsn) != end_.position.term) {
      other_terms.emplace(file->end.term, *file);
      newest.reset();
    }
  }
  if (!newest && !other_terms.empty()) {
    throw make_history_error(other_terms.rbegin()->second, end_.position);
  }
  std::erase_if(files_, [&](const ArchiveFile& file) {
    if (!newest || file.end.term > newest->history.get_term_at(kMaxLsn)) {
      return other_terms.contains(file.end.term);
    }
    const Term term = newest->history.get_term_at(file.end.lsn);
    // No operator has chosen between two histories of one epoch.
    if (term != file.end.term && get_history_epoch(term) == get_history_epoch(file.end.term)) {
      throw make_history_error(file, {newest->history.get_term_at(kMaxLsn), newest->end_lsn});
    }
    return term != file.end.term;
  });
}

// Returns the records of `file` after end_, and advances end_ past them.
wal::Batch ArchiveReader::read_file_suffix(const ArchiveFile& file) {
  auto [header, batch] = read_contents(file, end_.system_identifier);
  Lsn lsn = file.start_lsn;
  uint64_t checksum = header.previous_record_checksum;
  for (auto records = batch.iterate_records(); lsn < end_.position.lsn;) {
    const wal::Record record = *records.read_record();
    lsn = record.end_lsn;
    checksum = wal::compute_record_checksum(record);
  }
  if (wal::LogPosition{header.history.get_term_at(lsn), lsn} != end_.position ||
      (checksum != 0 && end_.last_record_checksum != 0 && checksum != end_.last_record_checksum)) {
    throw make_history_error(file, end_.position);
  }
  end_.position = file.end;
  end_.last_record_checksum = header.last_record_checksum;
  return {lsn, batch.bytes.substr(lsn - file.start_lsn), batch.owner};
}

std::optional<wal::Batch> ArchiveReader::read_next_file() {
  const Lsn lsn = end_.position.lsn;
  std::optional<Error> damage;
  while (!files_.empty() && files_.back().start_lsn <= lsn) {
    const ArchiveFile file = std::move(files_.back());
    files_.pop_back();
    if (file.end.lsn <= lsn) {
      continue;
    }
    try {
      wal::Batch batch = read_file_suffix(file);
      if (damage) {
        log_warning("{}; using \"{}\"", damage->what(), file.path.native());
      }
      return batch;
    } catch (const Error& error) {
      if (error.get_state() != sql_state::kDataCorrupted) {
        throw;
      }
      damage = error;
    }
  }
  if (damage) {
    throw *damage;
  }
  if (files_.empty()) {
    return std::nullopt;
  }
  throw Error(sql_state::kUndefinedFile, "the archive has a gap: the WAL from {} to {} is missing",
              format_lsn(lsn), format_lsn(files_.back().start_lsn))
      .with_hint(
          "Add another node's --archive-directory, or use a later backup or an earlier "
          "target.");
}

std::optional<wal::Batch> ArchiveReader::read_batch() {
  try {
    return read_next_file();
  } catch (const Error& error) {
    if (error.get_state() != sql_state::kUndefinedFile) {
      throw;
    }
  }
  load_files();  // A running node may have replaced its last file since the listing.
  return read_next_file();
}

}  // namespace walshift::archive
