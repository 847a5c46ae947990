#pragma once

#include <optional>
#include <string_view>

#include "common/identifiers.h"
#include "transaction/lock/column_directions.h"

namespace walshift::transaction {

// The value of a key after a commit that is in the WAL but may not be applied yet.
struct PendingVersion {
  Lsn lsn = kInvalidLsn;                  // kInvalidLsn if the store has the newest version.
  std::optional<std::string_view> value;  // nullopt if the commit deleted the key.
  Lsn existence_lsn = kInvalidLsn;  // The last pending commit that created or deleted the key.
  // The pending commits after this one have only applied reservations, which have moved each column
  // in one of `directions`. So the versions between lie between the first and the last.
  Lsn monotonic_lsn = kInvalidLsn;
  ColumnDirections directions;
};

}  // namespace walshift::transaction
