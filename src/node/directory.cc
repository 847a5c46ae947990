#include "node/directory.h"

#include "common/bytes.h"
#include "common/log.h"
#include "replication/reseed.h"
#include "replication/vote_file.h"

namespace walshift::node {
namespace {

constexpr uint32_t kControlFormatVersion = 1;

// A new node creates its control file, its WAL and its row store, in this order, and then votes.
void check_required_files(const Path& directory) {
  const consensus::DurableState vote = replication::load_vote_file(directory);
  bool is_required = (vote.term > 0 && !vote.is_recovering) ||
                     std::filesystem::exists(get_store_directory(directory));
  for (const Path& path : {get_wal_directory(directory), get_control_path(directory)}) {
    if (std::filesystem::exists(path)) {
      is_required = true;
    } else if (is_required) {
      throw Error(sql_state::kDataCorrupted, "\"{}\" is missing", path.native());
    }
  }
}

}  // namespace

File lock_directory(const Path& directory, LockHolder holder) {
  if (create_directories_durably(directory)) {
    std::filesystem::permissions(directory, std::filesystem::perms::owner_all);
  }
  File file(get_lock_path(directory), File::Mode::kReadWrite);
  if (!file.try_lock(static_cast<uint64_t>(holder))) {
    throw Error(sql_state::kObjectInUse, "data_directory \"{}\" is in use by process {}",
                directory.native(),
                file.get_lock_holder(static_cast<uint64_t>(LockHolder::kCommand)).value_or(0))
        .with_hint("Stop that process, or give this node another data_directory.");
  }
  sync_directory(directory);  // The previous process may have ended just after a rename.
  return file;
}

std::optional<Control> read_control(const Path& directory) {
  const auto payload = read_state_file(get_control_path(directory), kControlFormatVersion);
  if (!payload) {
    return std::nullopt;
  }
  ByteReader reader(*payload);
  return Control{.system_identifier = reader.read_fixed<uint64_t>(),
                 .node_id = reader.read_fixed<NodeId>(),
                 .checkpoint = {reader.read_fixed<Lsn>(), reader.read_fixed<bool>(),
                                std::string(reader.read_string())}};
}

void write_control(const Path& directory, const Control& control) {
  std::string payload;
  ByteWriter writer(payload);
  writer.write_fixed(control.system_identifier);
  writer.write_fixed(control.node_id);
  writer.write_fixed(control.checkpoint.redo_lsn);
  writer.write_fixed(control.checkpoint.is_rich);
  writer.write_string(control.checkpoint.slot_state);
  write_state_file(get_control_path(directory), kControlFormatVersion, payload);
}

Directory::Directory(Path path, uint64_t system_identifier, NodeId node_id, LockHolder holder)
    : path_(std::move(path)),
      system_identifier_(system_identifier),
      node_id_(node_id),
      lock_file_(lock_directory(path_, holder)) {
  if (replication::install_seed(path_)) {
    log_info("installed the seed");
    is_seeded_ = true;
  }
  const std::optional<Control> control = read_control(path_);
  if (control && (control->system_identifier != system_identifier || control->node_id != node_id)) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "data_directory \"{}\" belongs to member {} of system_identifier {}, but the "
                "configuration is for member {} of system_identifier {}",
                path_.native(), control->node_id, control->system_identifier, node_id,
                system_identifier)
        .with_hint("Use this node's own directory, or an empty one.");
  }
  check_required_files(path_);
  if (!control) {
    save_checkpoint({});
  }
}

Checkpoint Directory::load_checkpoint() const { return read_control(path_).value().checkpoint; }

void Directory::save_checkpoint(Checkpoint checkpoint) const {
  write_control(path_, {system_identifier_, node_id_, std::move(checkpoint)});
}

}  // namespace walshift::node
