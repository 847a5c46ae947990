#include "transaction/access/row_locker.h"

#include "transaction/access/outdated_keys.h"
#include "transaction/conflict_errors.h"
#include "transaction/database.h"
#include "transaction/keys.h"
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

std::optional<LockedRow> RowLocker::lock_row(const catalog::Table& table, std::string_view key,
                                             WaitPolicy policy, RowLockMode mode) {
  context_.check_writable("a command that locks rows");
  context_.get_write_state().spill_if_due();
  std::optional<LockedKey> locked = keys_.try_lock_key(key, /*should_wait=*/false, mode);
  if (!locked) {
    // Another transaction can hold kKeyShare on a row that this one has written, or inserted.
    if (context_.get_write_state().get_write_set().find_write(key) == nullptr) {
      if (context_.is_repeatable_read()
              ? !keys_.is_in_snapshot(key)
              : keys_.is_uncommitted_insert(key) || keys_.has_row_left_key(key)) {
        return std::nullopt;
      }
      if (context_.is_repeatable_read()) {
        keys_.check_row_unchanged(keys_.get_start_location(key), mode);
      }
    }
    if (policy != WaitPolicy::kWait) {
      return handle_unavailable_row(table, policy);
    }
    locked = keys_.wait_for_row_lock(keys_.get_start_location(key), mode);
    if (!locked) {
      return std::nullopt;
    }
  }
  // An update that keeps the keys does not conflict with kKeyShare, so the snapshot's row stands.
  if (mode == RowLockMode::kKeyShare && locked->value &&
      locked->lsn > visibility_.get_snapshot_lsn()) {
    LockedRow row{.key = locked->key,
                  .new_lock = locked->new_lock,
                  .write_set = context_.get_write_state().share_write_set()};
    if (reader_.read_row(table, key, row.values) &&
        !keys_.conflicts_with_key_share(keys_.get_start_location(key)) &&
        have_equal_keys(table, row.values, keys_.make_locked_row(table, *locked).values)) {
      return row;
    }
  }
  if (locked->value &&
      !(context_.is_repeatable_read() && locked->lsn > visibility_.get_snapshot_lsn())) {
    return keys_.make_locked_row(table, *locked);
  }
  keys_.release_lock(locked->new_lock);
  if (locked->value && keys_.is_in_snapshot(key)) {
    throw_concurrent_write("update");
  }
  return std::nullopt;
}

std::optional<LockedRow> RowLocker::lock_scanned_row(const catalog::Table& table,
                                                     std::string_view key, WaitPolicy policy,
                                                     RowLockMode mode) {
  std::optional<LockedRow> row = lock_row(table, key, policy, mode);
  const bool is_scanned_version =
      row && !row->is_newer_than_snapshot && !row->is_written_by_statement;
  if (is_scanned_version || context_.is_repeatable_read() ||
      context_.get_write_state().get_write_set().find_write(
          key, visibility_.get_view().write_count) != nullptr) {
    return row;
  }
  PrimaryState& state = context_.get_primary_state();
  const KeyUpdateLog& log = state.get_key_update_log();
  RowLocation location = keys_.get_start_location(key);
  while (auto next_location = log.find_next_location(location)) {
    if (row) {
      unlock_row(*std::exchange(row, std::nullopt));
    }
    for (; next_location; next_location = log.find_next_location(location)) {
      location = *std::move(next_location);
      if (location.key.empty() || location.key == kMovedRowKey) {
        visibility_.add_dependency(location.lsn);
        visibility_.reveal_commit(location.lsn);
        if (!location.key.empty()) {
          throw Error(
              sql_state::kSerializationFailure,
              "tuple to be locked was already moved to another partition due to concurrent update");
        }
        return std::nullopt;
      }
    }
    // The commit releases one key after another, and kKeyShare does not wait for the new one.
    state.wait_until_visible(location.lsn);
    const auto locked = policy == WaitPolicy::kWait
                            ? keys_.wait_for_row_lock(location, mode)
                            : keys_.try_lock_key(location.key, /*should_wait=*/false, mode);
    if (!locked && policy == WaitPolicy::kWait) {
      continue;
    }
    if (!locked) {
      return handle_unavailable_row(table, policy);
    }
    if (locked->value) {
      row = keys_.make_locked_row(table, *locked);
      row->is_newer_than_snapshot = true;
    } else {
      keys_.release_lock(locked->new_lock);
    }
  }
  return row;
}

void RowLocker::unlock_row(const LockedRow& row) {
  reveal_row(row);
  // A function in the statement's condition can have written the row under this lock.
  if (row.new_lock != nullptr &&
      context_.get_write_state().get_write_set().find_write(row.key) == nullptr) {
    keys_.release_lock(row.new_lock);
  }
}

std::optional<RowValues> RowLocker::read_confirmed_version(const catalog::Table& table,
                                                           const LockedRow& row) {
  if (row.dependency_lsn <= context_.get_database().get_applied_watermark().get_lsn() ||
      row.has_reservations ||
      context_.get_write_state().get_write_set().find_write(row.key) != nullptr) {
    return std::nullopt;
  }
  return keys_.read_confirmed_row(table, row.key);
}

// Returns nullopt if no row has the key of `values`.
std::optional<LockedKey> RowLocker::lock_conflicting_key(const catalog::Table& table,
                                                         const catalog::Index& index,
                                                         const RowValues& values) {
  context_.check_writable("INSERT");
  context_.get_write_state().spill_if_due();
  const auto key = make_unique_key(table, index, values, context_.get_options().index_evaluator);
  if (!key || index.is_loading()) {
    return std::nullopt;
  }
  OutdatedKeyResolver resolver(context_, visibility_, reader_, keys_);
  resolver.remove_outdated_entry(table, index, *key, /*written_row_key=*/{});
  LockedKey locked = keys_.lock_key(*key);
  if (!locked.value) {
    const auto value =
        resolver.find_missing_entry_value(table, index, *key, /*ignored_row_key=*/{});
    if (!value) {
      return std::nullopt;
    }
    locked.value = context_.get_write_state().copy_bytes(*value);
  }
  if (context_.is_repeatable_read() && locked.lsn > visibility_.get_snapshot_lsn()) {
    throw_concurrent_write("update");
  }
  return locked;
}

bool RowLocker::has_conflicting_row(const catalog::Table& table, const catalog::Index& index,
                                    const RowValues& values) {
  const auto locked = lock_conflicting_key(table, index, values);
  if (locked) {
    keys_.release_lock(locked->new_lock);
  }
  return locked.has_value();
}

std::optional<LockedRow> RowLocker::lock_conflicting_row(const catalog::Table& table,
                                                         const catalog::Index& index,
                                                         const RowValues& values) {
  while (const auto entry = lock_conflicting_key(table, index, values)) {
    if (is_primary_key(index)) {
      return keys_.make_locked_row(table, *entry);
    }
    // Other writers lock a row before its unique keys, so the opposite order could deadlock.
    keys_.release_lock(entry->new_lock);
    const LockedKey locked =
        keys_.lock_key(get_indexed_row_key(table, index, entry->key, *entry->value));
    if (locked.value) {
      LockedRow row = keys_.make_locked_row(table, locked);
      if (make_unique_key(table, index, row.values, context_.get_options().index_evaluator) ==
          entry->key) {
        if (context_.is_repeatable_read() && row.is_newer_than_snapshot) {
          throw_concurrent_write("update");
        }
        return row;
      }
    }
    keys_.release_lock(locked.new_lock);
    runtime::yield_if_due();
  }
  return std::nullopt;
}

}  // namespace walshift::transaction
