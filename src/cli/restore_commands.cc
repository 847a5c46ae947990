#include "cli/restore_commands.h"

#include <absl/cleanup/cleanup.h>

#include <ranges>

#include "cli/backup_manifest.h"
#include "cli/directory_guards.h"
#include "common/arithmetic.h"
#include "common/check.h"
#include "node/backup_label.h"
#include "node/directory.h"
#include "node/initialization_marker.h"
#include "node/node.h"
#include "replication/commit_file.h"
#include "replication/reseed.h"
#include "replication/vote_file.h"
#include "slot/command.h"
#include "wal/segment.h"

namespace walshift::cli {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMaxUnflushedSize = uint64_t{32} << 20;

// Visits the WAL of a backup, and returns its end. Starts at the checkpoint if earlier records are
// damaged, because no recovery needs those.
Lsn scan_backup_wal(const Path& backup_directory,
                    const std::function<void(const wal::Record&)>& visit) {
  const Path directory = node::get_wal_directory(backup_directory);
  const std::vector<Lsn> segment_lsns = wal::Segment::list_segments(directory);
  const auto scan_from = [&](Lsn lsn, const std::function<void(const wal::Record&)>& visit_record) {
    for (auto segment = segment_lsns.begin(); segment != segment_lsns.end(); ++segment) {
      if (*segment <= lsn && (segment + 1 == segment_lsns.end() || lsn < segment[1])) {
        lsn = wal::Segment(directory, *segment, File::Mode::kRead).scan_records(visit_record, lsn);
      }
    }
    return lsn;
  };
  const Lsn redo_lsn = node::read_control(backup_directory).value().checkpoint.redo_lsn;
  const Lsn oldest_lsn = segment_lsns.at(0);
  const bool is_intact = scan_from(oldest_lsn, [](const wal::Record&) {}) >= redo_lsn;
  return scan_from(is_intact ? oldest_lsn : redo_lsn, visit);
}

// The archived WAL from the end of a backup to the target.
class WalContinuation {
 public:
  // Throws for a wrong archive or a target before the backup, without reading the row store.
  explicit WalContinuation(const RestoreSource& source)
      : WalContinuation(source, read_backup_end(source.backup_directory),
                        node::read_backup_label(source.backup_directory)) {}

  // Passes the records to `consume_records` in order, and describes their end.
  std::string read_records(const std::function<void(std::string_view)>& consume_records) {
    while (reader_ && !finder_.has_reached_target()) {
      const std::optional<wal::Batch> batch = reader_->read_batch();
      if (!batch) {
        finder_.check_end_of_archive();
        break;
      }
      size_t size = 0;
      for (auto records = batch->iterate_records(); const auto record = records.read_record();) {
        if (!finder_.accept_record(*record)) {
          break;
        }
        size = record->end_lsn - batch->start_lsn;
      }
      consume_records(batch->bytes.substr(0, size));
    }
    return describe_end();
  }

  std::string describe_end() const { return finder_.describe_end(); }

 private:
  WalContinuation(const RestoreSource& source, const archive::LogEnd& end,
                  const std::optional<node::BackupLabel>& label)
      : finder_(source.target, end.position.lsn, label ? std::optional(label->time) : std::nullopt,
                wal::load_term_history(node::get_wal_directory(source.backup_directory))
                    .get_lsn_jumps()) {
    if (!source.archive_directories.empty()) {
      reader_.emplace(source.archive_directories, end);
    }
    scan_backup_wal(source.backup_directory,
                    [this](const wal::Record& record) { finder_.accept_record(record); });
  }

  archive::TargetFinder finder_;
  std::optional<archive::ArchiveReader> reader_;
};

// Writes the backup and the archived WAL into `directory`, and describes their end.
// `store_directories` get only the row store.
std::string restore_files(const RestoreSource& source, const Path& directory,
                          const std::vector<Path>& store_directories = {}) {
  WalContinuation continuation(source);
  copy_backup_files(source.backup_directory, directory, store_directories);
  fs::remove(node::get_backup_label_path(directory));
  node::check_recovery_files(directory);
  wal::Wal wal({.directory = node::get_wal_directory(directory),
                .tail_cache_size = 0,
                .redo_lsn = node::read_control(directory).value().checkpoint.redo_lsn});
  std::string end = continuation.read_records([&](std::string_view records) {
    const wal::LogPosition previous = wal.get_insert_position();
    WALSHIFT_CHECK(wal.append_replicated(previous, records));
    wal.wait_for_flush(subtract_saturating(previous.lsn, kMaxUnflushedSize));
  });
  wal.wait_for_flush(wal.get_insert_position().lsn);
  return end;
}

// Turns the copy in the first node's directory into the first primary of the cluster of `nodes`.
// Returns its term.
Term initialize_first_primary(std::vector<NodeLayout>& nodes) {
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
  wal.begin_term(term, /*is_restore=*/true);
  // With an older backup, the LSNs then jump at the forced election that follows.
  if (wal.get_cluster_version() < kNewestFormatVersion) {
    std::ignore = wal.append_cluster_version(kNewestFormatVersion, term);
  }
  std::ignore = wal.append(wal::RecordType::kMembership,
                           encode_membership(membership, wal.get_cluster_version()), term);
  wal.wait_for_flush(
      wal.append(wal::RecordType::kSlot, encode_command(restore, wal.get_cluster_version()), term)
          .end_lsn);
  // A seed ends at the commit LSN, and must not leave its recipient with the old membership.
  replication::CommitFile(first.data_directory, wal).save_lsn(wal.get_flush_position().lsn);

  node::write_control(first.data_directory, {first.system_identifier, node_id, checkpoint});
  // The other nodes cannot vote until they have caught up with a primary.
  replication::save_vote_file(first.data_directory,
                              {.term = term, .is_recovering = false, .is_primary_forced = true});
  return term;
}

// Gives the first node's WAL to the others, which have its row store.
void initialize_standbys(const std::vector<NodeLayout>& nodes, Term term) {
  const Path& first_directory = nodes.front().configuration.data_directory;
  node::Control control = node::read_control(first_directory).value();
  std::vector<Path> wal_directories;
  for (const NodeLayout& node : nodes | std::views::drop(1)) {
    const server::Configuration& configuration = node.configuration;
    wal_directories.push_back(node::get_wal_directory(configuration.data_directory));
    control.node_id = server::get_member(configuration, configuration.node_name).id;
    node::write_control(configuration.data_directory, control);
    replication::save_vote_file(configuration.data_directory,
                                {.term = term, .is_recovering = true});
  }
  copy_directory(node::get_wal_directory(first_directory), wal_directories);
}

// A node that its own WAL names as the only voter elects itself, without asking its peers.
void check_seeded_membership(const Path& directory, NodeId node_id) {
  const wal::TermHistory history = wal::load_term_history(node::get_wal_directory(directory));
  const consensus::Membership membership =
      consensus::decode_membership(history.get_memberships().back().payload);
  if (std::ranges::all_of(membership.members, [&](const consensus::Member& member) {
        return member.id == node_id || !member.has_vote();
      })) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "cannot seed a node from a backup in which it is the only voter")
        .with_hint("Use a later backup, or walshift backup restore.");
  }
}

}  // namespace

archive::LogEnd read_backup_end(const Path& backup_directory) {
  verify_backup_metadata(backup_directory);
  const Path wal_directory = node::get_wal_directory(backup_directory);
  archive::LogEnd end{node::read_control(backup_directory).value().system_identifier};
  end.position.lsn = scan_backup_wal(backup_directory, [&](const wal::Record& record) {
    end.last_record_checksum = wal::compute_record_checksum(record);
  });
  end.position.term = wal::load_term_history(wal_directory).get_term_at(end.position.lsn);
  return end;
}

void verify_backup(const RestoreSource& source) {
  WalContinuation continuation(source);
  verify_backup_files(source.backup_directory);
  node::check_recovery_files(source.backup_directory);
  const std::string backup_end = continuation.describe_end();
  const std::string end = continuation.read_records([](std::string_view) {});
  fmt::print("OK: the backup is intact, and has every commit up to {}.\n", backup_end);
  if (!source.archive_directories.empty()) {
    fmt::print("OK: the archive continues it without a gap up to {}.\n", end);
  }
}

void restore_backup(const RestoreSource& source, const Path& data_directory,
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
  create_missing_clusters(staging_directory, options);
  std::vector<NodeLayout> nodes = load_nodes(staging_directory);
  const server::Configuration& first = nodes.front().configuration;
  // Nodes on other hosts copy the data from the first one when they start.
  std::vector<Path> standby_directories;
  for (const NodeLayout& node :
       nodes | std::views::drop(options.hosts.empty() ? 1 : nodes.size())) {
    standby_directories.push_back(node.configuration.data_directory);
  }
  const std::string end = restore_files(source, first.data_directory, standby_directories);
  const Term term = initialize_first_primary(nodes);
  if (!standby_directories.empty()) {
    initialize_standbys(nodes, term);
  }
  for (const NodeLayout& node : nodes) {
    node::write_initialization_marker(
        node::get_initialization_marker_path(node.configuration_path));
  }
  const Path directory_name = nodes.front().configuration_path.parent_path().filename();
  sync_directory(staging_directory / directory_name);
  fs::rename(staging_directory / directory_name, data_directory / directory_name);
  sync_directory(data_directory);
  fs::remove(staging_directory);
  sync_directory(data_directory);
  const std::string instruction =
      options.hosts.empty()
          ? "Start it with:"
          : fmt::format(
                "Copy the directory to each host; {} needs \"{}\", which has the "
                "data. Then run on each:",
                nodes.front().get_host(), (directory_name / first.node_name).native());
  fmt::print(
      "Restored the backup into {} with system identifier {}. Its slots are invalidated.\n"
      "It has every commit up to {}.\n"
      "{} walshift cluster up --data-directory {}{}\n",
      nodes.front().get_qualified_name(), first.system_identifier, end, instruction,
      data_directory.native(), options.hosts.empty() ? "" : " --host HOST");
}

void seed_node(const RestoreSource& source, const Path& data_directory,
               std::string_view node_name) {
  const NodeLayout node = select_one_node(data_directory, node_name);
  const server::Configuration& configuration = node.configuration;
  const Path& directory = configuration.data_directory;
  check_file_owners({node});
  if (const uint64_t identifier = read_backup_end(source.backup_directory).system_identifier;
      identifier != configuration.system_identifier) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "the backup belongs to another cluster: it has system identifier {}, expected {}",
                identifier, configuration.system_identifier);
  }
  const File lock_file = node::lock_directory(directory, node::LockHolder::kCommand);
  if (node.has_data()) {
    throw Error(sql_state::kDuplicateObject, "{} already has data", node.get_qualified_name())
        .with_hint(fmt::format("Move \"{}\" away first.", directory.native()));
  }
  const Path seed_directory = replication::get_partial_seed_directory(directory);
  remove_contents(seed_directory);
  const absl::Cleanup seed_remover = [&] { remove_contents(seed_directory); };
  const std::string end = restore_files(source, seed_directory);
  node::Control control = node::read_control(seed_directory).value();
  control.node_id = server::get_member(configuration, configuration.node_name).id;
  check_seeded_membership(seed_directory, control.node_id);
  node::write_control(seed_directory, control);
  // Like an empty node, it neither votes nor answers until it has caught up with a primary.
  const consensus::DurableState vote = replication::load_vote_file(directory);
  replication::save_vote_file(
      directory,
      {.term = std::max<Term>(vote.term, 1), .voted_for = vote.voted_for, .is_recovering = true});
  replication::complete_seed(directory);
  replication::install_seed(directory);
  fmt::print(
      "{} has every commit up to {}.\n"
      "Start it with: walshift cluster up --data-directory {} --node {}\n",
      node.get_qualified_name(), end, data_directory.native(), node.get_qualified_name());
}

}  // namespace walshift::cli
