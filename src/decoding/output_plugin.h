#pragma once

#include <memory>
#include <string>

#include "decoding/decoder.h"
#include "decoding/shared_batch.h"
#include "transaction/record/commit_record.h"

namespace walshift::decoding {

enum class ChangeKind { kInsert, kUpdate, kDelete };

enum class RowSelection { kNone, kFiltered, kAll };

// Rows have one value per element of `table.columns`.
struct RowChange {
  ChangeKind kind;
  const catalog::Table& table;
  const types::Row* old_row = nullptr;  // Null for an insert.
  const types::Row* new_row = nullptr;  // Null for a delete.
  bool is_backfill = false;             // An existing row, which is sent whatever the actions are.
  bool is_split_update = false;         // The half of a key update that belongs to the shard.
  // If set, the rows are those of this change of this batch.
  const SharedBatch* batch = nullptr;
  const SharedBatch::Change* shared_change = nullptr;

  // True if PostgreSQL would log the old row's replica identity: for a delete, for an update that
  // changes it, and for every update under REPLICA IDENTITY FULL.
  bool has_old_identity() const;

  bool is_selected_by(const catalog::PublishedActions& actions) const;
};

// The decoder's position, which it updates before each call to the plugin.
struct StreamState {
  MessageSink& sink;
  DecoderEnvironment environment;
  bool is_dry_run = false;     // Only the errors of publication filters matter.
  bool is_local_only = false;  // Omits the changes of subscriptions and replication origins.
  bool has_backfill = false;   // The slot is a backfill slot, or has had a resync.
  catalog::CatalogPtr catalog;
  // If set, its publications apply to the current transaction in addition to those of `catalog`.
  // Only for WritePublications::has_later_slot.
  catalog::CatalogPtr commit_catalog;
  transaction::CommitHeader commit;
  transaction::Origin origin;    // Of the current change.
  Lsn change_lsn = kInvalidLsn;  // Distinct for each change.
  Lsn end_lsn = kInvalidLsn;

  // Stands for the start of PostgreSQL's commit record: after every change, and before end_lsn.
  Lsn get_commit_lsn() const { return end_lsn - 1; }
  // For each LSN in a plugin's output. The sink gets WAL positions.
  Lsn get_client_lsn(Lsn lsn) const { return lsn + environment.client_lsn_offset; }
  uint32_t get_protocol_xid() const { return static_cast<uint32_t>(commit.xid); }
  std::string format_commit_time() const;
  void report_warning(const Error& warning);

  // The plugin adds to these while it writes the current transaction.
  OutputDependencies dependencies;
  bool is_output_reusable = false;
};

// Formats the events of one stream. A message that is not transactional arrives without a
// transaction around it. Not thread-safe. `state` must outlive the plugin.
class OutputPlugin {
 public:
  explicit OutputPlugin(StreamState& state) : state_(state) {}
  virtual ~OutputPlugin() = default;

  virtual bool has_binary_output() const = 0;

  // See Decoder::check_start.
  virtual void check_start(const catalog::History& /*history*/, Lsn /*start_lsn*/) const {}

  // Discards what was derived from the previous `state.catalog`.
  virtual void invalidate_caches() = 0;

  // True if the client has the description of the table `table_oid` of `state.catalog`.
  virtual bool is_table_described(Oid /*table_oid*/) const { return true; }

  // Returns the table under whose name the rows of `table` are sent.
  virtual const catalog::Table& get_published_table(const catalog::Table& table) { return table; }

  // The rows of `table` that can be sent. Changes of the others are not decoded.
  virtual RowSelection get_row_selection(const catalog::Table& /*table*/) {
    return RowSelection::kAll;
  }

  // For RowSelection::kFiltered. Throws what write_row_change would, and sends nothing.
  virtual bool is_change_selected(const RowChange& /*change*/) { return true; }

  virtual bool sends_empty_transactions() const = 0;

  // True if a publication filter could throw in a transaction that starts with `state.catalog`.
  virtual bool can_filter_fail(bool /*changes_catalog*/) const { return false; }

  virtual bool omits_origin(uint32_t /*origin_id*/) const { return state_.is_local_only; }
  // If true, begin_transaction waits for the first change, and so for its origin.
  virtual bool needs_origin() const { return false; }

  virtual void begin_transaction() = 0;
  virtual void write_row_change(const RowChange& change) = 0;
  // `is_backfill` is set if a copy begins again, which is sent whatever the actions are.
  virtual void write_truncation(const transaction::Truncation& truncation, bool is_backfill) = 0;
  virtual void write_logical_message(const transaction::LogicalMessage& message) = 0;
  virtual void commit_transaction() = 0;

  void release_memory();

 protected:
  // Sends `output_` as one message at `state.change_lsn`, and clears it.
  void send_output(bool is_metadata = false);

  // Sends the message that `append_message` writes to `output_`, or the one that another stream has
  // written for the same `change` and `variant`. An empty `variant` shares nothing.
  void send_change(const RowChange& change, std::string_view variant, const auto& append_message) {
    const bool is_shared = change.batch != nullptr && !variant.empty();
    const uint64_t format_id = state_.environment.message_format_id;
    if (const std::string* bytes =
            is_shared ? change.batch->find_message(*change.shared_change, format_id, variant)
                      : nullptr) {
      return state_.sink.write_message(state_.change_lsn, state_.commit.xid, *bytes, false);
    }
    append_message();
    if (is_shared) {
      change.batch->add_message(*change.shared_change, format_id, variant, output_);
    }
    send_output();
  }

  // Returns the text format of `value`, valid until the next call or a change to `value`.
  std::string_view format_value(const types::Value& value, Oid type);

  StreamState& state_;
  std::string output_;

 private:
  std::string value_text_;
};

std::unique_ptr<OutputPlugin> make_pgoutput(StreamState& state, const PluginOptions& options);
std::unique_ptr<OutputPlugin> make_test_decoding(StreamState& state, const PluginOptions& options);
std::unique_ptr<OutputPlugin> make_wal2json(StreamState& state, const PluginOptions& options);

// An option without a value is true.
bool parse_boolean_option(const PluginOption& option,
                          SqlState error_state = sql_state::kInvalidParameterValue);
[[noreturn]] void throw_invalid_option(const PluginOption& option,
                                       SqlState state = sql_state::kInvalidParameterValue);
[[noreturn]] void throw_unknown_option(const PluginOption& option);

// True for the types whose values the text plugins write without quotes, apart from boolean.
bool is_number_type(Oid type);

}  // namespace walshift::decoding
