#include <algorithm>

#include "transaction/database.h"
#include "transaction/keys.h"
#include "transaction/overlay.h"
#include "transaction/primary_state.h"
#include "types/format.h"
#include "types/row_codec.h"

namespace walshift::transaction {
namespace {

std::string format_key_value(const types::Value& value, types::Type type) {
  return value.is_null() ? "null" : types::format_text(value, type.oid);
}

std::string format_index_key(const catalog::Table& table, const catalog::Index& index,
                             const RowValues& values, IndexEvaluator* evaluator) {
  if (!index.has_expressions()) {
    return format_key(table, index.columns, values);
  }
  std::vector<std::string> names;
  std::vector<std::string> texts;
  const RowValues key_values = evaluator->evaluate_key(table, index, values).value();
  for (size_t i = 0; i < key_values.size(); ++i) {
    names.push_back(index.columns[i] != 0 ? table.get_column(index.columns[i]).name
                                          : index.elements[i].expression);
    texts.push_back(format_key_value(key_values[i], table.get_key_type(index, i)));
  }
  return fmt::format("Key ({})=({})", fmt::join(names, ", "), fmt::join(texts, ", "));
}

[[noreturn]] void throw_unique_violation(Transaction& transaction, const catalog::Table& table,
                                         const catalog::Index& index, const RowValues& values,
                                         bool is_index_build = false) {
  const catalog::Schema* schema = transaction.get_catalog()->find_schema(table.schema_oid);
  throw Error(sql_state::kUniqueViolation, "{} \"{}\"",
              is_index_build ? "could not create unique index"
                             : "duplicate key value violates unique constraint",
              index.name)
      .with_detail(
          format_index_key(table, index, values, transaction.get_options().index_evaluator) +
          (is_index_build ? " is duplicated." : " already exists."))
      .with_field(ErrorField::kSchema, schema != nullptr ? schema->name : "")
      .with_field(ErrorField::kTable, table.name)
      .with_field(ErrorField::kConstraint, index.name);
}

std::nullopt_t handle_unavailable_row(const catalog::Table& table, WaitPolicy policy) {
  if (policy == WaitPolicy::kError) {
    throw Error(sql_state::kLockNotAvailable, "could not obtain lock on row in relation \"{}\"",
                table.name);
  }
  return std::nullopt;
}

// True if a foreign key can reference `index`.
bool is_referenceable(const catalog::Index& index) {
  return index.is_unique && !index.has_expressions();
}

bool have_equal_keys(const catalog::Table& table, const RowValues& left, const RowValues& right) {
  return std::ranges::all_of(table.list_indexes(), [&](const catalog::Index* index) {
    return !is_referenceable(*index) ||
           make_index_key(table, *index, left) == make_index_key(table, *index, right);
  });
}

// Returns nullopt if `index` is invalid and `values` makes its expressions fail. The build has not
// passed such a row, so the row has no entry. Errors that a retry could avoid are rethrown.
std::optional<IndexEntry> try_make_index_entry(const catalog::Table& table,
                                               const catalog::Index& index, const RowValues& values,
                                               std::string_view row_key,
                                               IndexEvaluator* evaluator) {
  try {
    return make_index_entry(table, index, values, row_key, evaluator);
  } catch (const Error& error) {
    const SqlState state = error.get_state();
    const bool is_caused_by_values = state.starts_with(sql_state::kDataException.substr(0, 2)) ||
                                     state == sql_state::kProgramLimitExceeded ||
                                     state == sql_state::kFeatureNotSupported;
    if (index.is_valid || !is_caused_by_values) {
      throw;
    }
    return std::nullopt;
  }
}

std::string_view encode_row(Workspace& workspace, const RowValues& values) {
  std::string& buffer = workspace.get_value_buffer();
  buffer.clear();
  types::append_row(buffer, values);
  return workspace.copy_bytes(buffer);
}

}  // namespace

std::string format_key(const catalog::Table& table,
                       const std::vector<catalog::AttributeNumber>& columns,
                       const RowValues& values) {
  std::string names;
  std::string texts;
  for (const catalog::AttributeNumber number : columns) {
    const catalog::Column& column = table.get_column(number);
    const char* separator = names.empty() ? "" : ", ";
    names += separator + column.name;
    texts += separator + format_key_value(values[number - 1], column.type);
  }
  return fmt::format("Key ({})=({})", names, texts);
}

void throw_concurrent_write(std::string_view operation) {
  throw Error(sql_state::kSerializationFailure, "could not serialize access due to concurrent {}",
              operation);
}

std::optional<Transaction::LockedKey> Transaction::try_lock_key(std::string_view key,
                                                                bool should_wait,
                                                                RowLockMode mode) {
  use_snapshot();
  Workspace& workspace = get_workspace();
  const WriteSet& write_set = workspace.get_write_set();
  if (const Write* write = write_set.find_write(key)) {
    // A write implies every weaker mode.
    if (mode == RowLockMode::kUpdate &&
        !workspace.lock_key(key, should_wait, get_lock_deadline(), mode)) {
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
  const auto lock = workspace.lock_key(key, should_wait, get_lock_deadline(), mode);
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
  } else if (const auto lsn = workspace.get_key_gap().read_newest_value(
                 database_, key, workspace.get_value_buffer())) {
    version = {*lsn, workspace.get_value_buffer()};
  }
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

void Transaction::upgrade_row_lock(std::string_view key) {
  try_lock_key(key, true, RowLockMode::kUpdate);
}

void Transaction::release_lock(LockRequest* lock) {
  if (lock != nullptr) {
    primary_state_->get_lock_table().release_lock(*lock);
  }
}

void Transaction::unlock_row(const LockedRow& row) { release_lock(row.new_lock); }

bool Transaction::is_in_snapshot(std::string_view key) {
  return read_value(database_.store_, *view_.snapshot, key, workspace_->get_value_buffer())
      .has_value();
}

// Returns true if another transaction holds the lock of a row that this statement cannot see.
// The cheap tests come first, so that the wait for a frequently updated row involves no read.
bool Transaction::is_uncommitted_insert(std::string_view key) {
  if (primary_state_->get_lock_table().has_pending_version(key) || is_in_snapshot(key)) {
    return false;
  }
  prepare_read();
  return !is_in_snapshot(key);
}

std::optional<LockedRow> Transaction::lock_row(const catalog::Table& table, std::string_view key,
                                               WaitPolicy policy, RowLockMode mode) {
  check_writable("a command that locks rows");
  get_workspace().spill_if_due();
  std::optional<LockedKey> locked = try_lock_key(key, false, mode);
  if (!locked) {
    if (is_uncommitted_insert(key)) {
      return std::nullopt;
    }
    if (policy != WaitPolicy::kWait) {
      return handle_unavailable_row(table, policy);
    }
    locked = try_lock_key(key, true, mode);
  }
  // An update that keeps the keys does not conflict with kKeyShare, so the snapshot's row stands.
  if (mode == RowLockMode::kKeyShare && locked->value && locked->lsn > view_.snapshot->lsn) {
    LockedRow row{.key = locked->key,
                  .new_lock = locked->new_lock,
                  .write_set = workspace_->share_write_set()};
    if (read_row(table, key, row.values) &&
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
  LockedRow row{{},
                locked.lsn > view_.snapshot->lsn,
                locked.is_written_by_statement,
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
  if (is_scanned_version ||
      workspace_->get_write_set().find_write(key, view_.write_count) != nullptr) {
    return row;
  }
  RowLocation location{std::string(key), view_.snapshot->lsn};
  while (auto next_location = primary_state_->get_key_update_log().find_next_location(location)) {
    if (row) {
      unlock_row(*row);
    }
    location = std::move(*next_location);
    const auto locked = try_lock_key(location.key, policy == WaitPolicy::kWait, mode);
    if (!locked) {
      return handle_unavailable_row(table, policy);
    }
    if (locked->value) {
      row = make_locked_row(table, *locked);
      row->is_newer_than_snapshot = true;
    } else {
      release_lock(locked->new_lock);
      row.reset();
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
  const LockedKey locked = lock_key(*key);
  if (!locked.value) {
    return std::nullopt;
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

// Returns false for a duplicate. Only a unique key needs a lock; the row's lock covers the others.
bool Transaction::add_index_entry(const IndexEntry& entry) {
  if (entry.key.empty()) {
    return true;
  }
  Workspace& workspace = get_workspace();
  const LockedKey locked =
      entry.is_unique() ? lock_key(entry.key) : LockedKey{workspace.copy_bytes(entry.key)};
  if (locked.value) {
    return false;
  }
  workspace.get_write_set().add_write(
      {.type = EntryType::kPut, .key = locked.key, .value = workspace.copy_bytes(entry.value)});
  return true;
}

void Transaction::remove_index_entry(const IndexEntry& entry) {
  if (entry.key.empty()) {
    return;
  }
  const LockedKey locked =
      entry.is_unique() ? lock_key(entry.key) : LockedKey{workspace_->copy_bytes(entry.key), ""};
  if (locked.value != entry.value) {
    return;  // An invalid index can lack the row, or have its duplicate.
  }
  workspace_->get_write_set().add_write(
      {.type = EntryType::kErase, .key = locked.key, .old_value = locked.value});
}

// A new row id cannot exist or conflict, so it needs no lock and no read. Other transactions find
// the row only after it is applied, or through a unique key, whose pending version needs the row's.
Transaction::LockedKey Transaction::allocate_row_id_key(const catalog::Table& table) {
  const std::string key = make_row_id_key(
      table, get_primary_state().get_counters().allocate_value(get_row_id_sequence()));
  return std::ranges::any_of(table.indexes, &catalog::Index::is_unique)
             ? lock_key(key)
             : LockedKey{get_workspace().copy_bytes(key)};
}

void Transaction::add_row(const catalog::Table& table, const RowValues& values, EntryType type) {
  get_workspace().spill_if_due();
  const bool is_rewrite = type == EntryType::kPut;
  const LockedKey locked = table.primary_key
                               ? lock_key(make_index_key(table, *table.primary_key, values))
                               : allocate_row_id_key(table);
  if (locked.value) {
    throw_unique_violation(*this, table, table.primary_key.value(), values, is_rewrite);
  }
  workspace_->get_write_set().add_write(
      {type, table.oid, locked.key, encode_row(*workspace_, values)});
  for (const catalog::Index& index : table.indexes) {
    if (!add_index_entry(
            make_index_entry(table, index, values, locked.key, options_.index_evaluator))) {
      throw_unique_violation(*this, table, index, values, is_rewrite);
    }
  }
}

void Transaction::insert_row(const catalog::Table& table, const RowValues& values) {
  check_writable("INSERT");
  add_row(table, values, EntryType::kInsert);
}

// Returns the key and the value of `row` in the memory of the current write set.
Transaction::LockedKey Transaction::prepare_row_write(const LockedRow& row) {
  workspace_->spill_if_due();
  if (row.write_set == workspace_->share_write_set()) {
    return {row.key, row.encoded_row};
  }
  return {workspace_->copy_bytes(row.key), workspace_->copy_bytes(row.encoded_row)};
}

void Transaction::update_row(const catalog::Table& table, const LockedRow& row,
                             const RowValues& new_values) {
  const LockedKey old = prepare_row_write(row);
  WriteSet& write_set = workspace_->get_write_set();
  const std::string_view new_row = encode_row(*workspace_, new_values);
  const std::string new_key = table.primary_key
                                  ? make_index_key(table, *table.primary_key, new_values)
                                  : std::string(row.key);
  if (new_key == row.key) {
    write_set.add_write({EntryType::kUpdate, table.oid, old.key, new_row, old.value});
  } else {
    upgrade_row_lock(row.key);
    const LockedKey locked = lock_key(new_key);
    if (locked.value) {
      throw_unique_violation(*this, table, *table.primary_key, new_values);
    }
    write_set.add_write({.type = EntryType::kErase, .key = old.key, .old_value = old.value});
    write_set.add_write({EntryType::kKeyUpdate, table.oid, locked.key, new_row, old.value});
  }
  for (const catalog::Index& index : table.indexes) {
    IndexEvaluator* evaluator = options_.index_evaluator;
    const auto old_entry = try_make_index_entry(table, index, row.values, row.key, evaluator);
    // A row may remain without an entry only under its old key, which the build has yet to reach.
    const auto new_entry = !old_entry && new_key == row.key
                               ? try_make_index_entry(table, index, new_values, new_key, evaluator)
                               : make_index_entry(table, index, new_values, new_key, evaluator);
    if (!new_entry || old_entry == new_entry) {
      continue;
    }
    if (is_referenceable(index)) {
      upgrade_row_lock(row.key);
    }
    if (old_entry) {
      remove_index_entry(*old_entry);
    }
    if (!add_index_entry(*new_entry)) {
      throw_unique_violation(*this, table, index, new_values);
    }
  }
}

void Transaction::delete_row(const catalog::Table& table, const LockedRow& row) {
  const LockedKey old = prepare_row_write(row);
  workspace_->get_write_set().add_write(
      {EntryType::kDelete, table.oid, old.key, std::nullopt, old.value});
  for (const catalog::Index& index : table.indexes) {
    if (const auto entry =
            try_make_index_entry(table, index, row.values, row.key, options_.index_evaluator)) {
      remove_index_entry(*entry);
    }
  }
}

// Throws 40001 unless the snapshot has the newest version of each row of `table`.
void Transaction::check_table_unchanged(const catalog::Table& table) {
  const storage::KeyRange range = make_key_range(table, {});
  const SnapshotPtr newest_snapshot = database_.get_snapshot();
  const auto old_rows = create_iterator(database_.store_, *view_.snapshot, range);
  const auto new_rows = create_iterator(database_.store_, *newest_snapshot, range);
  for (; old_rows->is_valid() || new_rows->is_valid(); old_rows->advance(), new_rows->advance()) {
    if (!old_rows->is_valid() || !new_rows->is_valid() ||
        new_rows->get_value().lsn > view_.snapshot->lsn) {
      throw_concurrent_write("update");
    }
    runtime::yield_if_due();
  }
}

void Transaction::build_index(const catalog::Table& table, const catalog::Index& index) {
  check_writable("CREATE INDEX");
  // Later statements read the new index together with the snapshot's rows.
  if (is_snapshot_fixed_) {
    check_table_unchanged(table);
  }
  const auto scan = open_latest_scan(table);
  for (TableRow row; scan->read_row(row);) {
    workspace_->spill_if_due();
    if (!add_index_entry(
            make_index_entry(table, index, row.values, row.key, options_.index_evaluator))) {
      throw_unique_violation(*this, table, index, row.values, true);
    }
  }
}

std::optional<std::string> Transaction::backfill_index(const catalog::Table& table,
                                                       const catalog::Index& index,
                                                       const std::string& first_key) {
  get_primary_state().wait_while_backlogged();
  const auto scan = open_latest_scan(table, {.first_key = first_key});
  size_t row_count = 0;
  for (TableRow row; scan->read_row(row); ++row_count) {
    // Only the first row waits, so that no writer waits behind this transaction for another one.
    const bool should_wait = row_count == 0;
    const bool is_full = row_count == kMaxChunkEntryCount ||
                         workspace_->get_write_set().get_memory_size() >= 4 * kMaxChunkSize;
    const auto locked =
        is_full ? std::nullopt : try_lock_key(row.key, should_wait, RowLockMode::kShare);
    if (!locked) {
      return row.key;
    }
    if (!locked->value) {
      continue;
    }
    table.decode_row(*locked->value, row.values);
    const IndexEntry entry =
        make_index_entry(table, index, row.values, row.key, options_.index_evaluator);
    if (entry.is_unique()) {
      const auto locked_entry = try_lock_key(entry.key, should_wait);
      if (!locked_entry) {
        return row.key;
      }
      if (locked_entry->value == entry.value) {
        continue;
      }
    }
    if (!add_index_entry(entry)) {
      throw_unique_violation(*this, table, index, row.values, true);
    }
  }
  return std::nullopt;
}

void Transaction::rewrite_table(const catalog::Table& old_table, const catalog::Table& new_table,
                                const std::function<void(RowValues&)>& convert_row) {
  check_writable("ALTER TABLE");
  const auto scan = open_latest_scan(old_table);
  for (TableRow row; scan->read_row(row);) {
    convert_row(row.values);
    add_row(new_table, row.values, EntryType::kPut);
  }
  view_.write_count = workspace_->get_write_set().get_write_count();
}

}  // namespace walshift::transaction
