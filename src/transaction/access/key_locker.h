#pragma once

#include <functional>

#include "transaction/lock/column_directions.h"
#include "transaction/lock_mode.h"
#include "transaction/scan.h"
#include "transaction/visibility.h"

namespace walshift::transaction {

struct LockRequest;
struct RowLocation;
class WriteSet;

// The newest version of a locked row key or unique key. Valid until the next spill.
struct LockedKey {
  std::string_view key;
  std::optional<std::string_view> value;
  Lsn lsn = kInvalidLsn;            // Of the other transaction that wrote `value`.
  Lsn monotonic_lsn = kInvalidLsn;  // For these two, see PendingVersion.
  ColumnDirections directions;
  bool is_written_by_statement = false;
  LockRequest* new_lock = nullptr;
};

// The newest version of a row, locked by the transaction.
struct LockedRow {
  RowValues values;

  // Another transaction wrote this version after the statement's snapshot, so a condition that was
  // checked on a scanned row must be checked again. Only under READ COMMITTED.
  bool is_newer_than_snapshot = false;

  // The current statement wrote this version: UPDATE and DELETE skip it; an upsert raises 21000.
  bool is_written_by_statement = false;

  // For the parts of Transaction. The views and `new_lock` point into `write_set`.
  Lsn dependency_lsn = kInvalidLsn;  // The values are confirmed once this LSN is visible.
  std::string_view key;
  std::string_view encoded_row;
  LockRequest* new_lock = nullptr;
  std::shared_ptr<const WriteSet> write_set;
  bool has_reservations = false;  // `values` includes them, and `encoded_row` does not.
  size_t write_count = SIZE_MAX;  // The transaction's, when it read this version.
};

// Locks the keys of rows and of unique index entries, and finds their newest versions.
class KeyLocker {
 public:
  KeyLocker(TransactionContext& context, Visibility& visibility)
      : context_(context), visibility_(visibility) {}

  // Returns nullopt if the lock is taken, and `should_wait` is false or `is_obsolete` ends the
  // wait.
  std::optional<LockedKey> try_lock_key(std::string_view key, bool should_wait,
                                        RowLockMode mode = RowLockMode::kNoKeyUpdate,
                                        bool is_insert = false,
                                        const std::function<bool()>* is_obsolete = nullptr);
  LockedKey lock_key(std::string_view key, RowLockMode mode = RowLockMode::kNoKeyUpdate) {
    return *try_lock_key(key, /*should_wait=*/true, mode);
  }
  LockedKey lock_new_key(std::string_view key) {
    return *try_lock_key(key, /*should_wait=*/true, RowLockMode::kNoKeyUpdate, /*is_insert=*/true);
  }
  // Returns nullopt if the row leaves `location` during the wait, because the next holder of the
  // lock then has another row. Under REPEATABLE READ, throws like check_row_unchanged instead.
  std::optional<LockedKey> wait_for_row_lock(const RowLocation& location, RowLockMode mode);
  // `lock` may be null.
  void release_lock(LockRequest* lock);

  // `locked` has a value. Only make_locked_row adds the transaction's reservations.
  LockedRow decode_locked_row(const catalog::Table& table, const LockedKey& locked) const;
  LockedRow make_locked_row(const catalog::Table& table, const LockedKey& locked) const;

  // Returns the values of the newest confirmed version of the row at `key`, if it has one.
  std::optional<RowValues> read_confirmed_row(const catalog::Table& table, std::string_view key);

  bool is_in_snapshot(std::string_view key);
  // For a row whose lock another transaction holds: returns true if this statement cannot see it.
  bool is_uncommitted_insert(std::string_view key);

  // Identifies the row that had `key` at the start of the statement.
  RowLocation get_start_location(std::string_view key) const;
  // Returns true if a commit has deleted that row, or given it another key.
  bool has_row_left_key(std::string_view key);

  // For a key that a commit after `location` has written.
  bool conflicts_with_key_share(const RowLocation& location);
  // Throws 40001 if a later commit has changed the row at `location` in conflict with `mode`. Needs
  // no lock.
  void check_row_unchanged(const RowLocation& location, RowLockMode mode);

 private:
  TransactionContext& context_;
  Visibility& visibility_;
};

}  // namespace walshift::transaction
