#pragma once

#include <algorithm>

#include "common/file.h"
#include "common/injection.h"

namespace walshift::node {

struct DiskSpace {
  uint64_t available_size = 0;
  // With less than this available, the node invalidates slots and takes checkpoints to remove WAL.
  uint64_t reserve_size = 0;

  // A flush that runs out of space waits for it, and cannot be cancelled.
  bool can_take_checkpoint() const { return available_size > reserve_size / 8; }
};

inline DiskSpace get_disk_space(const Path& directory) {
  constexpr uint64_t kMaxReserveSize = uint64_t{1} << 30;
  const std::filesystem::space_info space = std::filesystem::space(directory);
  return {injection::is_held("disk_full") ? 0 : space.available,
          std::min<uint64_t>(kMaxReserveSize, space.capacity / 10)};
}

}  // namespace walshift::node
