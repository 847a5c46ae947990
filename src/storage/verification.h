#pragma once

#include "common/file.h"

namespace walshift::storage {

// Reads a file of an exported store, and throws XX001 for a wrong checksum. The manifest is read
// with the file CURRENT. Blocks on the disk.
void verify_store_file(const Path& path);

}  // namespace walshift::storage
