#pragma once

#include <cstdint>
#include <memory>

namespace rocksdb {
class EventListener;
}

// RocksDB 7.8 can drop a checksum error from a scan or a compaction, and with it the remaining rows
// of a level. The linker routes its block verification through this file, which counts mismatches.
namespace walshift::storage {

// Returns the number of mismatches on the calling thread.
uint64_t get_checksum_mismatch_count();

// Needs the listener from create_compaction_listener.
bool has_current_compaction_read_corrupt_block();
std::shared_ptr<rocksdb::EventListener> create_compaction_listener();

}  // namespace walshift::storage
