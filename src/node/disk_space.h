#pragma once

#include "common/arithmetic.h"
#include "common/file.h"

namespace walshift::node {

struct DiskSpace {
  uint64_t available_size = 0;
  // With less than this available, the node invalidates slots and takes checkpoints to remove WAL.
  uint64_t reserve_size = 0;

  // A flush that runs out of space waits for it, and cannot be cancelled.
  bool can_take_checkpoint() const { return available_size > reserve_size / 8; }

  // A large transaction fails well before the node would invalidate slots to free space.
  uint64_t get_usable_size() const {
    return subtract_saturating(available_size, reserve_size * 3 / 2);
  }

  // Returns how much WAL the node may retain for members and archives that lag, if its WAL now has
  // `wal_size` bytes. The remaining quarter is for compactions and large transactions.
  uint64_t get_wal_keep_size(uint64_t wal_size) const {
    return subtract_saturating(wal_size + available_size, 2 * reserve_size) / 4 * 3;
  }
};

// Returns the space of the file system, or of the process's user or group quota if that is less.
DiskSpace get_disk_space(const Path& directory);

}  // namespace walshift::node
