#pragma once

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "storage/store.h"

namespace walshift::transaction {

// A committed chunked transaction that is not yet wholly in its tables. See overlay.h.
struct Overlay {
  // Returns false if the staged mutation of `key`, should there be one, is already drained.
  bool may_contain(std::string_view key) const;

  Lsn begin_lsn = kInvalidLsn;
  Lsn commit_lsn = kInvalidLsn;
  std::vector<catalog::StorageId> storage_ids;  // Not yet drained. The last is drained first.
  std::string drain_key;                        // The lower keys of storage_ids.back() are drained.
};

// The keys that a chunked transaction has inserted in place, but not committed. See
// apply/block_inserter.h.
struct HiddenVersion {
  Lsn lsn = kInvalidLsn;  // That of all their values.
  bool is_aborted = false;

  bool operator==(const HiddenVersion&) const = default;
};

// The rows and the catalog after all records that end at or before `lsn`. Immutable. Must not
// outlive the store.
struct Snapshot {
  // Both take the LSN of a stored value.
  bool hides_version(Lsn version_lsn) const {
    return std::ranges::count(hidden_versions, version_lsn, &HiddenVersion::lsn) > 0;
  }
  bool includes_version(Lsn version_lsn) const {
    return version_lsn <= lsn && !hides_version(version_lsn);
  }

  Lsn lsn = kInvalidLsn;
  storage::SnapshotPtr rows;
  catalog::CatalogPtr catalog;
  std::vector<Overlay> overlays;  // Of `rows`, in commit order.
  std::vector<HiddenVersion> hidden_versions;
};

using SnapshotPtr = std::shared_ptr<const Snapshot>;

}  // namespace walshift::transaction
