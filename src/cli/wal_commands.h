#pragma once

#include "common/file.h"

// `walshift wal`. Both commands only read, so the node may be running.
namespace walshift::cli {

// Prints one line for each record.
void dump_wal(const Path& node_directory);

// Prints a summary, or throws XX001 for the first violation.
void verify_wal(const Path& node_directory);

}  // namespace walshift::cli
