#include "transaction/access/key_locker.h"

#include "transaction/conflict_errors.h"
#include "transaction/database.h"
#include "transaction/keys.h"
#include "transaction/overlay.h"
#include "transaction/primary_state.h"
#include "transaction/reservation_set.h"
#include "transaction/value/value_source.h"

namespace walshift::transaction {
namespace {

Oid find_table_oid(const catalog::Catalog& catalog, std::string_view key) {
  const catalog::Table* table = catalog.find_storage_owner(get_storage_id(key)).table;
  return table != nullptr ? table->oid : kInvalidOid;
}

}  // namespace

std::optional<LockedKey> KeyLocker::try_lock_key(std::string_view key, bool should_wait,
                                                 RowLockMode mode, bool is_insert) {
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
  // Storage that this transaction created is empty in the store and invisible to others.
  const Oid table_oid = find_table_oid(*visibility_.get_committed_catalog(), key);
  if (table_oid == kInvalidOid) {
    return LockedKey{write_state.copy_bytes(key)};
  }
  auto lock = is_insert ? write_state.try_append_lock(key) : std::nullopt;
  if (!lock) {
    const TimePoint deadline =
        mode == RowLockMode::kApply ? kNoDeadline : context_.get_lock_deadline();
    lock = write_state.lock_key(key, table_oid, should_wait, deadline, mode);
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
    version = {*lsn, write_state.get_value_buffer()};
  }
  if (version.value) {
    version.value = write_state.copy_bytes(*version.value);
  } else if (context_.is_repeatable_read() && is_in_snapshot(key)) {
    // Also for an insert: the snapshot's index entries would lead to the new row.
    throw_concurrent_write("delete");
  }
  return LockedKey{.key = write_state.copy_bytes(key),
                   .value = version.value,
                   .lsn = version.lsn,
                   .new_lock = lock->new_lock};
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

bool KeyLocker::is_in_snapshot(std::string_view key) {
  return read_value(context_.get_database().get_store(), *visibility_.get_view().snapshot, key,
                    context_.get_write_state().get_value_buffer())
      .has_value();
}

// The cheap tests come first, so that the wait for a frequently updated row involves no read.
bool KeyLocker::is_uncommitted_insert(std::string_view key) {
  if (context_.get_primary_state().get_lock_table().has_pending_version(key) ||
      is_in_snapshot(key)) {
    return false;
  }
  visibility_.prepare_read();
  return !is_in_snapshot(key);
}

}  // namespace walshift::transaction
