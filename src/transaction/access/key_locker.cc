#include "transaction/access/key_locker.h"

#include "transaction/conflict_errors.h"
#include "transaction/database.h"
#include "transaction/keys.h"
#include "transaction/overlay.h"
#include "transaction/primary_state.h"
#include "transaction/reservation_set.h"
#include "transaction/temporary_tables.h"
#include "transaction/value/value_source.h"

namespace walshift::transaction {
namespace {

Oid find_table_oid(const catalog::Catalog& catalog, std::string_view key) {
  const catalog::Table* table = catalog.find_storage_owner(get_storage_id(key)).table;
  return table != nullptr ? table->oid : kInvalidOid;
}

}  // namespace

std::optional<LockedKey> KeyLocker::try_lock_key(std::string_view key, bool should_wait,
                                                 RowLockMode mode, bool is_insert,
                                                 const std::function<bool()>* is_obsolete) {
  visibility_.use_snapshot();
  WriteState& write_state = context_.get_write_state();
  const WriteSet& write_set = write_state.get_write_set();
  if (const Write* write = write_set.find_write(key)) {
    // A write implies every weaker mode.
    if (mode == RowLockMode::kUpdate &&
        !write_state.lock_key(key, find_table_oid(*visibility_.get_committed_catalog(), key),
                              should_wait, context_.get_lock_deadline(), mode)) {
      return std::nullopt;
    }
    LockedKey locked{.key = write->key,
                     .value = write->value,
                     .is_written_by_statement = write->index >= visibility_.get_view().write_count};
    if (write_set.is_spilled(*write)) {
      locked.key = write_state.copy_bytes(key);
      if (write->value) {
        locked.value = write_state.copy_bytes(*write->value);
      }
    }
    return locked;
  }
  // Storage that this transaction created is invisible to others, and empty unless it was loaded.
  const Oid table_oid = find_table_oid(*visibility_.get_committed_catalog(), key);
  if (table_oid == kInvalidOid) {
    LockedKey locked{write_state.copy_bytes(key)};
    if (const TemporaryTables* tables = context_.find_temporary_tables()) {
      if (tables->read_value(key, SIZE_MAX, write_state.get_value_buffer())) {
        locked.value = write_state.copy_bytes(write_state.get_value_buffer());
      }
      locked.is_written_by_statement =
          tables->has_later_write(key, visibility_.get_view().temporary_write_count);
    }
    if (context_.is_storage_loaded(get_storage_id(key)) &&
        context_.get_database().read_newest_value(key, write_state.get_value_buffer())) {
      locked.value = write_state.copy_bytes(write_state.get_value_buffer());
    }
    return locked;
  }
  auto lock = is_insert ? write_state.try_append_lock(key) : std::nullopt;
  if (!lock) {
    const TimePoint deadline =
        mode == RowLockMode::kApply ? kNoDeadline : context_.get_lock_deadline();
    lock = write_state.lock_key(key, table_oid, should_wait, deadline, mode, is_obsolete);
  }
  if (!lock) {
    return std::nullopt;
  }
  PendingVersion version = lock->pending_version;
  // A chunked commit does not replace the pending versions that it overwrites.
  if (version.lsn != kInvalidLsn && version.lsn < context_.get_database().get_chunked_commit_lsn())
      [[unlikely]] {
    version = {};
  }
  if (version.lsn != kInvalidLsn) {
    visibility_.add_dependency(version.lsn);
    visibility_.reveal_commit(version.existence_lsn);
  } else if (const auto lsn =
                 context_.get_database().read_newest_value(key, write_state.get_value_buffer())) {
    // The LSN of a row from a sorted block precedes that of its commit.
    const Snapshot& snapshot = *visibility_.get_view().snapshot;
    version = {snapshot.hides_version(*lsn) ? snapshot.lsn + 1 : *lsn,
               write_state.get_value_buffer()};
  }
  context_.get_primary_state().check_not_superseded();
  if (version.value) {
    version.value = write_state.copy_bytes(*version.value);
  } else if (context_.is_repeatable_read() && is_in_snapshot(key)) {
    // Also for an insert: the snapshot's index entries would lead to the new row.
    throw_concurrent_write("delete");
  }
  return LockedKey{.key = write_state.copy_bytes(key),
                   .value = version.value,
                   .lsn = version.lsn,
                   .monotonic_lsn = version.monotonic_lsn,
                   .directions = version.directions,
                   .new_lock = lock->new_lock};
}

std::optional<LockedKey> KeyLocker::wait_for_row_lock(const RowLocation& location,
                                                      RowLockMode mode) {
  if (context_.is_repeatable_read()) {
    context_.get_write_state().enable_rechecks_after_writes();
  }
  const std::function<bool()> is_obsolete = [&] {
    if (context_.is_repeatable_read()) {
      check_row_unchanged(location, mode);
      return false;
    }
    const auto next_location =
        context_.get_primary_state().get_key_update_log().find_next_location(location);
    if (next_location) {
      visibility_.add_dependency(next_location->lsn);
      visibility_.reveal_commit(next_location->lsn);
    }
    return next_location.has_value();
  };
  return try_lock_key(location.key, /*should_wait=*/true, mode, /*is_insert=*/false, &is_obsolete);
}

void KeyLocker::release_lock(LockRequest* lock) {
  if (lock != nullptr) {
    context_.get_primary_state().get_lock_table().release_lock(*lock);
  }
}

LockedRow KeyLocker::decode_locked_row(const catalog::Table& table, const LockedKey& locked) const {
  // An own write can derive from any pending version that the transaction has seen.
  const bool is_own_write = locked.lsn == kInvalidLsn;
  const Lsn dependency_lsn = visibility_.get_dependency_lsn();
  LockedRow row{{},
                locked.lsn > visibility_.get_snapshot_lsn(),
                locked.is_written_by_statement,
                is_own_write ? dependency_lsn : std::min(locked.lsn, dependency_lsn),
                locked.key,
                *locked.value,
                locked.new_lock,
                context_.get_write_state().share_write_set()};
  row.write_count = row.write_set->get_write_count();
  if (table.decode_row(row.encoded_row, row.values)) [[unlikely]] {
    // The store can show a row before its values. Later reads of this transaction's version of the
    // row must wait for those too.
    if (row.is_newer_than_snapshot) {
      visibility_.add_dependency(locked.lsn);
    }
    const Database& database = context_.get_database();
    const bool is_in_view = !is_own_write && !row.is_newer_than_snapshot;
    const auto source = std::make_shared<StoredValueSource>(
        database.get_store(),
        is_in_view ? visibility_.get_view().snapshot->rows : database.get_snapshot()->rows,
        table.storage_id,
        is_in_view ? std::nullopt
                   : std::optional<StoredValueSource::NewerCommit>(
                         {context_.share_primary_state(), visibility_.get_dependency_lsn()}));
    bind_external_values(row.values, /*skipped_columns=*/0, source, row.write_set.get(), SIZE_MAX);
  }
  return row;
}

LockedRow KeyLocker::make_locked_row(const catalog::Table& table, const LockedKey& locked) const {
  LockedRow row = decode_locked_row(table, locked);
  const ReservationSet* reservations = context_.get_write_state().find_reservations();
  if (reservations != nullptr && locked.lsn != kInvalidLsn) {
    if (const ReservationSet::Row* reserved = reservations->find_row(row.key)) {
      reservations->apply_to_row(table, row.key, SIZE_MAX, row.values);
      row.is_written_by_statement =
          reserved->reservations.back().write_index >= visibility_.get_view().write_count;
      row.has_reservations = true;
    }
  }
  return row;
}

std::optional<RowValues> KeyLocker::read_confirmed_row(const catalog::Table& table,
                                                       std::string_view key) {
  const Database& database = context_.get_database();
  std::string& buffer = context_.get_write_state().get_value_buffer();
  const std::optional<Lsn> lsn = database.read_newest_value(key, buffer);
  if (!lsn) {
    return std::nullopt;
  }
  context_.get_primary_state().check_not_superseded();
  RowValues values;
  if (table.decode_row(buffer, values)) [[unlikely]] {
    const auto source = std::make_shared<StoredValueSource>(
        database.get_store(), database.get_snapshot()->rows, table.storage_id,
        StoredValueSource::NewerCommit{context_.share_primary_state(), *lsn});
    bind_external_values(values, /*skipped_columns=*/0, source, /*write_set=*/nullptr,
                         /*write_count=*/0);
  }
  return values;
}

bool KeyLocker::is_in_snapshot(std::string_view key) {
  return read_value(context_.get_database().get_store(), *visibility_.get_view().snapshot, key,
                    context_.get_write_state().get_value_buffer())
      .has_value();
}

// The cheap tests come first, so that the wait for a frequently updated row involves no read.
bool KeyLocker::is_uncommitted_insert(std::string_view key) {
  PrimaryState& state = context_.get_primary_state();
  if (state.get_lock_table().get_pending_lsn(key) != kInvalidLsn || is_in_snapshot(key)) {
    return false;
  }
  state.check_not_superseded(visibility_.prepare_read().snapshot->lsn);
  return !is_in_snapshot(key);
}

RowLocation KeyLocker::get_start_location(std::string_view key) const {
  const Lsn lsn = visibility_.get_snapshot_lsn();
  return {std::string(key), context_.is_repeatable_read()
                                ? lsn
                                : std::max(lsn, visibility_.get_view().dependency_lsn)};
}

bool KeyLocker::has_row_left_key(std::string_view key) {
  const KeyUpdateLog& log = context_.get_primary_state().get_key_update_log();
  return log.find_next_location(get_start_location(key)).has_value();
}

bool KeyLocker::conflicts_with_key_share(const RowLocation& location) {
  PrimaryState& state = context_.get_primary_state();
  // The logs need not reach back to an imported snapshot.
  return (context_.is_repeatable_read() && !visibility_.has_snapshot_retention()) ||
         state.get_key_update_log().find_next_location(location) ||
         state.get_exclusive_update_log().find_next_location(location);
}

void KeyLocker::check_row_unchanged(const RowLocation& location, RowLockMode mode) {
  PrimaryState& state = context_.get_primary_state();
  // A version is pending until the store has it, so this order misses none.
  const Lsn pending_lsn = state.get_lock_table().get_pending_lsn(location.key);
  const std::optional<Lsn> stored_lsn = context_.get_database().read_newest_value(
      location.key, context_.get_write_state().get_value_buffer());
  if (std::max(pending_lsn, stored_lsn.value_or(kMaxLsn)) <= location.lsn ||
      (mode == RowLockMode::kKeyShare && !conflicts_with_key_share(location))) {
    return;
  }
  visibility_.add_dependency(pending_lsn);
  visibility_.reveal_commit(pending_lsn);
  const auto next_location = state.get_key_update_log().find_next_location(location);
  throw_concurrent_write(next_location && next_location->key.empty() ? "delete" : "update");
}

}  // namespace walshift::transaction
