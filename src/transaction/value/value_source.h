#pragma once

#include "catalog/objects.h"
#include "storage/store.h"
#include "types/external_value.h"

namespace walshift::transaction {

class TermLog;
class WriteSet;

// Returns nullopt if the value is absent from `snapshot`, or if that is null, from the newest
// state.
std::optional<types::Value> find_stored_value(const storage::Store& store,
                                              const storage::SnapshotPtr& snapshot,
                                              catalog::StorageId storage_id,
                                              const types::ValueReference& reference);

// The external values of the rows that a transaction reads. It may outlive the transaction.
class StoredValueSource final : public types::ValueSource {
 public:
  // The commit that wrote a locked row, which need not be in the snapshot or even be applied.
  struct NewerCommit {
    std::shared_ptr<const TermLog> term_log;
    Lsn lsn;
  };

  StoredValueSource(const storage::Store& store, storage::SnapshotPtr snapshot,
                    catalog::StorageId storage_id,
                    std::optional<NewerCommit> newer_commit = std::nullopt)
      : store_(store),
        snapshot_(std::move(snapshot)),
        storage_id_(storage_id),
        newer_commit_(std::move(newer_commit)) {}

  types::Value read_value(const types::ValueReference& reference) const override;

  catalog::StorageId get_storage_id() const { return storage_id_; }

 private:
  const storage::Store& store_;
  const storage::SnapshotPtr snapshot_;
  const catalog::StorageId storage_id_;
  const std::optional<NewerCommit> newer_commit_;
};

// Makes the external values of a decoded row readable. Those among the first `write_count` writes
// of `write_set` are copied at once, because a rollback can remove them. `write_set` may be null.
void bind_external_values(std::span<const types::Value> values, types::ColumnMask skipped_columns,
                          const std::shared_ptr<const StoredValueSource>& source,
                          const WriteSet* write_set, size_t write_count);

}  // namespace walshift::transaction
