#pragma once

#include "common/file.h"

namespace walshift::storage {

// Reads a table file of an exported store, and throws XX001 for a wrong checksum. Ignores the other
// files, which opening the store verifies. Blocks on the disk.
void verify_store_file(const Path& path);

}  // namespace walshift::storage
