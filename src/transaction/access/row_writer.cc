#include "transaction/access/row_writer.h"

#include "transaction/conflict_errors.h"
#include "transaction/database.h"
#include "transaction/inverted_index.h"
#include "transaction/keys.h"
#include "transaction/overlay.h"
#include "transaction/primary_state.h"
#include "transaction/reservation_set.h"
#include "transaction/temporary_tables.h"
#include "transaction/value/row_encoder.h"

namespace walshift::transaction {
namespace {

// Reads no external value that the two rows share.
bool changes_index_columns(const catalog::Index& index, const RowValues& old_values,
                           const RowValues& new_values) {
  const auto is_changed = [&](auto number) {
    return old_values[number - 1] != new_values[number - 1];
  };
  return std::ranges::any_of(index.columns,
                             [&](auto number) { return number != 0 && is_changed(number); }) ||
         std::ranges::any_of(index.expression_columns, is_changed);
}

}  // namespace

inline void RowWriter::add_write(const Write& write) {
  if (TemporaryTables* tables = context_.find_temporary_tables();
      tables == nullptr || !tables->try_add_write(write)) [[likely]] {
    context_.get_write_state().get_write_set().add_write(write);
  }
}

// Returns false for a duplicate. Only a unique key needs a lock; the row's lock covers the others.
bool RowWriter::add_index_entry(const IndexEntry& entry) {
  if (entry.key.empty()) {
    return true;
  }
  WriteState& write_state = context_.get_write_state();
  const LockedKey locked = entry.is_unique() ? keys_.lock_new_key(entry.key)
                                             : LockedKey{write_state.copy_bytes(entry.key)};
  if (locked.value) {
    return false;
  }
  add_write(
      {.type = EntryType::kPut, .key = locked.key, .value = write_state.copy_bytes(entry.value)});
  return true;
}

// Returns false, and does nothing, unless `index` is loading. The row's lock covers the log's key.
bool RowWriter::try_log_entry(const catalog::Index& index, const IndexEntry& entry) {
  if (index.is_loading() && !entry.key.empty()) [[unlikely]] {
    const IndexEntry logged = make_log_entry(index, entry);
    WriteState& write_state = context_.get_write_state();
    add_write({.type = EntryType::kPut,
               .key = write_state.copy_bytes(logged.key),
               .value = write_state.copy_bytes(logged.value)});
  }
  return index.is_loading();
}

// Like add_index_entry, for a key that the row at `row_key` has just received.
bool RowWriter::add_new_index_key(const catalog::Table& table, const catalog::Index& index,
                                  const IndexEntry& entry, std::string_view row_key) {
  if (try_log_entry(index, entry)) {
    return true;
  }
  if (!entry.is_unique()) {
    return add_index_entry(entry);
  }
  outdated_keys_.remove_outdated_entry(table, index, entry.key, row_key);
  return add_index_entry(entry) &&
         !outdated_keys_.find_missing_entry_value(table, index, entry.key, row_key);
}

void RowWriter::remove_index_entry(const catalog::Index& index, const IndexEntry& entry) {
  if (entry.key.empty() || try_log_entry(index, entry)) {
    return;
  }
  const LockedKey locked = entry.is_unique()
                               ? keys_.lock_key(entry.key)
                               : LockedKey{context_.get_write_state().copy_bytes(entry.key), ""};
  if (locked.value != entry.value) {
    return;  // An invalid index can lack the row, or have its duplicate.
  }
  add_write({.type = EntryType::kErase, .key = locked.key, .old_value = locked.value});
}

// If the key of `row` cannot be computed, scans a valid `index` for the entry, which no pending
// write can have made, and returns an empty key if there is none. For an invalid `index` the result
// is then nullopt.
std::optional<IndexEntry> RowWriter::find_index_entry(const catalog::Table& table,
                                                      const catalog::Index& index,
                                                      const LockedRow& row) {
  if (auto entry = try_make_index_entry(table, index, row.values, row.key,
                                        context_.get_options().index_evaluator);
      entry || !index.is_valid) {
    return entry;
  }
  const Database& database = context_.get_database();
  const SnapshotPtr snapshot = database.get_snapshot();
  for (const auto entries =
           create_iterator(database.get_store(), *snapshot, make_key_range(table, {&index}));
       entries->is_valid(); entries->advance()) {
    IndexEntry entry{std::string(entries->get_key()), std::string(entries->get_value().bytes)};
    if (get_indexed_row_key(table, index, entry.key, entry.value) == row.key) {
      return entry;
    }
    runtime::yield_if_due();
  }
  return IndexEntry();
}

// A new row id cannot exist or conflict, so it needs no lock and no read. Other transactions find
// the row only after it is applied, or through a unique key, whose pending version needs the row's.
LockedKey RowWriter::allocate_row_id_key(const catalog::Table& table) {
  const auto allocate_key = [&] {
    return make_row_id_key(table, next_row_id_
                                      ? *std::exchange(next_row_id_, std::nullopt)
                                      : context_.get_primary_state().get_counters().allocate_value(
                                            get_row_id_sequence()));
  };
  std::string key = allocate_key();
  // A temporary table that has lost its primary key with a type still has the rows' old keys.
  for (std::string row;
       table.is_temporary() && context_.find_temporary_tables()->read_value(key, SIZE_MAX, row);) {
    key = allocate_key();
  }
  return std::ranges::any_of(table.indexes, &catalog::Index::is_unique)
             ? keys_.lock_new_key(key)
             : LockedKey{context_.get_write_state().copy_bytes(key)};
}

void RowWriter::add_row(const catalog::Table& table, const RowValues& values,
                        const catalog::Table* old_table, const TableRow* old_row) {
  context_.get_write_state().spill_if_due();
  IndexEvaluator* evaluator = context_.get_options().index_evaluator;
  const bool is_rewrite = old_table != nullptr;
  const auto make_old_key = [&](const catalog::Index& index) -> std::string {
    const catalog::Index* old_index = is_rewrite ? old_table->find_index(index.oid) : nullptr;
    if (old_index == nullptr) {
      return {};
    }
    if (is_primary_key(*old_index)) {
      return old_row->key;
    }
    const auto entry =
        try_make_index_entry(*old_table, *old_index, old_row->values, old_row->key, evaluator);
    return entry ? entry->key : "";
  };
  const LockedKey locked =
      table.primary_key ? keys_.lock_new_key(make_index_key(table, *table.primary_key, values))
                        : allocate_row_id_key(table);
  if (table.primary_key && locked.key.size() > kMaxKeySize) {
    check_key_size(locked.key, {make_old_key(*table.primary_key)});
  }
  if (locked.value) {
    throw_unique_violation(*visibility_.get_catalog(), evaluator, table, table.primary_key.value(),
                           values, is_rewrite);
  }
  add_write({is_rewrite ? EntryType::kPut : EntryType::kInsert, table.oid, locked.key,
             RowEncoder(context_, table).encode_row(values)});
  for (const catalog::Index& index : table.indexes) {
    if (index.is_inverted()) [[unlikely]] {
      replace_tokens(table, index, /*old_row=*/nullptr, locked.key, &values);
      continue;
    }
    const IndexEntry entry = make_index_entry(table, index, values, locked.key, evaluator);
    if (entry.key.size() > kMaxKeySize) {
      check_key_size(entry.key, {locked.key, make_old_key(index)});
    }
    if (!add_new_index_key(table, index, entry, locked.key)) {
      throw_unique_violation(*visibility_.get_catalog(), evaluator, table, index, values,
                             is_rewrite);
    }
  }
}

bool RowWriter::add_encoded_row(const catalog::Table& table, std::string_view key,
                                std::string_view row) {
  WriteState& write_state = context_.get_write_state();
  const LockedKey locked = keys_.lock_new_key(key);
  if (!locked.value) {
    add_write({EntryType::kInsert, table.oid, locked.key, write_state.copy_bytes(row)});
  }
  return !locked.value;
}

void RowWriter::prepare_insert() {
  context_.check_writable("INSERT");
  publications_.track_publications();
}

void RowWriter::insert_row(const catalog::Table& table, const RowValues& values) {
  prepare_insert();
  add_row(table, values, /*old_table=*/nullptr, /*old_row=*/nullptr);
}

// Returns the key and the value of `row` in the memory of the current write set.
LockedKey RowWriter::prepare_row_write(const catalog::Table& table, const LockedRow& row) {
  WriteState& write_state = context_.get_write_state();
  // User-defined code can have run since the row was locked.
  if (const WriteSet& writes = write_state.get_write_set();
      writes.get_write_count() > row.write_count) [[unlikely]] {
    if (const Write* write = writes.find_write(row.key); write && write->index >= row.write_count) {
      throw_triggered_change();
    }
  }
  if (table.is_temporary()) [[unlikely]] {
    std::string& value = write_state.get_value_buffer();
    if (!context_.find_temporary_tables()->read_value(row.key, SIZE_MAX, value) ||
        value != row.encoded_row) {
      throw_triggered_change();
    }
  }
  write_state.spill_if_due();
  LockedKey old{row.key, row.encoded_row};
  if (row.write_set != write_state.share_write_set()) {
    old = {write_state.copy_bytes(row.key), write_state.copy_bytes(row.encoded_row)};
  }
  return row.has_reservations ? write_reservations(table, old) : old;
}

void RowWriter::update_row(const catalog::Table& table, const LockedRow& row,
                           const RowValues& new_values) {
  publications_.track_publications(table, catalog::RowOperation::kUpdate);
  write_update(table, prepare_row_write(table, row), row, new_values);
}

LockedKey RowWriter::write_reservations(const catalog::Table& table, LockedKey stored) {
  LockedRow row = keys_.decode_locked_row(table, stored);
  for (const Escrow::Reservation& reservation :
       context_.get_write_state().get_reservations().find_row(row.key)->reservations) {
    RowValues new_values = row.values;
    apply_update(table, reservation.update, new_values);
    stored.value = write_update(table, stored, row, new_values);
    row.values = std::move(new_values);
  }
  return stored;
}

// Returns the new encoded row.
std::string_view RowWriter::write_update(const catalog::Table& table, const LockedKey& old,
                                         const LockedRow& row, const RowValues& new_values) {
  const std::string_view new_row =
      RowEncoder(context_, table).encode_row(new_values, *old.value, row.values);
  const std::string new_key = table.primary_key
                                  ? make_index_key(table, *table.primary_key, new_values)
                                  : std::string(row.key);
  if (new_key == row.key) {
    // A change from 1 to 1.00 keeps the index key, but runs the referential actions.
    const auto has_changed_image = [&](const catalog::Index& index) {
      return is_referenceable(index) && changes_index_columns(index, row.values, new_values);
    };
    if ((table.primary_key && has_changed_image(*table.primary_key)) ||
        std::ranges::any_of(table.indexes, has_changed_image)) {
      keys_.lock_key(row.key, RowLockMode::kUpdate);
    }
    add_write({EntryType::kUpdate, table.oid, old.key, new_row, old.value});
  } else {
    check_key_size(new_key, {row.key});
    visibility_.reveal_commit(row.dependency_lsn);  // Later statements can test for the new key.
    keys_.lock_key(row.key, RowLockMode::kUpdate);
    const LockedKey locked = keys_.lock_key(new_key);
    if (locked.value) {
      throw_unique_violation(*visibility_.get_catalog(), context_.get_options().index_evaluator,
                             table, *table.primary_key, new_values);
    }
    add_write({.type = EntryType::kErase, .key = old.key, .old_value = old.value});
    add_write({EntryType::kKeyUpdate, table.oid, locked.key, new_row, old.value});
  }
  for (const catalog::Index& index : table.indexes) {
    if (new_key != row.key || changes_index_columns(index, row.values, new_values)) {
      update_index_entry(table, index, row, new_key, new_values);
    }
  }
  return new_row;
}

// Writes only the entries that differ. Either version of the row can be null.
void RowWriter::replace_tokens(const catalog::Table& table, const catalog::Index& index,
                               const LockedRow* old_row, std::string_view new_key,
                               const RowValues* new_values) {
  const auto list_tokens = [&](const RowValues* values) {
    return values != nullptr
               ? list_row_tokens(table, index, *values, context_.get_options().index_evaluator)
               : std::vector<int64_t>();
  };
  const std::vector<int64_t> old_tokens =
      list_tokens(old_row != nullptr ? &old_row->values : nullptr);
  const std::vector<int64_t> new_tokens = list_tokens(new_values);
  const bool keeps_key = old_row != nullptr && old_row->key == new_key;
  for (const int64_t token : old_tokens) {
    runtime::yield_if_due();
    if (!keeps_key || !std::ranges::binary_search(new_tokens, token)) {
      remove_index_entry(index, make_token_entry(index, token, old_row->key));
    }
  }
  for (const int64_t token : new_tokens) {
    runtime::yield_if_due();
    if (!keeps_key || !std::ranges::binary_search(old_tokens, token)) {
      add_new_index_key(table, index, make_token_entry(index, token, new_key), new_key);
    }
  }
}

void RowWriter::update_index_entry(const catalog::Table& table, const catalog::Index& index,
                                   const LockedRow& row, std::string_view new_key,
                                   const RowValues& new_values) {
  if (index.is_inverted()) [[unlikely]] {
    return replace_tokens(table, index, &row, new_key, &new_values);
  }
  IndexEvaluator* evaluator = context_.get_options().index_evaluator;
  const auto old_entry = find_index_entry(table, index, row);
  // A row may remain without an entry only under its old key, which the build has yet to reach.
  const auto new_entry = !old_entry && new_key == row.key
                             ? try_make_index_entry(table, index, new_values, new_key, evaluator)
                             : make_index_entry(table, index, new_values, new_key, evaluator);
  if (!new_entry || old_entry == new_entry) {
    return;
  }
  check_key_size(new_entry->key, {row.key, old_entry ? std::string_view(old_entry->key) : ""});
  if (index.is_unique) {
    visibility_.reveal_commit(row.dependency_lsn);
  }
  if (is_referenceable(index)) {
    keys_.lock_key(row.key, RowLockMode::kUpdate);
  }
  if (old_entry) {
    remove_index_entry(index, *old_entry);
  }
  const bool keeps_key = old_entry && old_entry->key == new_entry->key && !index.is_loading();
  if (keeps_key && new_entry->is_unique()) {
    outdated_keys_.remove_outdated_entry(table, index, new_entry->key, new_key);
  }
  if (keeps_key ? !add_index_entry(*new_entry)
                : !add_new_index_key(table, index, *new_entry, new_key)) {
    throw_unique_violation(*visibility_.get_catalog(), evaluator, table, index, new_values);
  }
}

void RowWriter::delete_row(const catalog::Table& table, const LockedRow& row, bool is_move) {
  publications_.track_publications(table, catalog::RowOperation::kDelete);
  if (is_move) {
    visibility_.reveal_commit(row.dependency_lsn);
    keys_.lock_key(row.key, RowLockMode::kUpdate);
  }
  const LockedKey old = prepare_row_write(table, row);
  RowEncoder(context_, table).retire_values(*old.value);
  add_write({EntryType::kDelete, table.oid, old.key, std::nullopt, old.value, 0, is_move});
  for (const catalog::Index& index : table.indexes) {
    if (index.is_inverted()) [[unlikely]] {
      replace_tokens(table, index, &row, {}, /*new_values=*/nullptr);
    } else if (const auto entry = find_index_entry(table, index, row)) {
      remove_index_entry(index, *entry);
    }
  }
}

Lsn RowWriter::emit_message(const LogicalMessage& message) {
  context_.check_writable("pg_logical_emit_message()");
  const wal::Wal& wal = context_.get_database().get_wal();
  if (message.is_transactional) {
    context_.get_write_state().add_keyless_write(EntryType::kMessage, encode_message(message));
    // The message gets its LSN at commit. This is the lowest possible one, after each earlier
    // commit.
    return wal.get_insert_watermark().get_lsn() + 1;
  }
  if (wal.get_log_logical_info()) {
    std::string payload;
    encode_header({0, get_wall_time()}, payload);
    encode_entry({.type = EntryType::kMessage, .value = encode_message(message)}, payload);
    const Lsn end_lsn =
        *context_.get_primary_state().append_record(wal::RecordType::kRichTransaction, payload);
    context_.get_primary_state().wait_until_visible(end_lsn);
    return end_lsn;
  }
  context_.confirm_term();
  return wal.get_insert_watermark().get_lsn();
}

}  // namespace walshift::transaction
