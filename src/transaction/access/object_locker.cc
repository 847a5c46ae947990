#include "transaction/access/object_locker.h"

#include "transaction/database.h"
#include "transaction/primary_state.h"

namespace walshift::transaction {
namespace {

[[noreturn]] void throw_concurrent_ddl() {
  throw Error(sql_state::kSerializationFailure,
              "could not serialize access due to concurrent schema change");
}

// Encodes what a writer of the table must obey. That excludes what online schema changes alter:
// the names of indexes, column options, and whether constraints are known to hold for older rows.
std::string encode_write_rules(const catalog::Catalog& catalog, Oid table_oid) {
  std::string rules;
  if (catalog.find_table(table_oid) == nullptr) {
    return rules;
  }
  catalog::Table table = *catalog.find_table(table_oid);
  if (table.primary_key) {
    table.primary_key->name.clear();
  }
  for (catalog::Column& column : table.columns) {
    column.is_reservable = false;
  }
  for (catalog::Index& index : table.indexes) {
    index.name.clear();
    index.constraint_oid = kInvalidOid;
  }
  for (catalog::CheckConstraint& check : table.checks) {
    check.is_validated = true;
  }
  for (catalog::ForeignKey& key : table.foreign_keys) {
    key.is_validated = true;
  }
  ByteWriter writer(rules);
  catalog::encode_changes(std::array{catalog::make_put_change(table)}, kNewestFormatVersion,
                          writer);
  for (const Oid child_oid : table.child_oids) {
    if (const catalog::Table* child = catalog.find_table(child_oid)) {
      for (const catalog::ForeignKey& key : child->foreign_keys) {
        writer.write_fixed(key.oid);
      }
    }
  }
  return rules;
}

bool have_equal_write_rules(const catalog::Catalog& left, const catalog::Catalog& right,
                            Oid table_oid) {
  return left.find_table(table_oid) == right.find_table(table_oid) ||
         (left.has_unicode_rules() == right.has_unicode_rules() &&
          encode_write_rules(left, table_oid) == encode_write_rules(right, table_oid));
}

}  // namespace

// Returns true if the snapshot is fixed and its catalog is outdated.
bool ObjectLocker::acquire_object_lock(uint64_t object_id, LockMode mode, WaitPolicy policy) {
  const catalog::Catalog& catalog = *visibility_.get_catalog();
  if (context_.get_options().term == 0) {
    if (mode > LockMode::kRowExclusive) {
      context_.check_writable("a command that needs a lock mode above ROW EXCLUSIVE");
    }
    return false;
  }
  const LockTable::Outcome outcome =
      context_.get_write_state().lock_object(object_id, mode, policy, context_.get_lock_deadline());
  if (outcome == LockTable::Outcome::kUnavailable) {
    const catalog::Table* table =
        object_id <= UINT32_MAX ? catalog.find_table(static_cast<Oid>(object_id)) : nullptr;
    throw Error(sql_state::kLockNotAvailable, "could not obtain lock on {}",
                table != nullptr ? fmt::format("relation \"{}\"", table->name)
                                 : fmt::format("object {}", object_id));
  }
  const bool is_catalog_outdated = visibility_.is_catalog_outdated();
  if (visibility_.is_snapshot_fixed()) {
    return is_catalog_outdated;
  }
  if (outcome == LockTable::Outcome::kAcquiredAfterWait ||
      (outcome == LockTable::Outcome::kAcquired &&
       (is_catalog_outdated || mode > LockMode::kRowExclusive))) {
    SnapshotPtr snapshot = context_.get_database().get_snapshot();
    // A plain reader plans again, and then needs no lock, as on a standby.
    if (mode != LockMode::kAccessShare ||
        context_.get_write_state().has_writes_or_explicit_locks()) {
      context_.get_primary_state().check_not_superseded(snapshot->lsn);
    }
    visibility_.set_snapshot(std::move(snapshot));
  }
  return false;
}

void ObjectLocker::lock_table(Oid table_oid, LockMode mode, WaitPolicy policy) {
  if (acquire_object_lock(table_oid, mode, policy) && mode != LockMode::kAccessShare &&
      !have_equal_write_rules(*visibility_.get_committed_catalog(),
                              *context_.get_database().get_catalog(), table_oid)) {
    throw_concurrent_ddl();
  }
}

void ObjectLocker::lock_partition(Oid table_oid, LockMode mode) {
  if (context_.is_repeatable_read() || context_.get_options().term == 0) {
    visibility_.use_snapshot();
    return lock_table(table_oid, mode);
  }
  context_.get_write_state().lock_object(table_oid, mode, WaitPolicy::kWait,
                                         context_.get_lock_deadline());
  visibility_.try_refresh_catalog();
}

void ObjectLocker::lock_object(uint64_t object_id, LockMode mode, WaitPolicy policy) {
  if (acquire_object_lock(object_id, mode, policy)) {
    throw_concurrent_ddl();
  }
}

}  // namespace walshift::transaction
