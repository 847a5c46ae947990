// The locks of rows and unique keys, and the newest versions that they protect.

#include <algorithm>

#include "transaction/conflict_errors.h"
#include "transaction/database.h"
#include "transaction/keys.h"
#include "transaction/overlay.h"
#include "transaction/primary_state.h"

namespace walshift::transaction {
namespace {

std::nullopt_t handle_unavailable_row(const catalog::Table& table, WaitPolicy policy) {
  if (policy == WaitPolicy::kError) {
    throw Error(sql_state::kLockNotAvailable, "could not obtain lock on row in relation \"{}\"",
                table.name);
  }
  return std::nullopt;
}

bool have_equal_keys(const catalog::Table& table, const RowValues& left, const RowValues& right) {
  return std::ranges::all_of(table.list_indexes(), [&](const catalog::Index* index) {
    return !is_referenceable(*index) || std::ranges::all_of(index->columns, [&](auto number) {
      return left[number - 1] == right[number - 1];
    });
  });
}

}  // namespace

std::optional<Transaction::LockedKey> Transaction::try_lock_key(
    std::string_view key, bool should_wait, RowLockMode mode, bool is_insert,
    const std::function<bool()>* is_obsolete) {
  use_snapshot();
  Workspace& workspace = get_workspace();
  const WriteSet& write_set = workspace.get_write_set();
  if (const Write* write = write_set.find_write(key)) {
    // A write implies every weaker mode.
    if (mode == RowLockMode::kUpdate &&
        !workspace.lock_key(key, should_wait, get_lock_deadline(), mode, nullptr)) {
      return std::nullopt;
    }
    LockedKey locked{.key = write->key,
                     .value = write->value,
                     .is_written_by_statement = write->index >= view_.write_count};
    if (write_set.is_spilled(*write)) {
      locked.key = workspace.copy_bytes(key);
      if (write->value) {
        locked.value = workspace.copy_bytes(*write->value);
      }
    }
    return locked;
  }
  // Storage that this transaction created is empty in the store and invisible to others.
  if (!committed_catalog_->find_storage_owner(get_storage_id(key))) {
    return LockedKey{workspace.copy_bytes(key)};
  }
  auto lock = is_insert ? workspace.try_append_lock(key) : std::nullopt;
  if (!lock) {
    lock = workspace.lock_key(key, should_wait, get_lock_deadline(), mode, is_obsolete);
  }
  if (!lock) {
    return std::nullopt;
  }
  PendingVersion version = lock->pending_version;
  // A chunked commit does not replace the pending versions that it overwrites.
  if (version.lsn != kInvalidLsn && version.lsn < database_.chunked_commit_lsn_) [[unlikely]] {
    version = {};
  }
  if (version.lsn != kInvalidLsn) {
    dependency_lsn_ = std::max(dependency_lsn_, version.lsn);
    revealed_lsn_ = std::max(revealed_lsn_, version.existence_lsn);
  } else if (const auto lsn = workspace.get_key_gap().read_newest_value(
                 database_, key, workspace.get_value_buffer())) {
    version = {*lsn, workspace.get_value_buffer()};
  }
  primary_state_->check_not_superseded();
  if (version.value) {
    version.value = workspace.copy_bytes(*version.value);
  } else if (is_repeatable_read() && is_in_snapshot(key)) {
    // Also for an insert: the snapshot's index entries would lead to the new row.
    throw_concurrent_write("delete");
  }
  return LockedKey{.key = workspace.copy_bytes(key),
                   .value = version.value,
                   .lsn = version.lsn,
                   .new_lock = lock->new_lock};
}

// Returns nullopt if the row leaves `location` during the wait, because the next holder of the lock
// then has another row. Under REPEATABLE READ, throws like check_row_unchanged instead.
std::optional<Transaction::LockedKey> Transaction::wait_for_row_lock(const RowLocation& location,
                                                                     RowLockMode mode) {
  if (is_repeatable_read()) {
    get_workspace().enable_rechecks_after_writes();
  }
  const std::function<bool()> is_obsolete = [&] {
    if (is_repeatable_read()) {
      check_row_unchanged(location, mode);
      return false;
    }
    const auto next_location = primary_state_->get_key_update_log().find_next_location(location);
    if (next_location) {
      reveal_commit(next_location->lsn);
    }
    return next_location.has_value();
  };
  return try_lock_key(location.key, /*should_wait=*/true, mode, /*is_insert=*/false, &is_obsolete);
}

void Transaction::reveal_commit(Lsn commit_lsn) {
  dependency_lsn_ = std::max(dependency_lsn_, commit_lsn);
  revealed_lsn_ = std::max(revealed_lsn_, commit_lsn);
}

void Transaction::upgrade_row_lock(std::string_view key) {
  try_lock_key(key, /*should_wait=*/true, RowLockMode::kUpdate);
}

void Transaction::release_lock(LockRequest* lock) {
  if (lock != nullptr) {
    primary_state_->get_lock_table().release_lock(*lock);
  }
}

void Transaction::unlock_row(const LockedRow& row) {
  reveal_row(row);
  release_lock(row.new_lock);
}

void Transaction::reveal_row(const LockedRow& row) {
  revealed_lsn_ = std::max(revealed_lsn_, row.dependency_lsn);
}

std::optional<RowValues> Transaction::read_confirmed_version(const catalog::Table& table,
                                                             const LockedRow& row) {
  std::string& buffer = workspace_->get_value_buffer();
  if (row.dependency_lsn <= database_.applied_watermark_.get_lsn() ||
      workspace_->get_write_set().find_write(row.key) != nullptr ||
      !database_.read_newest_value(row.key, buffer)) {
    return std::nullopt;
  }
  primary_state_->check_not_superseded();
  RowValues values;
  table.decode_row(buffer, values);
  return values;
}

bool Transaction::is_in_snapshot(std::string_view key) {
  return read_value(database_.store_, *view_.snapshot, key, workspace_->get_value_buffer())
      .has_value();
}

// Returns true if another transaction holds the lock of a row that this statement cannot see.
// The cheap tests come first, so that the wait for a frequently updated row involves no read.
bool Transaction::is_uncommitted_insert(std::string_view key) {
  if (primary_state_->get_lock_table().get_pending_lsn(key) != kInvalidLsn || is_in_snapshot(key)) {
    return false;
  }
  primary_state_->check_not_superseded(prepare_read().snapshot->lsn);
  return !is_in_snapshot(key);
}

RowLocation Transaction::get_start_location(std::string_view key) const {
  const Lsn lsn = view_.snapshot->lsn;
  return {std::string(key), is_repeatable_read() ? lsn : std::max(lsn, view_.dependency_lsn)};
}

bool Transaction::has_row_left_key(std::string_view key) {
  return primary_state_->get_key_update_log()
      .find_next_location(get_start_location(key))
      .has_value();
}

// For a key that a commit after `location` has written.
bool Transaction::conflicts_with_key_share(const RowLocation& location) {
  // The logs need not reach back to an imported snapshot.
  return (is_repeatable_read() && snapshot_retention_ == nullptr) ||
         primary_state_->get_key_update_log().find_next_location(location) ||
         primary_state_->get_exclusive_update_log().find_next_location(location);
}

// Throws 40001 if a later commit has changed the row at `location` in conflict with `mode`. Needs
// no lock.
void Transaction::check_row_unchanged(const RowLocation& location, RowLockMode mode) {
  // A version is pending until the store has it, so this order misses none.
  const Lsn pending_lsn = primary_state_->get_lock_table().get_pending_lsn(location.key);
  const std::optional<Lsn> stored_lsn =
      database_.read_newest_value(location.key, workspace_->get_value_buffer());
  if (std::max(pending_lsn, stored_lsn.value_or(kMaxLsn)) <= location.lsn ||
      (mode == RowLockMode::kKeyShare && !conflicts_with_key_share(location))) {
    return;
  }
  reveal_commit(pending_lsn);
  const auto next_location = primary_state_->get_key_update_log().find_next_location(location);
  throw_concurrent_write(next_location && next_location->key.empty() ? "delete" : "update");
}

std::optional<LockedRow> Transaction::lock_row(const catalog::Table& table, std::string_view key,
                                               WaitPolicy policy, RowLockMode mode) {
  check_writable("a command that locks rows");
  get_workspace().spill_if_due();
  std::optional<LockedKey> locked = try_lock_key(key, /*should_wait=*/false, mode);
  if (!locked) {
    // Another transaction can hold kKeyShare on a row that this one has written, or inserted.
    if (workspace_->get_write_set().find_write(key) == nullptr) {
      if (is_repeatable_read() ? !is_in_snapshot(key)
                               : is_uncommitted_insert(key) || has_row_left_key(key)) {
        return std::nullopt;
      }
      if (is_repeatable_read()) {
        check_row_unchanged(get_start_location(key), mode);
      }
    }
    if (policy != WaitPolicy::kWait) {
      return handle_unavailable_row(table, policy);
    }
    locked = wait_for_row_lock(get_start_location(key), mode);
    if (!locked) {
      return std::nullopt;
    }
  }
  // An update that keeps the keys does not conflict with kKeyShare, so the snapshot's row stands.
  if (mode == RowLockMode::kKeyShare && locked->value && locked->lsn > view_.snapshot->lsn) {
    LockedRow row{.key = locked->key,
                  .new_lock = locked->new_lock,
                  .write_set = workspace_->share_write_set()};
    if (read_row(table, key, row.values) && !conflicts_with_key_share(get_start_location(key)) &&
        have_equal_keys(table, row.values, make_locked_row(table, *locked).values)) {
      return row;
    }
  }
  if (locked->value && !(is_repeatable_read() && locked->lsn > view_.snapshot->lsn)) {
    return make_locked_row(table, *locked);
  }
  release_lock(locked->new_lock);
  if (locked->value && is_in_snapshot(key)) {
    throw_concurrent_write("update");
  }
  return std::nullopt;
}

LockedRow Transaction::make_locked_row(const catalog::Table& table, const LockedKey& locked) const {
  // An own write can derive from any pending version that the transaction has seen.
  const bool is_own_write = locked.lsn == kInvalidLsn;
  LockedRow row{{},
                locked.lsn > view_.snapshot->lsn,
                locked.is_written_by_statement,
                is_own_write ? dependency_lsn_ : std::min(locked.lsn, dependency_lsn_),
                locked.key,
                *locked.value,
                locked.new_lock,
                workspace_->share_write_set()};
  table.decode_row(row.encoded_row, row.values);
  return row;
}

std::optional<LockedRow> Transaction::lock_scanned_row(const catalog::Table& table,
                                                       std::string_view key, WaitPolicy policy,
                                                       RowLockMode mode) {
  std::optional<LockedRow> row = lock_row(table, key, policy, mode);
  const bool is_scanned_version =
      row && !row->is_newer_than_snapshot && !row->is_written_by_statement;
  if (is_scanned_version || is_repeatable_read() ||
      workspace_->get_write_set().find_write(key, view_.write_count) != nullptr) {
    return row;
  }
  const KeyUpdateLog& log = primary_state_->get_key_update_log();
  RowLocation location = get_start_location(key);
  while (auto next_location = log.find_next_location(location)) {
    if (row) {
      unlock_row(*std::exchange(row, std::nullopt));
    }
    for (; next_location; next_location = log.find_next_location(location)) {
      location = *std::move(next_location);
      if (location.key.empty()) {
        reveal_commit(location.lsn);
        return std::nullopt;
      }
    }
    // The commit releases one key after another, and kKeyShare does not wait for the new one.
    primary_state_->wait_until_visible(location.lsn);
    const auto locked = policy == WaitPolicy::kWait
                            ? wait_for_row_lock(location, mode)
                            : try_lock_key(location.key, /*should_wait=*/false, mode);
    if (!locked && policy == WaitPolicy::kWait) {
      continue;
    }
    if (!locked) {
      return handle_unavailable_row(table, policy);
    }
    if (locked->value) {
      row = make_locked_row(table, *locked);
      row->is_newer_than_snapshot = true;
    } else {
      release_lock(locked->new_lock);
    }
  }
  return row;
}

// Returns nullopt if no row has the key of `values`.
std::optional<Transaction::LockedKey> Transaction::lock_conflicting_key(const catalog::Table& table,
                                                                        const catalog::Index& index,
                                                                        const RowValues& values) {
  check_writable("INSERT");
  get_workspace().spill_if_due();
  const auto key = make_unique_key(table, index, values, options_.index_evaluator);
  if (!key) {
    return std::nullopt;
  }
  remove_outdated_entry(table, index, *key, /*written_row_key=*/{});
  LockedKey locked = lock_key(*key);
  if (!locked.value) {
    const auto value = find_missing_entry_value(table, index, *key, /*ignored_row_key=*/{});
    if (!value) {
      return std::nullopt;
    }
    locked.value = workspace_->copy_bytes(*value);
  }
  if (is_repeatable_read() && locked.lsn > view_.snapshot->lsn) {
    throw_concurrent_write("update");
  }
  return locked;
}

bool Transaction::has_conflicting_row(const catalog::Table& table, const catalog::Index& index,
                                      const RowValues& values) {
  const auto locked = lock_conflicting_key(table, index, values);
  if (locked) {
    release_lock(locked->new_lock);
  }
  return locked.has_value();
}

std::optional<LockedRow> Transaction::lock_conflicting_row(const catalog::Table& table,
                                                           const catalog::Index& index,
                                                           const RowValues& values) {
  while (const auto entry = lock_conflicting_key(table, index, values)) {
    if (is_primary_key(index)) {
      return make_locked_row(table, *entry);
    }
    // Other writers lock a row before its unique keys, so the opposite order could deadlock.
    release_lock(entry->new_lock);
    const LockedKey locked = lock_key(get_indexed_row_key(table, index, entry->key, *entry->value));
    if (locked.value) {
      LockedRow row = make_locked_row(table, locked);
      if (make_unique_key(table, index, row.values, options_.index_evaluator) == entry->key) {
        if (is_repeatable_read() && row.is_newer_than_snapshot) {
          throw_concurrent_write("update");
        }
        return row;
      }
    }
    release_lock(locked.new_lock);
    runtime::yield_if_due();
  }
  return std::nullopt;
}

}  // namespace walshift::transaction
