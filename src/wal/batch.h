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
  size_t unread_record_size = 0;  // Set if `bytes` is empty because the first record is too large.

  Lsn get_end_lsn() const { return start_lsn + bytes.size(); }
  RecordIterator iterate_records() const { return {bytes, start_lsn}; }
};

}  // namespace walshift::wal
