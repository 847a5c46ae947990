#pragma once

#include "storage/damage.h"
#include "storage/repaired_ranges.h"

namespace walshift::storage {

// Appends one entry to a frame of rows, in which keys ascend.
void append_row(std::string_view key, VersionedValue value, std::string& frame);

// Returns the part of `range` that follows the rows of `frame`. Throws 08P01 unless those ascend
// within `range`.
KeyRange exclude_rows(KeyRange range, std::string_view frame);

// Collects other nodes' rows for the damaged ranges of a frozen store, in its subdirectory
// "repair". The store installs them when it next opens. Not thread-safe. Blocks on the disk.
class RangeRepair {
 public:
  // Discards an earlier, incomplete repair.
  RangeRepair(const Store& store, Damage damage);

  // Returns the keys that still lack their rows in the current range, or nullopt after the last.
  std::optional<KeyRange> find_missing_range() const;

  // Adds the next rows of the missing range, from a snapshot at `lsn`, which must not precede the
  // store's. An empty `frame` ends the range.
  void add_rows(std::string_view frame, Lsn lsn);

  uint64_t get_size() const { return file_size_; }

  // Makes the repair durable. The WAL must be durable and committed up to each snapshot's LSN (I2).
  void complete();

 private:
  const Path directory_;
  const Lsn applied_lsn_;
  Damage damage_;  // Without the ranges, and the part of a range, that have their rows.
  std::vector<RepairedRanges::Entry> parts_;
  File rows_file_;
  uint64_t file_size_ = 0;
};

// Installs the complete repair of a closed store, if there is one. Safe to repeat after a crash.
void install_range_repair(const StoreOptions& options);

}  // namespace walshift::storage
