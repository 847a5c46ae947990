#include "cli/backup_commands.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "cli/backup_download.h"
#include "cli/backup_manifest.h"
#include "cli/directory_guards.h"
#include "cli/restore_commands.h"
#include "cli/sql_connection.h"
#include "common/log.h"
#include "common/mutex.h"
#include "node/backup_label.h"
#include "node/directory.h"
#include "node/node.h"
#include "replication/file_threads.h"
#include "replication/reseed.h"
#include "storage/verification.h"

namespace walshift::cli {
namespace {

namespace fs = std::filesystem;

// Opens a copy of a node's files, which removes what a crash left unfinished. Returns the end of
// its WAL, and throws unless a restore could replay up to there.
Lsn recover_copy(const Path& directory, Lsn redo_lsn) {
  wal::Wal wal({.directory = node::get_wal_directory(directory), .redo_lsn = redo_lsn});
  if (wal.get_term_history().get_memberships().empty()) {
    throw Error(sql_state::kObjectNotInPrerequisiteState, "the node has no data");
  }
  const Lsn end_lsn = wal.get_flush_position().lsn;
  if (wal.has_lost_durable_records()) {
    throw Error(sql_state::kDataCorrupted, "the node's WAL is corrupt at {}", format_lsn(end_lsn));
  }
  const auto store = transaction::open_store({.directory = node::get_store_directory(directory)});
  node::verify_recovery_state(wal, *store, redo_lsn);
  return end_lsn;
}

// Returns the end of the backup's WAL, which includes records whose commit the node had not
// learned.
Lsn copy_stopped_node(const Path& node_directory, const Path& output_directory) {
  const node::Control control = node::read_control(node_directory).value();
  node::write_control(output_directory, control);
  for (const auto get_directory : {node::get_store_directory, node::get_wal_directory}) {
    copy_directory(get_directory(node_directory), {get_directory(output_directory)});
  }
  const Lsn end_lsn = recover_copy(output_directory, control.checkpoint.redo_lsn);
  replication::visit_files_in_parallel(
      replication::list_file_sizes(output_directory), [&](const Path& relative_path, uint64_t) {
        storage::verify_store_file(output_directory / relative_path);
      });
  node::label_backup(output_directory, {});
  return end_lsn;
}

// The files that an incremental backup can share with an earlier backup.
class PreviousBackup {
 public:
  // Reads the files, so that a damaged one is copied again. An empty `directory` has none.
  explicit PreviousBackup(Path directory) : directory_(std::move(directory)) {
    if (directory_.empty()) {
      return;
    }
    Mutex mutex;
    const auto add_file = [&](const Path& relative_path, const ManifestEntry& entry) {
      const Path path = directory_ / relative_path;
      if (!fs::exists(path) || compute_manifest_entry(path) != entry) {
        log_warning("the previous backup is damaged: cannot reuse \"{}\"", path.native());
      } else if (const auto fingerprint =
                     node::compute_file_fingerprint(directory_, relative_path)) {
        const LockGuard guard(mutex);
        entries_[relative_path] = entry;
        fingerprints_.push_back(*fingerprint);
      }
    };
    replication::visit_files_in_parallel(read_manifest(directory_), add_file);
  }

  const std::vector<uint64_t>& get_fingerprints() const { return fingerprints_; }

  // Throws before the download what link_omitted_files would throw after it.
  void check_hard_links(const Path& output_directory) const {
    if (entries_.empty()) {
      return;
    }
    const Path link_path = output_directory / "link.tmp";
    std::error_code error;
    fs::create_hard_link(get_manifest_path(directory_), link_path, error);
    if (error) {
      throw Error(sql_state::kIoError, R"(cannot create hard links from "{}" to "{}": {})",
                  output_directory.native(), directory_.native(), error.message())
          .with_hint("Keep both backups on one file system, or omit --previous-backup.");
    }
    fs::remove(link_path);
  }

  // Returns the entries of the files that it has linked.
  Manifest link_omitted_files(const Path& output_directory) const {
    Manifest linked_entries;
    const node::BackupLabel label =
        node::read_backup_label(output_directory).value_or(node::BackupLabel());
    for (const Path& path : label.omitted_paths) {
      if (!entries_.contains(path)) {
        throw Error(sql_state::kProtocolViolation,
                    "the server has omitted \"{}\", which the previous backup lacks",
                    path.native());
      }
      fs::create_hard_link(directory_ / path, output_directory / path);
      linked_entries[path] = entries_.at(path);
    }
    return linked_entries;
  }

 private:
  const Path directory_;
  Manifest entries_;
  std::vector<uint64_t> fingerprints_;
};

void check_output_directory(const Path& directory) {
  if (fs::exists(directory) && !(fs::is_directory(directory) && fs::is_empty(directory))) {
    throw Error(sql_state::kDuplicateObject, "--output-directory \"{}\" is not an empty directory",
                directory.native());
  }
  check_directory_owner(directory);
}

// Runs `write_files`, adds the manifest, and returns the result of `write_files`.
BackupContents write_backup(const Path& output_directory,
                            const std::function<BackupContents()>& write_files) {
  const bool is_created = create_directories_durably(output_directory);
  const DirectoryLock lock(output_directory);
  check_output_directory(output_directory);
  fs::permissions(output_directory, fs::perms::owner_all);
  // An existing directory stays, because it can be a mount point or a symbolic link.
  absl::Cleanup output_remover = [&] {
    remove_contents(output_directory);
    if (std::error_code error; is_created) {
      fs::remove(output_directory, error);
    }
  };
  BackupContents contents = write_files();
  write_manifest(output_directory, contents.known_entries);
  std::move(output_remover).Cancel();
  return contents;
}

std::string format_end_lsn(const Path& backup_directory, const BackupContents& contents) {
  const wal::TermHistory history =
      wal::load_term_history(node::get_wal_directory(backup_directory));
  return format_lsn(history.get_lsn_jumps().get_client_lsn(contents.end_lsn));
}

}  // namespace

void create_backup(const std::string& dsn, const Path& output_directory,
                   const Path& previous_directory) {
  check_output_directory(output_directory);
  const PreviousBackup previous(previous_directory);
  SqlConnection connection = connect_for_backup(dsn);
  size_t linked_count = 0;
  const BackupContents contents = write_backup(output_directory, [&] {
    previous.check_hard_links(output_directory);
    BackupContents copy =
        download_backup(connection, dsn, previous.get_fingerprints(), output_directory);
    Manifest linked_entries = previous.link_omitted_files(output_directory);
    linked_count = linked_entries.size();
    copy.known_entries.merge(linked_entries);
    node::check_recovery_files(output_directory);
    return copy;
  });
  fmt::print("The backup in \"{}\" has every commit up to LSN {}.\n", output_directory.native(),
             format_end_lsn(output_directory, contents));
  if (!previous_directory.empty()) {
    fmt::print("It shares {} files with \"{}\", and remains complete without that backup.\n",
               linked_count, previous_directory.native());
  }
}

void create_offline_backup(const Path& node_directory, const Path& output_directory) {
  check_output_directory(output_directory);
  check_directory_owner(node_directory);
  const std::optional<node::Control> control = node::read_control(node_directory);
  if (!control) {
    throw Error(sql_state::kUndefinedFile, "\"{}\" is not a node directory",
                node_directory.native());
  }
  // Keeps the node from starting, and throws if it runs.
  const node::Directory source(node_directory, control->system_identifier, control->node_id,
                               node::LockHolder::kCommand);
  const BackupContents contents = write_backup(output_directory, [&] {
    return BackupContents{copy_stopped_node(node_directory, output_directory)};
  });
  fmt::print(
      "The backup in \"{}\" has this node's WAL, up to LSN {}. Other nodes may have later "
      "commits.\n",
      output_directory.native(), format_end_lsn(output_directory, contents));
}

void prune_backups(const Path& parent_directory, size_t keep_count,
                   const std::vector<Path>& archive_directories) {
  // For each system identifier, the backups from the oldest on.
  std::map<uint64_t, std::multimap<wal::LogPosition, Path>> clusters;
  for (const fs::directory_entry& entry : fs::directory_iterator(parent_directory)) {
    // A symbolic link such as "latest" is not another backup.
    if (std::error_code error; !entry.is_symlink() && fs::exists(get_manifest_path(entry), error)) {
      const archive::LogEnd end = read_backup_end(entry);
      clusters[end.system_identifier].emplace(end.position, entry);
    }
  }
  if (clusters.empty()) {
    throw Error(sql_state::kUndefinedFile, "no subdirectory of \"{}\" is a complete backup",
                parent_directory.native());
  }
  for (const auto& [system_identifier, backups] : clusters) {
    const auto first_kept = std::prev(backups.end(), std::min(keep_count, backups.size()));
    verify_backup_files(first_kept->second);  // It replaces all that is removed.
    node::check_recovery_files(first_kept->second);
    for (const auto& [position, directory] : std::ranges::subrange(backups.begin(), first_kept)) {
      fs::remove(get_manifest_path(directory));  // An interruption must not leave a damaged backup.
      fs::remove_all(directory);
      fmt::print("Removed the backup \"{}\".\n", directory.native());
    }
    // After a forced primary, a newer backup can end at a lower LSN.
    Lsn required_lsn = kMaxLsn;
    for (const auto& [position, directory] : std::ranges::subrange(first_kept, backups.end())) {
      required_lsn = std::min(required_lsn, position.lsn);
    }
    for (const Path& archive_directory : archive_directories) {
      const Path directory = archive::get_cluster_directory(archive_directory, system_identifier);
      fmt::print("Removed {} files before LSN {} from \"{}\".\n",
                 archive::remove_files_before(directory, required_lsn), format_lsn(required_lsn),
                 directory.native());
    }
  }
}

}  // namespace walshift::cli
