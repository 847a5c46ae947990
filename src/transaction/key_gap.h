#pragma once

#include "storage/store.h"

namespace walshift::transaction {

class Database;

// Reads the newest versions of keys for one transaction. After many absent keys, it finds the gap
// that follows one, so that a load in key order needs no lookup per row. Not thread-safe.
class KeyGap {
 public:
  // Like Database::read_newest_value, for a locked `key` that has no pending version.
  std::optional<Lsn> read_newest_value(const Database& database, std::string_view key,
                                       std::string& value);

 private:
  // Finding a gap costs as much as about ten lookups.
  static constexpr size_t kMinLookupCount = 16;

  void find_gap(const Database& database, std::string_view key);

  // The snapshot with `snapshot_lsn_` has no key in `range_`.
  storage::KeyRange range_;
  Lsn snapshot_lsn_ = kInvalidLsn;

  // The counts of absent keys since find_gap.
  size_t lookup_count_ = 0;
  size_t saved_lookup_count_ = 0;
  size_t max_lookup_count_ = 4 * kMinLookupCount;
};

}  // namespace walshift::transaction
