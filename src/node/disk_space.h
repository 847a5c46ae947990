#pragma once

#include "common/file.h"
#include "disk/policy.h"

namespace walshift::node {

// Returns the space of the file system, or of the process's user or group quota if that is less.
disk::Space get_disk_space(const Path& directory);

}  // namespace walshift::node
