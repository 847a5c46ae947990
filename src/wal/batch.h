#pragma once

#include <memory>
#include <string_view>

#include "wal/record.h"

namespace walshift::wal {

// Consecutive whole records with verified checksums.
struct Batch {
  Lsn start_lsn = kInvalidLsn;
  std::string_view bytes;
  std::shared_ptr<const void> owner;  // Keeps `bytes` alive.

  Lsn get_end_lsn() const { return start_lsn + bytes.size(); }
  RecordIterator iterate_records() const { return {bytes, start_lsn}; }
};

// Returns the longest prefix of the whole records `bytes` that has at most `max_size` bytes, or
// else the first record.
std::string_view limit_records(std::string_view bytes, size_t max_size);

}  // namespace walshift::wal
