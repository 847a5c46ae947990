#pragma once

#include "consensus/boot_scoped_state.h"
#include "replication/options.h"
#include "wal/wal.h"

namespace walshift::replication {

// Keeps a node's BootScopedState in POSIX shared memory, so that an update is a store and a reboot
// erases it. Open it after binding the peer address, which excludes a second process of the same
// node.
class BootStateFile {
 public:
  // If the file is unusable, it logs the cause, and the BootScopedState lasts only as long as this
  // object.
  BootStateFile(const Options& options, const wal::Wal& wal);
  BootStateFile(const BootStateFile&) = delete;
  BootStateFile& operator=(const BootStateFile&) = delete;
  ~BootStateFile();

  consensus::BootScopedState& get_boot_state() { return contents_->boot_state; }

  // Returns whether the node has stored WAL in `directory` since the machine booted.
  static bool has_stored_wal(const Options& options, const Path& directory);

  // Has the effect of a reboot on the node's next start.
  static void remove_file(const Options& options);

 private:
  struct Contents {
    uint64_t directory_checksum = 0;  // Of the path of the data directory, and of this layout.
    int64_t padding = 0;              // Keeps the layout of release 0.3.0.
    consensus::BootScopedState boot_state;
  };

  Contents private_contents_;
  Contents* contents_ = &private_contents_;
};

}  // namespace walshift::replication
