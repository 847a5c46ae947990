#include "decoding/decoder.h"

#include <algorithm>

#include "decoding/backfill_writer.h"
#include "decoding/change_values.h"
#include "decoding/ddl_message.h"
#include "decoding/output_plugin.h"
#include "decoding/shared_batch.h"
#include "decoding/table_selection.h"
#include "runtime/task.h"
#include "transaction/keys.h"
#include "transaction/record/chunk_reader.h"
#include "transaction/subscription_keys.h"
#include "types/row_codec.h"

namespace walshift::decoding {
namespace {

using transaction::Entry;
using transaction::EntryType;

// A small record can refer to gigabytes of external values, so a step ends after this many bytes.
constexpr size_t kMaxStepValueSize = size_t{256} << 10;

class DiscardingSink final : public MessageSink {
  void write_message(Lsn, Xid, std::string_view, bool) override {}
};

[[noreturn]] void throw_lean_transaction(const wal::Record& record) {
  throw Error(sql_state::kInternalError, "cannot decode the lean transaction record at {}",
              format_lsn(record.start_lsn));
}

ChangeKind get_change_kind(const Entry& entry) {
  return entry.type == EntryType::kInsert   ? ChangeKind::kInsert
         : entry.type == EntryType::kDelete ? ChangeKind::kDelete
                                            : ChangeKind::kUpdate;
}

// Decodes those rows of `entry` that `change` has. Returns true if a value is external.
bool decode_rows(const RowChange& change, const Entry& entry, SharedBatch::Rows& rows) {
  bool has_external_values =
      change.kind != ChangeKind::kInsert && change.table.decode_row(entry.old_row, rows.old_row);
  if (entry.type == EntryType::kUpdate) {
    rows.new_row = rows.old_row;
    has_external_values |= types::decode_row(entry.value, rows.new_row);
  } else if (change.kind != ChangeKind::kDelete) {
    has_external_values |= change.table.decode_row(entry.value, rows.new_row);
  }
  return has_external_values;
}

void assign_rows(RowChange& change, const SharedBatch::Rows& rows) {
  change.old_row = change.kind != ChangeKind::kInsert ? &rows.old_row : nullptr;
  change.new_row = change.kind != ChangeKind::kDelete ? &rows.new_row : nullptr;
}

// As with a row filter, a key update with only one key that `is_included` becomes an insert or a
// delete. Returns false if `change` is not sent at all.
bool restrict_change(RowChange& change, const Entry& entry, std::string_view erased_key,
                     const auto& is_included) {
  if (entry.type != EntryType::kKeyUpdate) {
    return is_included(entry.key);
  }
  const bool has_old_row = change.kind != ChangeKind::kInsert && is_included(erased_key);
  const bool has_new_row = change.kind != ChangeKind::kDelete && is_included(entry.key);
  if (has_old_row != has_new_row) {
    change.kind = has_new_row ? ChangeKind::kInsert : ChangeKind::kDelete;
  }
  return has_old_row || has_new_row;
}

auto get_plugin_factory(std::string_view plugin_name) {
  for (const auto& [name, factory] : {std::pair{"pgoutput", &make_pgoutput},
                                      {"test_decoding", &make_test_decoding},
                                      {"wal2json", &make_wal2json}}) {
    if (plugin_name == name) {
      return factory;
    }
  }
  throw Error(sql_state::kUndefinedFile, "output plugin \"{}\" does not exist", plugin_name)
      .with_hint("The output plugins are pgoutput, test_decoding and wal2json.");
}

}  // namespace

class Decoder::Implementation {
 public:
  Implementation(const catalog::History& history, std::string_view plugin_name,
                 const PluginOptions& options, StreamState state)
      : history_(history),
        state_(std::move(state)),
        plugin_(get_plugin_factory(plugin_name)(state_, options)) {
    if (!state_.is_dry_run && state_.environment.has_ddl_messages) {
      ddl_message_.emplace(state_.environment, make_selection_options(options));
    }
    if (!state_.is_dry_run && plugin_->can_filter_fail(true)) {
      StreamState dry_run_state{discarding_sink_, state_.environment, true};
      dry_run_state.environment.backfill = nullptr;
      dry_run_ =
          std::make_unique<Implementation>(history, plugin_name, options, std::move(dry_run_state));
    }
  }

  const OutputPlugin& get_plugin() const { return *plugin_; }
  const StreamState& get_state() const { return state_; }
  void check_start(Lsn start_lsn) const { plugin_->check_start(history_, start_lsn); }

  bool is_inside_transaction() const {
    return chunk_reader_ || remaining_entries_ || backfill_writer_.is_inside_transaction();
  }

  // The consumer then lacks rows that other streams' consumers have.
  bool is_copying() const { return backfill_ != nullptr && backfill_->is_copying(); }

  BackfillWriter& get_backfill_writer() { return backfill_writer_; }
  void disable_output_reuse() { state_.is_output_reusable = false; }

  size_t skip_records(const SharedBatch& batch, size_t index) {
    const runtime::InterruptDeferral deferral;
    state_.is_output_reusable = true;
    state_.dependencies.described_table_oids.clear();
    const bool sends_empty_transactions = !shard_.is_set() && plugin_->sends_empty_transactions();
    const std::span<const SharedBatch::Record> records = batch.get_records();
    for (; index < records.size(); ++index) {
      const SharedBatch::Record& record = records[index];
      is_next_record_shared_ = record.kind == SharedBatch::RecordKind::kRowChanges;
      if (record.kind == SharedBatch::RecordKind::kOther ||
          (record.kind == SharedBatch::RecordKind::kRowChanges &&
           (has_selected_change(batch, record) || sends_empty_transactions))) {
        break;
      }
    }
    return index;
  }

  bool is_next_record_shared() const { return is_next_record_shared_; }

  // It needs no dry run, because skip_records has evaluated the row filters.
  void decode_shared_transaction(const SharedBatch& batch, const SharedBatch::Record& record) {
    const runtime::InterruptDeferral deferral;
    state_.is_output_reusable = true;
    state_.dependencies.described_table_oids.clear();
    state_.commit = record.header;
    state_.change_lsn = record.contents.start_lsn + 1;
    state_.end_lsn = record.contents.end_lsn;
    begin_transaction();
    for (const SharedBatch::Change& shared : list_shared_changes(batch, record)) {
      if (RowChange change{get_change_kind(shared.entry), *shared.table};
          select_shared_rows(change, shared) != RowSelection::kNone) {
        load_shared_rows(change, batch, shared);
        start_output().write_row_change(change);
      }
    }
    commit_transaction();
  }

  void decode_slot_record(const wal::Record& record) {
    if (auto command = backfill_ != nullptr ? backfill_->read_request(record) : std::nullopt) {
      const runtime::InterruptDeferral deferral;
      state_.commit_catalog = nullptr;
      set_catalog(history_.get_catalog_at(record.end_lsn));
      backfill_writer_.write_request(record, *command);
    }
  }

  void decode_transaction(const wal::Record& record) {
    // An interrupt must not end the stream inside a transaction.
    const runtime::InterruptDeferral deferral;
    transaction::CommitRecordReader reader(record.payload, true);
    std::optional<Entry> entry = reader.read_entry();
    if (prepare_transaction(record, reader.get_header(),
                            entry && (entry->type == EntryType::kFirstPublications ||
                                      entry->type == EntryType::kWritePublications))) {
      dry_run_->decode_transaction(record);
      while (dry_run_->is_inside_transaction()) {
        dry_run_->continue_transaction();
      }
    }
    state_.change_lsn = record.start_lsn + 1;
    if (entry && entry->type == EntryType::kMessage) {
      if (const auto message = transaction::decode_message(entry->value);
          !message.is_transactional) {
        state_.change_lsn = record.end_lsn;
        plugin_->write_logical_message(message);
        return;
      }
    }
    if (state_.commit.xid == 0) {  // TransactionOptions::is_maintenance
      return;
    }
    begin_transaction();
    if (!decode_entries(entry, reader)) {
      save_remaining_entries(reader);
    }
  }

  void begin_chunked_transaction(const wal::Record& record) {
    chunk_reader_.emplace(*state_.environment.wal, record, state_.environment.read_limiter);
    if (!chunk_reader_->is_rich()) {
      throw_lean_transaction(record);
    }
    if (prepare_transaction(record, chunk_reader_->get_header(),
                            !chunk_reader_->is_at_record_end())) {
      dry_run_->begin_chunked_transaction(record);
    }
    state_.is_output_reusable = false;
    state_.change_lsn = wal::split_chunked_payload(record.payload).begin_lsn + 1;
    begin_transaction();
  }

  // Decodes at most one chunk.
  void continue_transaction() {
    const runtime::InterruptDeferral deferral;
    if (backfill_writer_.is_inside_transaction()) {
      return backfill_writer_.continue_transaction();
    }
    if (remaining_entries_) {
      if (decode_entries(remaining_entries_->read_entry(), *remaining_entries_)) {
        remaining_entries_.reset();
        std::string().swap(remaining_payload_);
      }
      return;
    }
    if (dry_run_ && dry_run_->is_inside_transaction()) {
      return dry_run_->continue_transaction();
    }
    values_->reset_read_size();
    do {
      const std::optional<Entry> entry = chunk_reader_->read_entry();
      if (!entry) {
        commit_transaction();
        chunk_reader_.reset();
        return;
      }
      state_.change_lsn = chunk_reader_->get_entry_lsn();
      decode_entry(*entry);
      runtime::yield_if_due();
    } while (!chunk_reader_->is_at_record_end() && !is_step_complete());
  }

  void release_memory() {
    rows_.old_row.clear();
    rows_.new_row.clear();
    plugin_->release_memory();
    backfill_writer_.release_memory();
    if (chunk_reader_ && chunk_reader_->is_at_record_end()) {
      chunk_reader_->release_memory();
    }
    if (dry_run_) {
      dry_run_->release_memory();
    }
  }

 private:
  // A shard omits the transactions that have nothing for it, which are most of them.
  void begin_transaction() {
    has_begun_ = false;
    if (!shard_.is_set() && !plugin_->needs_origin()) {
      start_output();
    }
  }

  // The message has the LSN of a catalog change, which no other message uses.
  void send_ddl_message() {
    if (!ddl_message_ || !ddl_message_->has_changes()) [[likely]] {
      return;
    }
    if (const std::string content = ddl_message_->take_message(); !content.empty()) {
      const Lsn change_lsn = std::exchange(state_.change_lsn, ddl_message_->get_last_lsn());
      send_begin_once().write_logical_message({.prefix = kDdlMessagePrefix, .content = content});
      state_.change_lsn = change_lsn;
    }
  }

  // Sends what must precede a change.
  OutputPlugin& start_output() {
    send_ddl_message();
    return send_begin_once();
  }

  OutputPlugin& send_begin_once() {
    if (!std::exchange(has_begun_, true)) {
      plugin_->begin_transaction();
    }
    return *plugin_;
  }

  std::span<const SharedBatch::Change> list_shared_changes(
      const SharedBatch& batch, const SharedBatch::Record& record) const {
    return record.has_origin && state_.is_local_only ? std::span<const SharedBatch::Change>()
                                                     : batch.get_changes(record);
  }

  // Evaluates every row filter, so that an error precedes the transaction's output. External values
  // are read in bounded steps instead, so it leaves their transaction to decode_transaction.
  bool has_selected_change(const SharedBatch& batch, const SharedBatch::Record& record) {
    bool is_selected = false;
    for (const SharedBatch::Change& shared : list_shared_changes(batch, record)) {
      RowChange change{get_change_kind(shared.entry), *shared.table};
      const RowSelection selection = select_shared_rows(change, shared);
      if (selection != RowSelection::kNone && batch.find_rows(shared) == nullptr &&
          (types::has_value_references(shared.entry.value) ||
           types::has_value_references(shared.entry.old_row))) {
        is_next_record_shared_ = false;
        return true;
      }
      if (selection == RowSelection::kFiltered) {
        load_shared_rows(change, batch, shared);
        is_selected |= plugin_->is_change_selected(change);
      }
      is_selected |= selection == RowSelection::kAll;
    }
    return is_selected;
  }

  void load_shared_rows(RowChange& change, const SharedBatch& batch,
                        const SharedBatch::Change& shared) {
    runtime::yield_if_due();
    state_.change_lsn = shared.lsn;
    // The other streams of a shard's node are usually other shards, which need other rows.
    const SharedBatch::Rows* rows = change.is_split_update ? nullptr : batch.find_rows(shared);
    if (rows == nullptr) {
      decode_rows(change, shared.entry, rows_);
      rows = shard_.is_set() ? nullptr : batch.add_rows(shared, rows_);
    }
    assign_rows(change, rows != nullptr ? *rows : rows_);
    change.batch = rows != nullptr ? &batch : nullptr;
    change.shared_change = &shared;
  }

  RowSelection select_shared_rows(RowChange& change, const SharedBatch::Change& shared) {
    if (shared.entry.type == EntryType::kKeyUpdate) {
      return select_rows(change, shared.entry, shared.erased_key);
    }
    return shard_.contains_hash(shared.key_hash) ? plugin_->get_row_selection(change.table)
                                                 : RowSelection::kNone;
  }

  // Decides by the table and the keys alone, and can change the kind of `change`.
  RowSelection select_rows(RowChange& change, const Entry& entry, std::string_view erased_key) {
    if (shard_.is_set()) {
      if (!restrict_change(change, entry, erased_key, [&](std::string_view key) {
            return shard_.contains_hash(slot::hash_row_key(key));
          })) {
        return RowSelection::kNone;
      }
      change.is_split_update = change.kind != get_change_kind(entry);
    }
    if (is_copying() && !restrict_change(change, entry, erased_key, [&](std::string_view key) {
          return backfill_->is_key_copied(entry.table_oid, key);
        })) {
      return RowSelection::kNone;
    }
    return plugin_->get_row_selection(change.table);
  }

  // Returns true if the transaction needs a dry run.
  bool prepare_transaction(const wal::Record& record, const transaction::CommitHeader& header,
                           bool has_publications) {
    uses_recorded_publications_ = false;
    omits_changes_ = false;
    state_.commit_catalog = nullptr;
    state_.is_output_reusable = !has_publications && !is_copying();  // Else it depends on the slot.
    if (backfill_ != nullptr) {
      backfill_->begin_transaction(record.end_lsn);
      state_.has_backfill = backfill_->get_state().mode != slot::BackfillMode::kNone;
      if (dry_run_) {
        dry_run_->state_.has_backfill = state_.has_backfill;
      }
    }
    state_.dependencies.described_table_oids.clear();
    state_.commit = header;
    state_.end_lsn = record.end_lsn;
    if (const uint64_t version = history_.get_version();
        std::exchange(history_version_, version) != version || record.end_lsn >= next_change_lsn_) {
      history_catalog_ = history_.get_catalog_at(record.end_lsn);
      next_change_lsn_ = history_.find_next_change_lsn(record.end_lsn);
    }
    if (history_catalog_ != state_.catalog) {
      // Writers hold their table locks until their commit is applied, so the catalog before the
      // record has the definitions with which its rows were written.
      set_catalog(history_.get_catalog_at(record.start_lsn));
    }
    return dry_run_ &&
           plugin_->can_filter_fail(history_catalog_ != state_.catalog || has_publications);
  }

  bool is_step_complete() const { return values_->get_read_size() >= kMaxStepValueSize; }

  // Decodes `entry` and the rest of `reader`, and commits. Returns false if the step ends earlier.
  bool decode_entries(std::optional<Entry> entry, transaction::CommitRecordReader& reader) {
    values_->reset_read_size();
    for (; entry; entry = reader.read_entry()) {
      decode_entry(*entry);
      // Every entry takes at least one byte, so with the record header, change_lsn + 1 stays below
      // the commit LSN. Some clients confirm that position after each message.
      ++state_.change_lsn;
      runtime::yield_if_due();
      if (is_step_complete() && !reader.is_at_end()) [[unlikely]] {
        return false;
      }
    }
    commit_transaction();
    return true;
  }

  void save_remaining_entries(transaction::CommitRecordReader& reader) {
    while (std::optional<Entry> entry = reader.read_entry()) {
      // The entry of an external value only takes up a change LSN.
      transaction::encode_entry(entry->type == EntryType::kPutValue ? Entry{entry->type} : *entry,
                                remaining_payload_);
    }
    remaining_entries_.emplace(remaining_payload_, false);
    state_.is_output_reusable = false;
  }

  void commit_transaction() {
    send_ddl_message();
    if (is_copying()) {
      if (std::vector<Oid> oids = backfill_->finish_transaction(*state_.catalog); !oids.empty()) {
        // In a chunked transaction, change_lsn is still that of the last entry.
        state_.change_lsn += chunk_reader_ ? 1 : 0;
        start_output().write_truncation({std::move(oids)}, /*is_backfill=*/true);
      }
    }
    state_.change_lsn = state_.end_lsn;
    if (has_begun_ || !shard_.is_set()) {
      send_begin_once().commit_transaction();
    }
    state_.origin.id = 0;
  }

  void set_catalog(catalog::CatalogPtr catalog) {
    if (catalog != state_.catalog) {
      state_.catalog = std::move(catalog);
      state_.dependencies.catalog = state_.catalog;
      state_.is_output_reusable = false;
      plugin_->invalidate_caches();
    }
  }

  // A slot that starts after the first write keeps the publications of the commit, because its
  // consumer may have copied their tables from a snapshot that lacks this transaction. The same
  // holds for the chunks of a backfill.
  void select_publications(const transaction::WritePublications& publications) {
    if (state_.has_backfill || state_.environment.slot_start_lsn > publications.write_lsn) {
      return;
    }
    uses_recorded_publications_ = true;
    if (publications.has_later_slot) {
      state_.commit_catalog = state_.catalog;
    }
    replace_publications(publications.encoded_changes);
  }

  void change_catalog(std::string_view encoded) {
    ByteReader reader(encoded);
    const std::vector<catalog::Change> changes = catalog::decode_changes(reader);
    if (state_.commit_catalog) {
      state_.commit_catalog = state_.commit_catalog->apply_changes(changes);
    }
    catalog::CatalogPtr catalog = state_.catalog->apply_changes(changes);
    if (backfill_ != nullptr) {
      backfill_->apply_catalog_changes(*state_.catalog, *catalog, changes);
    }
    if (ddl_message_) {
      ddl_message_->add_changes(state_.catalog, catalog, changes, state_.change_lsn);
    }
    set_catalog(std::move(catalog));
  }

  void decode_truncation(transaction::Truncation truncation) {
    std::erase_if(truncation.table_oids, [&](Oid oid) {
      const catalog::Table* table = state_.catalog->find_table(oid);
      return table != nullptr && table->is_unlogged;
    });
    if (truncation.table_oids.empty()) {
      return;
    }
    if (ddl_message_) {
      ddl_message_->add_truncation(truncation.table_oids);
      send_ddl_message();
    }
    if (backfill_ != nullptr) {
      backfill_->apply_truncation(truncation, *state_.catalog);
    }
    if (!omits_changes_ &&
        (backfill_ == nullptr || backfill_->get_state().mode != slot::BackfillMode::kWaiting)) {
      start_output().write_truncation(truncation, /*is_backfill=*/false);
    }
  }

  void replace_publications(std::string_view encoded) {
    send_ddl_message();  // The replacement is no change of this transaction.
    std::vector<catalog::Change> changes;
    for (const auto& [oid, publication] : state_.catalog->get_publications()) {
      changes.push_back(catalog::make_drop_change(oid));
    }
    ByteReader reader(encoded);
    std::ranges::move(catalog::decode_changes(reader), std::back_inserter(changes));
    set_catalog(state_.catalog->apply_changes(changes));
  }

  void decode_entry(const Entry& entry) {
    switch (entry.type) {
      case EntryType::kPut:
        omits_changes_ |= state_.is_local_only && transaction::is_origin_key(entry.key);
        return;
      case EntryType::kErase:
        if (is_copying() || shard_.is_set()) {
          erased_key_ = entry.key;
        }
        return;
      case EntryType::kPatch:
      case EntryType::kSessionTag:
      case EntryType::kPutValue:
      case EntryType::kRetireValue:
      case EntryType::kNotification:
      case EntryType::kInsertBlock:  // ChunkReader expands it.
        return;
      case EntryType::kOrigin:
        state_.origin = transaction::decode_origin(entry.value);
        omits_changes_ = state_.origin.id != 0 && plugin_->omits_origin(state_.origin.id);
        return;
      case EntryType::kCatalogChange:
        return change_catalog(entry.value);
      case EntryType::kWritePublications:
        return select_publications(transaction::decode_write_publications(entry.value));
      case EntryType::kFirstPublications:
        uses_recorded_publications_ = state_.environment.is_cluster_slot && !state_.has_backfill;
        [[fallthrough]];
      case EntryType::kLaterPublications:
        if (uses_recorded_publications_) {
          replace_publications(entry.value);
        }
        return;
      case EntryType::kInsert:
      case EntryType::kUpdate:
      case EntryType::kKeyUpdate:
      case EntryType::kDelete:
        return decode_row_change(entry);
      case EntryType::kTruncate:
        return decode_truncation(transaction::decode_truncation(entry.value));
      case EntryType::kMessage:
        return start_output().write_logical_message(transaction::decode_message(entry.value));
    }
  }

  void decode_row_change(const Entry& entry) {
    if (omits_changes_) {
      return;
    }
    const catalog::Table* table = state_.catalog->find_table(entry.table_oid);
    if (table == nullptr) {
      throw Error(sql_state::kDataCorrupted, "change at {} references unknown table OID {}",
                  format_lsn(state_.change_lsn), entry.table_oid);
    }
    if (table->is_unlogged) {
      return;
    }
    RowChange change{get_change_kind(entry), *table};
    const RowSelection selection = select_rows(change, entry, erased_key_);
    if (selection == RowSelection::kNone ||
        (state_.is_dry_run && selection != RowSelection::kFiltered)) {
      return;
    }
    assign_rows(change, rows_);
    if (decode_rows(change, entry, rows_)) [[unlikely]] {
      values_->bind_values(change, transaction::get_storage_id(entry.key));
    }
    start_output().write_row_change(change);
  }

  const catalog::History& history_;
  // That after the last transaction. It also lets the history rebuild the next one in one step.
  catalog::CatalogPtr history_catalog_;
  uint64_t history_version_ = 0;
  Lsn next_change_lsn_ = kInvalidLsn;
  StreamState state_;
  const std::unique_ptr<OutputPlugin> plugin_;
  const slot::Shard shard_ = state_.environment.shard;
  SharedBatch::Rows rows_;
  const std::shared_ptr<ChangeValues> values_ = std::make_shared<ChangeValues>(state_.environment);
  BackfillTracker* const backfill_ = state_.environment.backfill;
  BackfillWriter backfill_writer_{state_, *plugin_, *values_};
  std::string erased_key_;  // For select_rows: the old key, if the next entry is a key update.
  std::optional<DdlMessageBuilder> ddl_message_;
  std::optional<transaction::ChunkReader> chunk_reader_;
  // The part of a single record that is left for continue_transaction.
  std::string remaining_payload_;
  std::optional<transaction::CommitRecordReader> remaining_entries_;
  bool uses_recorded_publications_ = false;  // In the current transaction.
  bool omits_changes_ = false;               // Of the current transaction.
  bool is_next_record_shared_ = false;       // The one at which skip_records has stopped.
  bool has_begun_ = false;                   // The plugin has the current transaction's begin.

  // A stream must not end inside a transaction, so a second decoder first evaluates the row
  // filters.
  DiscardingSink discarding_sink_;
  std::unique_ptr<Implementation> dry_run_;
};

void MessageSink::write_long_message(Lsn lsn, Xid xid, OutputQueue& blocks) {
  std::string bytes;
  while (!blocks.is_empty()) {
    blocks.take_block(bytes);
  }
  write_message(lsn, xid, bytes, /*is_metadata=*/false);
}

void check_plugin_exists(std::string_view plugin_name) { get_plugin_factory(plugin_name); }

Decoder::Decoder(const catalog::History& history, std::string_view plugin_name,
                 const PluginOptions& options, MessageSink& sink, DecoderEnvironment environment)
    : implementation_(std::make_unique<Implementation>(
          history, plugin_name, options, StreamState{sink, std::move(environment)})) {}

Decoder::~Decoder() = default;

void Decoder::check_start(Lsn start_lsn) const { implementation_->check_start(start_lsn); }

void Decoder::skip_delivered_record(const wal::Record& record) {
  implementation_->get_backfill_writer().skip_record(record);
}

bool Decoder::can_decode_batch(const SharedBatch& batch) const {
  const StreamState& state = implementation_->get_state();
  return state.catalog == batch.get_catalog() && !implementation_->is_copying();
}

size_t Decoder::skip_records(const SharedBatch& batch, size_t index) {
  return implementation_->skip_records(batch, index);
}

void Decoder::decode_record(const SharedBatch& batch, size_t index) {
  const SharedBatch::Record& record = batch.get_records()[index];
  if (implementation_->is_next_record_shared()) {
    implementation_->decode_shared_transaction(batch, record);
  } else {
    decode_record(record.contents);
  }
}

void Decoder::decode_record(const wal::Record& record) {
  implementation_->disable_output_reuse();
  if (record.type == wal::RecordType::kLeanTransaction) {
    throw_lean_transaction(record);
  } else if (record.type == wal::RecordType::kRichTransaction) {
    implementation_->decode_transaction(record);
  } else if (record.type == wal::RecordType::kCommit) {
    implementation_->begin_chunked_transaction(record);
  } else if (record.type == wal::RecordType::kSlot) {
    implementation_->decode_slot_record(record);
  }
}

void Decoder::continue_transaction() { implementation_->continue_transaction(); }

bool Decoder::is_inside_transaction() const { return implementation_->is_inside_transaction(); }

void Decoder::release_memory() { implementation_->release_memory(); }

const OutputDependencies* Decoder::get_output_dependencies() const {
  const StreamState& state = implementation_->get_state();
  return state.is_output_reusable ? &state.dependencies : nullptr;
}

bool Decoder::can_reuse_output(const OutputDependencies& dependencies) const {
  return !implementation_->is_copying() &&
         dependencies.catalog == implementation_->get_state().catalog &&
         std::ranges::all_of(dependencies.described_table_oids, [&](Oid table_oid) {
           return implementation_->get_plugin().is_table_described(table_oid);
         });
}

bool Decoder::has_binary_output() const {
  return implementation_->get_plugin().has_binary_output();
}

}  // namespace walshift::decoding
