#pragma once

#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "decoding/decoder.h"

namespace walshift::server {

struct ReplicationCommand {
  enum class Kind {
    kIdentifySystem,
    kCreateSlot,
    kAlterSlot,
    kDropSlot,
    kReadSlot,
    kStartReplication,
    kBackup
  };
  enum class SnapshotAction { kExport, kUse, kNothing };

  Kind kind = Kind::kIdentifySystem;
  std::string slot_name;
  std::string plugin;
  bool is_temporary = false;
  bool is_failover = false;
  bool is_two_phase = false;
  SnapshotAction snapshot_action = SnapshotAction::kExport;
  bool wait_if_active = false;
  Lsn start_lsn = kInvalidLsn;
  decoding::PluginOptions plugin_options;
  std::set<uint64_t> known_fingerprints;  // Of the files that a backup omits.
  bool is_parallel = false;
  std::optional<uint64_t> export_id;  // Selects the files of a parallel backup in another session.
};

// Returns true if `text` starts with the keyword of a replication command, and so is not SQL.
bool is_replication_command(std::string_view text);

// Throws 42601 for bad syntax, and 0A000 for physical replication.
ReplicationCommand parse_replication_command(std::string_view text);

}  // namespace walshift::server
