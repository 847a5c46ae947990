// The two JSON formats of the wal2json extension.
#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>

#include <algorithm>

#include "common/memory_budget.h"
#include "decoding/json_writer.h"
#include "decoding/output_plugin.h"
#include "decoding/wal2json_settings.h"

namespace walshift::decoding {
namespace {

struct Field {
  const catalog::Column* column;
  std::string type_name;
  std::optional<std::string> default_text;
};
using Fields = std::vector<Field>;

struct TableLayout {
  bool is_selected = false;
  std::string_view schema_name;
  std::string_view table_name;
  Fields columns;
  Fields identity;
  Fields primary_key;
};

// What the formats share.
class Wal2jsonPlugin : public OutputPlugin {
 public:
  Wal2jsonPlugin(StreamState& state, Wal2jsonSettings settings)
      : OutputPlugin(state),
        settings_(std::move(settings)),
        json_(output_, settings_.is_pretty && settings_.format_version == 1,
              [this] { queue_output(); }) {}

  bool has_binary_output() const final { return false; }
  void invalidate_caches() final { layouts_.clear(); }

  void write_row_change(const RowChange& change) final {
    const TableLayout& layout = get_layout(change.table);
    if (!layout.is_selected || !change.is_selected_by(settings_.actions)) {
      return;
    }
    if (change.old_row != nullptr && layout.identity.empty()) {
      state_.report_warning(Error(sql_state::kWarning,
                                  "table \"{}\" without primary key or replica identity is nothing",
                                  change.table.name));
      return;
    }
    write_selected_change(change, layout);
  }

  RowSelection get_row_selection(const catalog::Table& table) final {
    return get_layout(table).is_selected ? RowSelection::kAll : RowSelection::kNone;
  }

  bool omits_origin(uint32_t origin_id) const final {
    return settings_.omitted_origin_ids.contains(origin_id);
  }
  bool needs_origin() const final { return settings_.includes_origin; }

  bool sends_empty_transactions() const final {
    return settings_.format_version == 1 || settings_.includes_transaction;
  }

  void write_truncation(const transaction::Truncation& truncation, bool is_backfill) final {
    for (const Oid oid : truncation.table_oids) {
      const TableLayout& layout = get_layout(*state_.catalog->find_table(oid));
      if (layout.is_selected && (settings_.actions.has_truncate || is_backfill)) {
        write_selected_truncation(layout);
      }
    }
  }

  void write_logical_message(const transaction::LogicalMessage& message) final {
    if (settings_.message_prefixes.accepts_name({message.prefix})) {
      write_selected_message(message);
    }
  }

 protected:
  virtual void write_selected_change(const RowChange& change, const TableLayout& layout) = 0;
  virtual void write_selected_truncation(const TableLayout& layout) = 0;
  virtual void write_selected_message(const transaction::LogicalMessage& message) = 0;

  const TableLayout& get_layout(const catalog::Table& table) {
    TableLayout& layout = layouts_[table.oid];
    if (!layout.table_name.empty()) {
      return layout;
    }
    if (settings_.uses_partition_root && table.partition_bound) {
      throw_unsupported("the wal2json option partition-root");
    }
    layout.schema_name = state_.catalog->find_schema(table.schema_oid)->name;
    layout.table_name = table.name;
    layout.is_selected = settings_.tables.accepts_name({layout.schema_name, layout.table_name});
    for (const catalog::Column& column : table.columns) {
      if (column.is_dropped) {
        continue;
      }
      layout.columns.push_back({&column, format_type_name(column.type),
                                settings_.includes_defaults
                                    ? state_.environment.format_default(*state_.catalog, column)
                                    : std::nullopt});
      if (table.is_replica_identity_column(column.number)) {
        layout.identity.push_back(layout.columns.back());
      }
      if (table.primary_key && std::ranges::count(table.primary_key->columns, column.number) > 0) {
        layout.primary_key.push_back(layout.columns.back());
      }
    }
    return layout;
  }

  void write_table_name(const TableLayout& layout) {
    if (settings_.includes_schemas) {
      json_.write_key("schema").write_string(layout.schema_name);
    }
    json_.write_key("table").write_string(layout.table_name);
  }

  void write_value(const Field& field, const types::Row& row) {
    const types::Value& value = row[field.column->number - 1];
    const Oid type = field.column->type.oid;
    if (value.is_null()) {
      return json_.write_token("null");
    }
    if (type == types::kBool) {
      return json_.write_boolean(value.get_bool());
    }
    const std::string_view text = format_value(value, type);
    if (is_number_type(type) && !settings_.has_numbers_as_strings) {
      // JSON has no NaN or infinity.
      json_.write_token(absl::ascii_isdigit(text.back()) ? text : "null");
    } else {
      // bytea loses its "\x" prefix.
      json_.write_string(text.substr(type == types::kBytea ? 2 : 0));
    }
  }

  void write_default(const Field& field) {
    field.default_text ? json_.write_string(*field.default_text) : json_.write_token("null");
  }

  void write_message_members(const transaction::LogicalMessage& message) {
    json_.write_key("transactional").write_boolean(message.is_transactional);
    json_.write_key("prefix").write_string(message.prefix);
    json_.write_key("content").write_string(message.content);
  }

  void write_lsn(std::string_view key, Lsn lsn) {
    if (settings_.includes_lsn) {
      json_.write_key(key).write_string(format_lsn(state_.get_client_lsn(lsn)));
    }
  }

  void write_xid() {
    if (settings_.includes_xids) {
      write_transaction_member("xid", std::to_string(state_.get_protocol_xid()));
    }
  }

  void write_timestamp_and_origin() {
    if (settings_.includes_timestamp) {
      write_transaction_member("timestamp", '"' + state_.format_commit_time() + '"');
    }
    if (settings_.includes_origin) {
      write_transaction_member("origin", std::to_string(state_.origin.id));
    }
  }

  // Moves the start of the current message out of memory.
  void queue_output() {
    for (size_t offset = 0; offset < output_.size(); offset += JsonWriter::kBlockSize) {
      message_start_.add_block(std::string_view(output_).substr(offset, JsonWriter::kBlockSize));
    }
    output_.clear();
    // A single change cannot be split, so refusing it would block the slot.
    if (settings_.format_version == 1 && !settings_.writes_in_chunks &&
        (message_start_.get_size() > state_.sink.get_max_message_size() ||
         (message_start_.is_over_limit() &&
          get_reserved_work_memory() > get_work_memory_limit()))) {
      throw Error(sql_state::kProgramLimitExceeded,
                  "the transaction that ends at {} is too large for one wal2json message: "
                  "it exceeds {} bytes",
                  format_lsn(state_.get_client_lsn(state_.end_lsn)), message_start_.get_size())
          .with_hint(
              "Use the option write-in-chunks or format-version 2. The slot is still valid.");
    }
  }

  void send_message() {
    if (message_start_.is_empty()) {
      return send_output();
    }
    queue_output();
    state_.sink.write_long_message(state_.change_lsn, state_.commit.xid, message_start_);
  }

  const Wal2jsonSettings settings_;
  JsonWriter json_;

 private:
  // The value is null for a message outside a transaction.
  void write_transaction_member(std::string_view key, std::string_view token) {
    json_.write_key(key).write_token(state_.commit.xid == 0 ? "null" : token);
  }

  std::string format_type_name(types::Type type) const {
    const std::string name = state_.catalog->get_type_info(type.oid).name;
    const std::string sql_name =
        state_.catalog->format_exact_type(type, state_.environment.search_path);
    // As in wal2json 2.5, include-typmod affects only format 1, and a plain name loses its quotes.
    return (settings_.includes_typmod || settings_.format_version == 2) &&
                   sql_name != '"' + name + '"'
               ? sql_name
               : name;
  }

  absl::flat_hash_map<Oid, TableLayout> layouts_;
  OutputQueue message_start_{state_.environment.spill_directory};  // What precedes output_.
};

// Format 1: an object per transaction, with parallel arrays for the columns of each change.
class TransactionFormat final : public Wal2jsonPlugin {
 public:
  using Wal2jsonPlugin::Wal2jsonPlugin;

  void begin_transaction() override {
    json_.begin_object();
    write_xid();
    write_lsn("nextlsn", state_.end_lsn);
    write_timestamp_and_origin();
    begin_changes(settings_.writes_in_chunks);
  }

  void commit_transaction() override {
    output_ += settings_.is_pretty ? "\t" : "";
    json_.end_array();
    json_.end_object();
    send_message();
  }

 private:
  // wal2json omits truncations from this format, but a backfill is wrong without them.
  void write_selected_truncation(const TableLayout& layout) override {
    if (state_.has_backfill) {
      begin_change("truncate");
      write_table_name(layout);
      end_change();
    }
  }

  void write_selected_change(const RowChange& change, const TableLayout& layout) override {
    constexpr std::string_view kKindNames[] = {"insert", "update", "delete"};
    begin_change(kKindNames[static_cast<int>(change.kind)]);
    write_table_name(layout);
    if (change.new_row != nullptr) {
      write_descriptions("column", layout.columns, settings_.includes_type_oids);
      if (settings_.includes_positions) {
        write_array("columnpositions", layout.columns,
                    [&](const Field& field) { json_.write_integer(field.column->number); });
      }
      if (settings_.includes_not_null) {
        write_array("columnoptionals", layout.columns,
                    [&](const Field& field) { json_.write_boolean(!field.column->is_not_null); });
      }
      if (settings_.includes_defaults) {
        write_array("columndefaults", layout.columns,
                    [&](const Field& field) { write_default(field); });
      }
      write_array("columnvalues", layout.columns,
                  [&](const Field& field) { write_value(field, *change.new_row); });
    }
    if (settings_.includes_primary_key && !layout.primary_key.empty() &&
        change.table.replica_identity == catalog::ReplicaIdentity::kDefault) {
      json_.write_key("pk").begin_object();
      write_descriptions("pk", layout.primary_key, false);
      if (!settings_.includes_types) {
        write_array("pktypes", {}, [](const Field&) {});
      }
      json_.end_object();
    }
    if (change.old_row != nullptr) {
      write_old_keys(layout.identity, *change.old_row);
    }
    end_change();
  }

  void write_selected_message(const transaction::LogicalMessage& message) override {
    if (!message.is_transactional) {
      json_.begin_object();
      begin_changes(false);
    }
    begin_change("message");
    write_message_members(message);
    end_change();
    if (!message.is_transactional) {
      commit_transaction();
    }
  }

  void write_old_keys(Fields keys, const types::Row& row) {
    std::erase_if(keys, [&](const Field& key) { return row[key.column->number - 1].is_null(); });
    json_.write_key("oldkeys").begin_object();
    write_descriptions("key", keys, settings_.includes_type_oids);
    write_array("keyvalues", keys, [&](const Field& key) { write_value(key, row); });
    json_.end_object();
  }

  void write_descriptions(const std::string& prefix, const Fields& fields, bool includes_oids) {
    write_array(prefix + "names", fields,
                [&](const Field& field) { json_.write_string(field.column->name); });
    if (settings_.includes_types) {
      write_array(prefix + "types", fields,
                  [&](const Field& field) { json_.write_string(field.type_name); });
    }
    if (includes_oids) {
      write_array(prefix + "typeoids", fields,
                  [&](const Field& field) { json_.write_integer(field.column->type.oid); });
    }
  }

  template <typename ElementWriter>
  void write_array(std::string_view key, const Fields& fields, ElementWriter write_element) {
    json_.write_key(key).begin_array();
    std::ranges::for_each(fields, write_element);
    json_.end_array();
  }

  void begin_changes(bool is_chunked) {
    is_chunked_ = is_chunked;
    has_changes_ = false;
    json_.write_key("change").begin_array(false);
    end_chunk();
  }

  void begin_change(std::string_view kind) {
    output_ += settings_.is_pretty ? "\t\t" : "";
    output_ += std::exchange(has_changes_, true) ? "," : "";
    json_.begin_object();
    json_.write_key("kind").write_string(kind);
  }

  void end_change() {
    json_.end_object();
    end_chunk();
  }

  void end_chunk() {
    if (is_chunked_) {
      send_message();
      return;
    }
    output_ += settings_.is_pretty ? "\n" : "";
    if (output_.size() >= JsonWriter::kBlockSize) {
      queue_output();
    }
  }

  bool is_chunked_ = false;
  bool has_changes_ = false;
};

// Format 2: an object per change, with an object per column.
class RowFormat final : public Wal2jsonPlugin {
 public:
  using Wal2jsonPlugin::Wal2jsonPlugin;

  void begin_transaction() override { write_boundary("B"); }
  void commit_transaction() override { write_boundary("C"); }

 private:
  void write_selected_truncation(const TableLayout& layout) override {
    begin_action("T", state_.change_lsn);
    write_table_name(layout);
    end_action();
  }

  void write_selected_change(const RowChange& change, const TableLayout& layout) override {
    constexpr std::string_view kActions[] = {"I", "U", "D"};
    begin_action(kActions[static_cast<int>(change.kind)], state_.change_lsn);
    write_table_name(layout);
    if (change.new_row != nullptr) {
      write_fields("columns", layout.columns, change.new_row, true);
    }
    if (change.old_row != nullptr) {
      write_fields("identity", layout.identity, change.old_row, false);
    }
    if (settings_.includes_primary_key) {
      write_fields("pk", layout.primary_key, nullptr, false);
    }
    end_action();
  }

  void write_selected_message(const transaction::LogicalMessage& message) override {
    begin_action("M", state_.change_lsn);
    write_message_members(message);
    end_action();
  }

  void write_fields(std::string_view key, const Fields& fields, const types::Row* row,
                    bool includes_details) {
    json_.write_key(key).begin_array();
    for (const Field& field : fields) {
      json_.begin_object();
      json_.write_key("name").write_string(field.column->name);
      if (settings_.includes_types) {
        json_.write_key("type").write_string(field.type_name);
      }
      if (settings_.includes_type_oids) {
        json_.write_key("typeoid").write_integer(field.column->type.oid);
      }
      if (row != nullptr) {
        json_.write_key("value");
        write_value(field, *row);
      }
      if (includes_details && settings_.includes_not_null) {
        json_.write_key("optional").write_boolean(!field.column->is_not_null);
      }
      if (includes_details && settings_.includes_positions) {
        json_.write_key("position").write_integer(field.column->number);
      }
      if (includes_details && settings_.includes_defaults) {
        json_.write_key("default");
        write_default(field);
      }
      json_.end_object();
    }
    json_.end_array();
  }

  void write_boundary(std::string_view action) {
    if (settings_.includes_transaction) {
      begin_action(action, state_.get_commit_lsn());
      write_lsn("nextlsn", state_.end_lsn);
      end_action();
    }
  }

  void begin_action(std::string_view action, Lsn lsn) {
    json_.begin_object();
    json_.write_key("action").write_string(action);
    write_xid();
    write_timestamp_and_origin();
    write_lsn("lsn", lsn);
  }

  void end_action() {
    json_.end_object();
    send_message();
  }
};

}  // namespace

std::unique_ptr<OutputPlugin> make_wal2json(StreamState& state, const PluginOptions& options) {
  Wal2jsonSettings settings(options);
  if (settings.format_version == 1) {
    return std::make_unique<TransactionFormat>(state, std::move(settings));
  }
  return std::make_unique<RowFormat>(state, std::move(settings));
}

}  // namespace walshift::decoding
