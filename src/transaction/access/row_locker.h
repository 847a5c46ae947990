#pragma once

#include "transaction/access/key_locker.h"
#include "transaction/access/row_reader.h"

namespace walshift::transaction {

// Locks the rows that a statement changes or selects with a locking clause, by the rules of the
// isolation level.
class RowLocker {
 public:
  RowLocker(TransactionContext& context, Visibility& visibility, RowReader& reader, KeyLocker& keys)
      : context_(context), visibility_(visibility), reader_(reader), keys_(keys) {}

  // Returns nullopt, and keeps no lock, if the row does not exist or is skipped. Needs no earlier
  // read. Under REPEATABLE READ, throws 40001 if the snapshot's version is not the newest.
  std::optional<LockedRow> lock_row(const catalog::Table& table, std::string_view key,
                                    WaitPolicy policy = WaitPolicy::kWait,
                                    RowLockMode mode = RowLockMode::kNoKeyUpdate);

  // Like lock_row, for the row that had `key` at the start of the statement. Follows concurrent
  // updates of the primary key, and returns nullopt after a deletion, even if another row has the
  // key now.
  std::optional<LockedRow> lock_scanned_row(const catalog::Table& table, std::string_view key,
                                            WaitPolicy policy = WaitPolicy::kWait,
                                            RowLockMode mode = RowLockMode::kNoKeyUpdate);

  // Undoes lock_row for a row that was not written, because it fails the statement's condition.
  void unlock_row(const LockedRow& row);

  // Records that the statement's result tells the client something about the values of `row`.
  void reveal_row(const LockedRow& row) { visibility_.reveal_commit(row.dependency_lsn); }

  // If `row` is the unconfirmed version of another transaction, returns its newest confirmed one.
  std::optional<RowValues> read_confirmed_version(const catalog::Table& table,
                                                  const LockedRow& row);

  // For ON CONFLICT: finds the newest row that equals `values` in the unique `index`. If there is
  // none, that key stays locked, so that an insert cannot conflict on `index`.
  bool has_conflicting_row(const catalog::Table& table, const catalog::Index& index,
                           const RowValues& values);
  std::optional<LockedRow> lock_conflicting_row(const catalog::Table& table,
                                                const catalog::Index& index,
                                                const RowValues& values);

 private:
  std::optional<LockedKey> lock_conflicting_key(const catalog::Table& table,
                                                const catalog::Index& index,
                                                const RowValues& values);

  TransactionContext& context_;
  Visibility& visibility_;
  RowReader& reader_;
  KeyLocker& keys_;
};

}  // namespace walshift::transaction
