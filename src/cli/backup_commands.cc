#include "cli/backup_commands.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "cli/backup_manifest.h"
#include "cli/directory_guards.h"
#include "cli/progress_bar.h"
#include "cli/restore_commands.h"
#include "cli/sql_connection.h"
#include "common/checksum.h"
#include "common/log.h"
#include "node/backup_label.h"
#include "node/directory.h"
#include "node/node.h"
#include "replication/reseed.h"
#include "storage/verification.h"

namespace walshift::cli {
namespace {

namespace fs = std::filesystem;

<<<<<<< HEAD
constexpr std::string_view kManifestFileName = "backup_manifest";
constexpr uint32_t kManifestFormatVersion = 1;
constexpr size_t kChecksumChunkSize = size_t{1} << 20;

struct ManifestEntry {
  Path relative_path;
  uint64_t size = 0;
  uint64_t checksum = 0;
};

// Returns the checksum of the file, and passes each chunk with its offset to `consume_chunk`.
uint64_t scan_file(const Path& path,
                   const std::function<void(uint64_t, std::string_view)>& consume_chunk) {
  const File file(path, File::Mode::kRead);
  std::string buffer(kChecksumChunkSize, '\0');
  uint64_t checksum = 0;
  uint64_t offset = 0;
  while (const size_t size = file.read_at(offset, buffer.data(), buffer.size())) {
    checksum = compute_checksum({buffer.data(), size}, checksum);
    consume_chunk(std::exchange(offset, offset + size), {buffer.data(), size});
  }
  return checksum;
}

// Ignores errors, because it runs while another one is being reported.
void remove_contents(const Path& directory) {
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    fs::remove_all(entry, error);
  }
}

// Syncs the files first, because the manifest states that the backup is complete.
void write_manifest(const Path& directory) {
  std::string payload;
  ByteWriter writer(payload);
  for (const auto& [relative_path, size] : replication::list_file_sizes(directory)) {
    const Path path = directory / relative_path;
    File(path, File::Mode::kRead).sync();
    sync_directory(path.parent_path());
    writer.write_string(relative_path.native());
    writer.write_varint(size);
    writer.write_fixed(scan_file(path, [](uint64_t, std::string_view) {}));
  }
  write_state_file(directory / kManifestFileName, kManifestFormatVersion, payload);
}

Error make_damage_error(const Path& path, std::string_view cause) {
  return Error(sql_state::kDataCorrupted, "the backup is damaged: \"{}\" {}", path.native(), cause)
      .with_hint("Restore another backup, or another copy of this one.");
}

// Also checks the presence and size of each file, which takes no time compared with the copy.
std::vector<ManifestEntry> read_manifest(const Path& directory) {
  const auto payload = read_state_file(directory / kManifestFileName, kManifestFormatVersion);
  if (!payload) {
    throw Error(sql_state::kUndefinedFile, "\"{}\" is not a complete backup: it has no {}",
                directory.native(), kManifestFileName);
  }
  std::vector<ManifestEntry> entries;
  for (ByteReader reader(*payload); !reader.is_at_end();) {
    const ManifestEntry entry{reader.read_string(), reader.read_varint(),
                              reader.read_fixed<uint64_t>()};
    replication::check_seed_path(entry.relative_path);
    const Path path = directory / entry.relative_path;
    if (!fs::is_regular_file(path)) {
      throw make_damage_error(path, "is missing");
    }
    if (const uint64_t size = fs::file_size(path); size != entry.size) {
      throw make_damage_error(path, fmt::format("has {} bytes, expected {}", size, entry.size));
    }
    entries.push_back(entry);
  }
  return entries;
}

||||||| f3cb858 (Restore the tree of 0.2.0)
constexpr std::string_view kManifestFileName = "backup_manifest";
constexpr uint32_t kManifestFormatVersion = 1;
constexpr size_t kChecksumChunkSize = size_t{1} << 20;

struct ManifestEntry {
  Path relative_path;
  uint64_t size = 0;
  uint64_t checksum = 0;
};

// Returns the checksum of the file, and passes each chunk with its offset to `consume_chunk`.
uint64_t scan_file(const Path& path,
                   const std::function<void(uint64_t, std::string_view)>& consume_chunk) {
  const File file(path, File::Mode::kRead);
  std::string buffer(kChecksumChunkSize, '\0');
  uint64_t checksum = 0;
  uint64_t offset = 0;
  while (const size_t size = file.read_at(offset, buffer.data(), buffer.size())) {
    checksum = compute_checksum({buffer.data(), size}, checksum);
    consume_chunk(std::exchange(offset, offset + size), {buffer.data(), size});
  }
  return checksum;
}

// Ignores errors, because it runs while another one is being reported.
void remove_contents(const Path& directory) {
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    fs::remove_all(entry, error);
  }
}

void write_manifest(const Path& directory) {
  std::string payload;
  ByteWriter writer(payload);
  for (const auto& [relative_path, size] : replication::list_file_sizes(directory)) {
    writer.write_string(relative_path.native());
    writer.write_varint(size);
    writer.write_fixed(scan_file(directory / relative_path, [](uint64_t, std::string_view) {}));
  }
  write_state_file(directory / kManifestFileName, kManifestFormatVersion, payload);
}

Error make_damage_error(const Path& path, std::string_view cause) {
  return Error(sql_state::kDataCorrupted, "the backup is damaged: \"{}\" {}", path.native(), cause)
      .with_hint("Restore another backup, or another copy of this one.");
}

// Also checks the presence and size of each file, which takes no time compared with the copy.
std::vector<ManifestEntry> read_manifest(const Path& directory) {
  const auto payload = read_state_file(directory / kManifestFileName, kManifestFormatVersion);
  if (!payload) {
    throw Error(sql_state::kUndefinedFile, "\"{}\" is not a complete backup: it has no {}",
                directory.native(), kManifestFileName);
  }
  std::vector<ManifestEntry> entries;
  for (ByteReader reader(*payload); !reader.is_at_end();) {
    const ManifestEntry entry{reader.read_string(), reader.read_varint(),
                              reader.read_fixed<uint64_t>()};
    replication::check_seed_path(entry.relative_path);
    const Path path = directory / entry.relative_path;
    if (!fs::is_regular_file(path)) {
      throw make_damage_error(path, "is missing");
    }
    if (const uint64_t size = fs::file_size(path); size != entry.size) {
      throw make_damage_error(path, fmt::format("has {} bytes, expected {}", size, entry.size));
    }
    entries.push_back(entry);
  }
  return entries;
}

=======
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)
// Returns the end of the backup's WAL.
Lsn download_seed(SqlConnection& connection, const Path& directory) {
  uint64_t checksum = 0;
  std::optional<ProgressBar> progress_bar;
  const auto read_frame = [&] {
    const std::optional<std::string_view> message = connection.read_copy_data();
    if (!message) {
      throw Error(sql_state::kProtocolViolation, "the server ended the backup early");
    }
    const std::string_view frame = message->substr(1);
    checksum = compute_checksum(frame, checksum);
    if (progress_bar) {
      progress_bar->add_bytes(frame.size());
    } else {
      progress_bar.emplace(replication::estimate_seed_size(frame));
    }
    return frame;
  };
  const Lsn end_lsn =
      replication::receive_seed({.read_frame = read_frame}, directory, [](const wal::Wal&) {
      }).end_lsn;
  const std::string expected_checksum = std::to_string(checksum);
  if (read_frame() != expected_checksum || connection.read_copy_data()) {
    throw Error(sql_state::kDataCorrupted, "the backup was corrupted in transit");
  }
  replication::install_seed(directory);
  node::check_recovery_files(directory);  // A source of release 0.2.0 does not.
  return end_lsn;
}

<<<<<<< HEAD
void copy_files(const std::vector<ManifestEntry>& entries, const Path& backup_directory,
                const Path& node_directory) {
  uint64_t total_size = 0;
  for (const ManifestEntry& entry : entries) {
    total_size += entry.size;
  }
  ProgressBar progress_bar(total_size);
  for (const ManifestEntry& entry : entries) {
    const Path source_path = backup_directory / entry.relative_path;
    const Path target_path = node_directory / entry.relative_path;
    fs::create_directories(target_path.parent_path());
    File target(target_path, File::Mode::kOverwrite);
    const uint64_t checksum = scan_file(source_path, [&](uint64_t offset, std::string_view chunk) {
      target.write_at(offset, chunk);
      progress_bar.add_bytes(chunk.size());
    });
    if (checksum != entry.checksum) {
      throw make_damage_error(source_path, "has a wrong checksum");
    }
    target.sync();
    sync_directory(target_path.parent_path());
  }
}

// Turns the copy in the first node's directory into the first primary of the cluster of `nodes`.
void adopt_data(std::vector<NodeLayout> nodes) {
  const server::Configuration& first = nodes.front().configuration;
  const node::Checkpoint checkpoint = node::read_control(first.data_directory).value().checkpoint;
  wal::Wal wal({.directory = node::get_wal_directory(first.data_directory),
                .redo_lsn = checkpoint.redo_lsn});
  const consensus::Membership previous =
      consensus::decode_membership(wal.get_term_history().get_memberships().back().payload);
  // The WAL still has the old memberships, in which a reused id could be that of a removed node.
  for (NodeLayout& node : nodes) {
    for (server::MemberConfiguration& member : node.configuration.members) {
      member.id += previous.highest_id;
    }
    save_node(node);
  }
  consensus::Membership membership =
      consensus::make_initial_membership(server::list_members(first));
  membership.version = previous.version + 1;
  const NodeId node_id = membership.members.front().id;

  const Term term = wal.get_insert_position().term + 1;
  const slot::Command restore{.operation = slot::Operation::kRestore, .time = get_wall_time()};
  wal.begin_term(term);
  std::ignore = wal.append(wal::RecordType::kMembership,
                           encode_membership(membership, wal.get_cluster_version()), term);
  wal.wait_for_flush(
      wal.append(wal::RecordType::kSlot, encode_command(restore, wal.get_cluster_version()), term)
          .end_lsn);

  node::write_control(first.data_directory, {first.system_identifier, node_id, checkpoint});
  // The other nodes are empty, so they cannot vote until they have copied the data.
  replication::save_vote_file(first.data_directory,
                              {.term = term, .is_recovering = false, .is_primary_forced = true});
}

||||||| f3cb858 (Restore the tree of 0.2.0)
void copy_files(const std::vector<ManifestEntry>& entries, const Path& backup_directory,
                const Path& node_directory) {
  uint64_t total_size = 0;
  for (const ManifestEntry& entry : entries) {
    total_size += entry.size;
  }
  ProgressBar progress_bar(total_size);
  for (const ManifestEntry& entry : entries) {
    const Path source_path = backup_directory / entry.relative_path;
    const Path target_path = node_directory / entry.relative_path;
    fs::create_directories(target_path.parent_path());
    File target(target_path, File::Mode::kOverwrite);
    const uint64_t checksum = scan_file(source_path, [&](uint64_t offset, std::string_view chunk) {
      target.write_at(offset, chunk);
      progress_bar.add_bytes(chunk.size());
    });
    if (checksum != entry.checksum) {
      throw make_damage_error(source_path, "has a wrong checksum");
    }
    target.sync();
    sync_directory(target_path.parent_path());
  }
}

// Turns the copy in the first node's directory into the first primary of the cluster of `nodes`.
void adopt_data(std::vector<NodeLayout> nodes) {
  const server::Configuration& first = nodes.front().configuration;
  wal::Wal wal({.directory = node::get_wal_directory(first.data_directory)});
  const consensus::Membership previous =
      consensus::decode_membership(wal.get_term_history().get_memberships().back().payload);
  // The WAL still has the old memberships, in which a reused id could be that of a removed node.
  for (NodeLayout& node : nodes) {
    for (server::MemberConfiguration& member : node.configuration.members) {
      member.id += previous.highest_id;
    }
    save_node(node);
  }
  consensus::Membership membership =
      consensus::make_initial_membership(server::list_members(first));
  membership.version = previous.version + 1;
  const NodeId node_id = membership.members.front().id;

  const Term term = wal.get_insert_position().term + 1;
  const slot::Command restore{.operation = slot::Operation::kRestore, .time = get_wall_time()};
  wal.begin_term(term);
  std::ignore = wal.append(wal::RecordType::kMembership,
                           encode_membership(membership, wal.get_cluster_version()), term);
  wal.get_flush_watermark().wait_for(
      wal.append(wal::RecordType::kSlot, encode_command(restore, wal.get_cluster_version()), term)
          .end_lsn);

  node::write_control(first.data_directory,
                      {first.system_identifier, node_id,
                       node::read_control(first.data_directory).value().checkpoint});
  // The other nodes are empty, so they cannot vote until they have copied the data.
  replication::save_vote_file(first.data_directory,
                              {.term = term, .is_recovering = false, .is_primary_forced = true});
}

=======
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)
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
    fs::copy(get_directory(node_directory), get_directory(output_directory),
             fs::copy_options::recursive);
  }
  const Lsn end_lsn = recover_copy(output_directory, control.checkpoint.redo_lsn);
  for (const auto& [relative_path, size] : replication::list_file_sizes(output_directory)) {
    storage::verify_store_file(output_directory / relative_path);
  }
  node::label_backup(output_directory, {});
  return end_lsn;
}

// The files that an incremental backup can share with an earlier backup.
class PreviousBackup {
 public:
  // Reads the files, so that a damaged one is copied again. An empty `directory` has none.
  explicit PreviousBackup(Path directory) : directory_(std::move(directory)) {
    for (const auto& [relative_path, entry] :
         directory_.empty() ? Manifest() : read_manifest(directory_)) {
      const Path path = directory_ / relative_path;
      if (!fs::exists(path) || compute_manifest_entry(path) != entry) {
        log_warning("the previous backup is damaged: cannot reuse \"{}\"", path.native());
      } else if (const auto fingerprint =
                     node::compute_file_fingerprint(directory_, relative_path)) {
        entries_[relative_path] = entry;
        fingerprints_.push_back(*fingerprint);
      }
    }
  }

  std::string format_backup_command() const {
    return fingerprints_.empty()
               ? "WALSHIFT_BACKUP"
               : fmt::format("WALSHIFT_BACKUP (known_files '{}')", fmt::join(fingerprints_, ","));
  }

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
    sync_directory(node::get_store_directory(output_directory));
    return linked_entries;
  }

 private:
  const Path directory_;
  Manifest entries_;
  std::vector<uint64_t> fingerprints_;
};

struct BackupContents {
  Lsn end_lsn = kInvalidLsn;
  Manifest linked_entries;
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
  write_manifest(output_directory, contents.linked_entries);
  std::move(output_remover).Cancel();
  return contents;
}

}  // namespace

void create_backup(const std::string& dsn, const Path& output_directory,
                   const Path& previous_directory) {
  check_output_directory(output_directory);
  const PreviousBackup previous(previous_directory);
  SqlConnection connection(dsn, /*is_replication=*/true);
  connection.execute_query("SET statement_timeout = 0");
  const BackupContents contents = write_backup(output_directory, [&] {
    previous.check_hard_links(output_directory);
    connection.execute_query(previous.format_backup_command().c_str());
    return BackupContents{download_seed(connection, output_directory),
                          previous.link_omitted_files(output_directory)};
  });
  fmt::print("The backup in \"{}\" has every commit up to LSN {}.\n", output_directory.native(),
             format_lsn(contents.end_lsn));
  if (!previous_directory.empty()) {
    fmt::print("It shares {} files with \"{}\", and remains complete without that backup.\n",
               contents.linked_entries.size(), previous_directory.native());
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
<<<<<<< HEAD
  const node::Directory source(node_directory, control->system_identifier, control->node_id,
                               node::LockHolder::kCommand);
  const Lsn end_lsn = write_backup(
      output_directory, [&] { return copy_stopped_node(node_directory, output_directory); });
||||||| f3cb858 (Restore the tree of 0.2.0)
  const node::Directory source(node_directory, control->system_identifier, control->node_id);
  const Lsn end_lsn = write_backup(
      output_directory, [&] { return copy_stopped_node(node_directory, output_directory); });
=======
  const node::Directory source(node_directory, control->system_identifier, control->node_id);
  const BackupContents contents = write_backup(output_directory, [&] {
    return BackupContents{copy_stopped_node(node_directory, output_directory)};
  });
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)
  fmt::print(
      "The backup in \"{}\" has this node's WAL, up to LSN {}. Other nodes may have later "
      "commits.\n",
      output_directory.native(), format_lsn(contents.end_lsn));
}

<<<<<<< HEAD
void restore_backup(const Path& backup_directory, const Path& data_directory,
                    const ClusterOptions& options) {
  check_directory_owner(data_directory);
  create_directories_durably(data_directory);
  const DirectoryLock lock(data_directory);
  check_no_clusters(data_directory);
  // After a failure, the empty staging directory keeps `cluster up` from creating a cluster.
  const Path staging_directory = get_restore_directory(data_directory);
  create_directories_durably(staging_directory);
  remove_contents(staging_directory);
  check_no_clusters(staging_directory);
  const absl::Cleanup staging_remover = [&] { remove_contents(staging_directory); };
  const std::vector<ManifestEntry> entries = read_manifest(backup_directory);
  create_missing_clusters(staging_directory, options);
  const std::vector<NodeLayout> nodes = load_nodes(staging_directory);
  const server::Configuration& first = nodes.front().configuration;
  copy_files(entries, backup_directory, first.data_directory);
  node::check_recovery_files(first.data_directory);
  adopt_data(nodes);
  for (const NodeLayout& node : nodes) {
    node::write_initialization_marker(
        node::get_initialization_marker_path(node.configuration_path));
||||||| f3cb858 (Restore the tree of 0.2.0)
void restore_backup(const Path& backup_directory, const Path& data_directory,
                    const ClusterOptions& options) {
  check_directory_owner(data_directory);
  create_directories_durably(data_directory);
  const DirectoryLock lock(data_directory);
  check_no_clusters(data_directory);
  // After a failure, the empty staging directory keeps `cluster up` from creating a cluster.
  const Path staging_directory = get_restore_directory(data_directory);
  create_directories_durably(staging_directory);
  remove_contents(staging_directory);
  check_no_clusters(staging_directory);
  const absl::Cleanup staging_remover = [&] { remove_contents(staging_directory); };
  const std::vector<ManifestEntry> entries = read_manifest(backup_directory);
  create_missing_clusters(staging_directory, options);
  const std::vector<NodeLayout> nodes = load_nodes(staging_directory);
  const server::Configuration& first = nodes.front().configuration;
  copy_files(entries, backup_directory, first.data_directory);
  adopt_data(nodes);
  for (const NodeLayout& node : nodes) {
    node::write_initialization_marker(
        node::get_initialization_marker_path(node.configuration_path));
=======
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
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)
  }
<<<<<<< HEAD
  sync_directory(staging_directory / first.cluster_name);
  fs::rename(staging_directory / first.cluster_name, data_directory / first.cluster_name);
  sync_directory(data_directory);
  fs::remove(staging_directory);
  sync_directory(data_directory);
  const std::string instruction =
      options.hosts.empty() ? "Start it with:"
                            : fmt::format(
                                  "Copy the directory to each host; {} needs \"{}\", which has the "
                                  "data. Then run on each:",
                                  nodes.front().get_host(), nodes.front().get_qualified_name());
  fmt::print(
      "Restored the backup into {} with system identifier {}. Its slots are invalidated.\n"
      "{} walshift cluster up --data-directory {}{}\n",
      nodes.front().get_qualified_name(), first.system_identifier, instruction,
      data_directory.native(), options.hosts.empty() ? "" : " --host HOST");
||||||| f3cb858 (Restore the tree of 0.2.0)
  sync_directory(staging_directory / first.cluster_name);
  fs::rename(staging_directory / first.cluster_name, data_directory / first.cluster_name);
  sync_directory(data_directory);
  fs::remove(staging_directory);
  const std::string instruction =
      options.hosts.empty() ? "Start it with:"
                            : fmt::format(
                                  "Copy the directory to each host; {} needs \"{}\", which has the "
                                  "data. Then run on each:",
                                  nodes.front().get_host(), nodes.front().get_qualified_name());
  fmt::print(
      "Restored the backup into {} with system identifier {}. Its slots are invalidated.\n"
      "{} walshift cluster up --data-directory {}{}\n",
      nodes.front().get_qualified_name(), first.system_identifier, instruction,
      data_directory.native(), options.hosts.empty() ? "" : " --host HOST");
=======
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)
}

}  // namespace walshift::cli
