#pragma once

#include <string>

#include "common/file.h"
#include "wal/record.h"

namespace walshift::node {

inline Path get_lock_path(const Path& directory) { return directory / "lock"; }
inline Path get_wal_directory(const Path& directory) { return directory / "wal"; }
inline Path get_store_directory(const Path& directory) { return directory / "store"; }
inline Path get_control_path(const Path& directory) { return directory / "control"; }

// Where recovery starts. The row store durably has at least the WAL before `redo_lsn`.
struct Checkpoint {
  Lsn redo_lsn = wal::kFirstLsn;
  bool is_rich = false;    // Whether the last status record before `redo_lsn` is an on record.
  std::string slot_state;  // Of the slot state machine at `redo_lsn`.
};

// The contents of the file "control".
struct Control {
  uint64_t system_identifier = 0;
  NodeId node_id = kNoNode;
  Checkpoint checkpoint;
};

// Returns nullopt for a directory that no node has used.
std::optional<Control> read_control(const Path& directory);
void write_control(const Path& directory, const Control& control);

// The first byte of the lock file that a holder locks. Commands signal only the holder of byte 0.
enum class LockHolder : uint8_t { kNode, kCommand };

// Creates `directory` if it is missing, and returns its lock. Throws 55006 if another process has
// it.
File lock_directory(const Path& directory, LockHolder holder = LockHolder::kNode);

// A node's directory, locked against other processes while this object lives.
class Directory {
 public:
  // Creates the directory and its control file if they are missing, and installs a received seed.
  // Throws 55006 if another process uses it, and 55000 if it belongs to another cluster or node.
  // Throws XX001 if it has been in use and lacks its control file or its WAL.
  Directory(Path path, uint64_t system_identifier, NodeId node_id,
            LockHolder holder = LockHolder::kNode);

  Checkpoint load_checkpoint() const;
  void save_checkpoint(Checkpoint checkpoint) const;

  const Path& get_path() const { return path_; }
  bool is_seeded() const { return is_seeded_; }  // Whether the constructor installed a seed.

 private:
  const Path path_;
  const uint64_t system_identifier_;
  const NodeId node_id_;
  File lock_file_;
  bool is_seeded_ = false;
};

}  // namespace walshift::node
