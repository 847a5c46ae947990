#include "decoding/decoder.h"

#include <algorithm>

#include "decoding/output_plugin.h"
#include "runtime/task.h"
#include "types/row_codec.h"

namespace walshift::decoding {
namespace {

using transaction::Entry;
using transaction::EntryType;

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
        plugin_(get_plugin_factory(plugin_name)(state_, options)) {}

  const OutputPlugin& get_plugin() const { return *plugin_; }
  const StreamState& get_state() const { return state_; }

  void decode_transaction(const wal::Record& record) {
    state_.is_output_reusable = true;
    state_.dependencies.described_table_oids.clear();
    // Writers hold their table locks until their commit is applied, so the catalog before the
    // record has the definitions with which its rows were written.
    set_catalog(history_.get_catalog_at(record.start_lsn));
    transaction::CommitRecordReader reader(record.payload, true);
    state_.commit = reader.get_header();
    state_.payload = record.payload;
    state_.end_lsn = record.end_lsn;
    state_.change_lsn = record.start_lsn + 1;

    std::optional<Entry> entry = reader.read_entry();
    if (entry && entry->type == EntryType::kMessage) {
      if (const auto message = transaction::decode_message(entry->value);
          !message.is_transactional) {
        state_.change_lsn = record.end_lsn;
        plugin_->write_logical_message(message);
        return;
      }
    }
    plugin_->begin_transaction();
    // Every entry takes at least one byte, so with the record header, change_lsn + 1 stays below
    // the commit LSN. Some clients confirm that position after each message.
    for (; entry; entry = reader.read_entry(), ++state_.change_lsn) {
      decode_entry(*entry);
      // An interrupt must not end the stream inside a transaction.
      runtime::yield_if_due(runtime::Interrupts::kNone);
    }
    state_.change_lsn = record.end_lsn;
    plugin_->commit_transaction();
  }

 private:
  void set_catalog(catalog::CatalogPtr catalog) {
    if (catalog != state_.catalog) {
      state_.catalog = std::move(catalog);
      state_.dependencies.catalog = state_.catalog;
      state_.is_output_reusable = false;
      plugin_->invalidate_caches();
    }
  }

  void decode_entry(const Entry& entry) {
    switch (entry.type) {
      case EntryType::kPut:
      case EntryType::kPatch:
      case EntryType::kErase:
        return;
      case EntryType::kCatalogChange: {
        ByteReader reader(entry.value);
        return set_catalog(state_.catalog->apply_changes(catalog::decode_changes(reader)));
      }
      case EntryType::kInsert:
        return decode_row_change(ChangeKind::kInsert, entry);
      case EntryType::kUpdate:
      case EntryType::kKeyUpdate:
        return decode_row_change(ChangeKind::kUpdate, entry);
      case EntryType::kDelete:
        return decode_row_change(ChangeKind::kDelete, entry);
      case EntryType::kTruncate:
        return plugin_->write_truncation(transaction::decode_truncation(entry.value));
      case EntryType::kMessage:
        return plugin_->write_logical_message(transaction::decode_message(entry.value));
    }
  }

  void decode_row_change(ChangeKind kind, const Entry& entry) {
    const catalog::Table* table = state_.catalog->find_table(entry.table_oid);
    if (table == nullptr) {
      throw Error(sql_state::kDataCorrupted, "change at {} references unknown table OID {}",
                  format_lsn(state_.change_lsn), entry.table_oid);
    }
    RowChange change{kind, *table};
    if (kind != ChangeKind::kInsert) {
      table->decode_row(entry.old_row, old_row_);
      change.old_row = &old_row_;
    }
    if (entry.type == EntryType::kUpdate) {
      new_row_ = old_row_;
      types::decode_row(entry.value, new_row_);
      change.new_row = &new_row_;
    } else if (kind != ChangeKind::kDelete) {
      table->decode_row(entry.value, new_row_);
      change.new_row = &new_row_;
    }
    plugin_->write_row_change(change);
  }

  const catalog::History& history_;
  StreamState state_;
  const std::unique_ptr<OutputPlugin> plugin_;
  types::Row old_row_;
  types::Row new_row_;
};

void check_plugin_exists(std::string_view plugin_name) { get_plugin_factory(plugin_name); }

Decoder::Decoder(const catalog::History& history, std::string_view plugin_name,
                 const PluginOptions& options, MessageSink& sink, DecoderEnvironment environment)
    : implementation_(std::make_unique<Implementation>(
          history, plugin_name, options, StreamState{sink, std::move(environment)})) {}

Decoder::~Decoder() = default;

void Decoder::decode_record(const wal::Record& record) {
  if (record.type == wal::RecordType::kLeanTransaction) {
    throw Error(sql_state::kInternalError, "cannot decode the lean transaction record at {}",
                format_lsn(record.start_lsn));
  }
  if (record.type == wal::RecordType::kRichTransaction) {
    implementation_->decode_transaction(record);
  }
}

const OutputDependencies* Decoder::get_output_dependencies() const {
  const StreamState& state = implementation_->get_state();
  return state.is_output_reusable ? &state.dependencies : nullptr;
}

bool Decoder::can_reuse_output(const OutputDependencies& dependencies) const {
  return dependencies.catalog == implementation_->get_state().catalog &&
         std::ranges::all_of(dependencies.described_table_oids, [&](Oid table_oid) {
           return implementation_->get_plugin().is_table_described(table_oid);
         });
}

bool Decoder::has_binary_output() const {
  return implementation_->get_plugin().has_binary_output();
}

}  // namespace walshift::decoding
