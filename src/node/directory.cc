#include "node/directory.h"

#include "common/bytes.h"
#include "common/log.h"
#include "replication/reseed.h"
#include "replication/vote_file.h"

namespace walshift::node {
namespace {

constexpr std::string_view kControlFileName = "control";
constexpr uint32_t kControlFormatVersion = 1;

File lock_directory(const Path& directory) {
  if (create_directories_durably(directory)) {
    std::filesystem::permissions(directory, std::filesystem::perms::owner_all);
  }
  File file(get_lock_path(directory), File::Mode::kReadWrite);
  if (!file.try_lock()) {
    throw Error(sql_state::kObjectInUse, "data_directory \"{}\" is in use by process {}",
                directory.native(), file.get_lock_holder().value_or(0))
        .with_hint("Stop that process, or give this node another data_directory.");
  }
  sync_directory(directory);  // The previous process may have ended just after a rename.
  return file;
}

}  // namespace

std::optional<Control> read_control(const Path& directory) {
  const auto payload = read_state_file(directory / kControlFileName, kControlFormatVersion);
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
  write_state_file(directory / kControlFileName, kControlFormatVersion, payload);
}

void quarantine_data(const Path& directory) {
  const File lock_file = lock_directory(directory);
  // This comes first, so that the node distrusts its disk wherever a crash occurs. A nonzero term
  // keeps members that have all lost their data from starting a new, empty cluster.
  replication::save_vote_file(directory, {.term = 1, .is_recovering = true});
  const Path quarantine_directory = get_quarantine_directory(directory);
  std::filesystem::create_directory(quarantine_directory);
  for (const Path& path : {directory / kControlFileName, get_store_directory(directory),
                           get_wal_directory(directory)}) {
    const Path target_path = quarantine_directory / path.filename();
    if (std::filesystem::exists(target_path)) {
      std::filesystem::remove_all(path);  // An unfinished recovery copied it from a peer.
    } else if (std::filesystem::exists(path)) {
      std::filesystem::rename(path, target_path);
    }
    sync_directory(directory);
  }
  log_warning("moved the corrupt files to \"{}\"; recovering from the other members",
              quarantine_directory.native());
}

Directory::Directory(Path path, uint64_t system_identifier, NodeId node_id)
    : path_(std::move(path)),
      system_identifier_(system_identifier),
      node_id_(node_id),
      lock_file_(lock_directory(path_)) {
  if (replication::install_seed(path_)) {
    log_info("installed the seed");
    is_seeded_ = true;
  }
  const std::optional<Control> control = read_control(path_);
  if (!control) {
    save_checkpoint({});
  } else if (control->system_identifier != system_identifier || control->node_id != node_id) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "data_directory \"{}\" belongs to member {} of system_identifier {}, but the "
                "configuration is for member {} of system_identifier {}",
                path_.native(), control->node_id, control->system_identifier, node_id,
                system_identifier)
        .with_hint("Use this node's own directory, or an empty one.");
  }
}

Checkpoint Directory::load_checkpoint() const { return read_control(path_).value().checkpoint; }

void Directory::save_checkpoint(Checkpoint checkpoint) const {
  write_control(path_, {system_identifier_, node_id_, std::move(checkpoint)});
}

}  // namespace walshift::node
