#include "transaction/access/row_writer.h"

#include "transaction/conflict_errors.h"
#include "transaction/database.h"
#include "transaction/keys.h"
#include "transaction/primary_state.h"
#include "transaction/reservation_set.h"
#include "transaction/value/row_encoder.h"

namespace walshift::transaction {
namespace {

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
  write_state.get_write_set().add_write(
      {.type = EntryType::kPut, .key = locked.key, .value = write_state.copy_bytes(entry.value)});
  return true;
}

void RowWriter::remove_index_entry(const IndexEntry& entry) {
  if (entry.key.empty()) {
    return;
  }
  const LockedKey locked = entry.is_unique()
                               ? keys_.lock_key(entry.key)
                               : LockedKey{context_.get_write_state().copy_bytes(entry.key), ""};
  if (locked.value != entry.value) {
    return;  // An invalid index can lack the row, or have its duplicate.
  }
  context_.get_write_state().get_write_set().add_write(
      {.type = EntryType::kErase, .key = locked.key, .old_value = locked.value});
}

// A new row id cannot exist or conflict, so it needs no lock and no read. Other transactions find
// the row only after it is applied, or through a unique key, whose pending version needs the row's.
LockedKey RowWriter::allocate_row_id_key(const catalog::Table& table) {
  const std::string key = make_row_id_key(
      table, context_.get_primary_state().get_counters().allocate_value(get_row_id_sequence()));
  return std::ranges::any_of(table.indexes, &catalog::Index::is_unique)
             ? keys_.lock_new_key(key)
             : LockedKey{context_.get_write_state().copy_bytes(key)};
}

void RowWriter::add_row(const catalog::Table& table, const RowValues& values, EntryType type) {
  context_.get_write_state().spill_if_due();
  const bool is_rewrite = type == EntryType::kPut;
  const LockedKey locked =
      table.primary_key ? keys_.lock_new_key(make_index_key(table, *table.primary_key, values))
                        : allocate_row_id_key(table);
  if (locked.value) {
    throw_unique_violation(*visibility_.get_catalog(), context_.get_options().index_evaluator,
                           table, table.primary_key.value(), values, is_rewrite);
  }
  context_.get_write_state().get_write_set().add_write(
      {type, table.oid, locked.key, RowEncoder(context_, table).encode_row(values)});
  for (const catalog::Index& index : table.indexes) {
    if (!add_index_entry(make_index_entry(table, index, values, locked.key,
                                          context_.get_options().index_evaluator))) {
      throw_unique_violation(*visibility_.get_catalog(), context_.get_options().index_evaluator,
                             table, index, values, is_rewrite);
    }
  }
}

void RowWriter::insert_row(const catalog::Table& table, const RowValues& values) {
  context_.check_writable("INSERT");
  publications_.track_publications();
  add_row(table, values, EntryType::kInsert);
}

// Returns the key and the value of `row` in the memory of the current write set.
LockedKey RowWriter::prepare_row_write(const catalog::Table& table, const LockedRow& row) {
  WriteState& write_state = context_.get_write_state();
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
  WriteSet& write_set = context_.get_write_state().get_write_set();
  const std::string_view new_row =
      RowEncoder(context_, table).encode_row(new_values, *old.value, row.values);
  const std::string new_key = table.primary_key
                                  ? make_index_key(table, *table.primary_key, new_values)
                                  : std::string(row.key);
  if (new_key == row.key) {
    write_set.add_write({EntryType::kUpdate, table.oid, old.key, new_row, old.value});
  } else {
    visibility_.reveal_commit(row.dependency_lsn);  // Later statements can test for the new key.
    keys_.lock_key(row.key, RowLockMode::kUpdate);
    const LockedKey locked = keys_.lock_key(new_key);
    if (locked.value) {
      throw_unique_violation(*visibility_.get_catalog(), context_.get_options().index_evaluator,
                             table, *table.primary_key, new_values);
    }
    write_set.add_write({.type = EntryType::kErase, .key = old.key, .old_value = old.value});
    write_set.add_write({EntryType::kKeyUpdate, table.oid, locked.key, new_row, old.value});
  }
  for (const catalog::Index& index : table.indexes) {
    if (new_key == row.key && !changes_index_columns(index, row.values, new_values)) {
      continue;
    }
    IndexEvaluator* evaluator = context_.get_options().index_evaluator;
    const auto old_entry = try_make_index_entry(table, index, row.values, row.key, evaluator);
    // A row may remain without an entry only under its old key, which the build has yet to reach.
    const auto new_entry = !old_entry && new_key == row.key
                               ? try_make_index_entry(table, index, new_values, new_key, evaluator)
                               : make_index_entry(table, index, new_values, new_key, evaluator);
    if (!new_entry || old_entry == new_entry) {
      continue;
    }
    if (index.is_unique) {
      visibility_.reveal_commit(row.dependency_lsn);
    }
    if (is_referenceable(index)) {
      keys_.lock_key(row.key, RowLockMode::kUpdate);
    }
    if (old_entry) {
      remove_index_entry(*old_entry);
    }
    if (!add_index_entry(*new_entry)) {
      throw_unique_violation(*visibility_.get_catalog(), context_.get_options().index_evaluator,
                             table, index, new_values);
    }
  }
  return new_row;
}

void RowWriter::delete_row(const catalog::Table& table, const LockedRow& row) {
  publications_.track_publications(table, catalog::RowOperation::kDelete);
  const LockedKey old = prepare_row_write(table, row);
  RowEncoder(context_, table).retire_values(*old.value);
  context_.get_write_state().get_write_set().add_write(
      {EntryType::kDelete, table.oid, old.key, std::nullopt, old.value});
  for (const catalog::Index& index : table.indexes) {
    if (const auto entry = try_make_index_entry(table, index, row.values, row.key,
                                                context_.get_options().index_evaluator)) {
      remove_index_entry(*entry);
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
  return wal.get_insert_watermark().get_lsn();
}

}  // namespace walshift::transaction
