// The messages of "Logical Replication Message Formats" in PostgreSQL's manual.
#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>

#include <algorithm>
#include <set>

#include "catalog/column_map.h"
#include "decoding/ddl_message.h"
#include "decoding/publication_filter.h"
#include "types/identifier.h"

namespace walshift::decoding {
namespace {

constexpr int kMaxProtocolVersion = 4;
constexpr uint8_t kTruncateCascadeFlag = 1;
constexpr uint8_t kTruncateRestartIdentityFlag = 2;

struct Settings {
  std::vector<std::string> publication_names;
  bool is_binary = false;
  bool includes_messages = false;
  bool is_local_only = false;
};

void check_protocol_version(int version, int required_version) {
  if (version < 1 || version > kMaxProtocolVersion) {
    throw Error(sql_state::kFeatureNotSupported,
                "client sent proto_version={} but server only supports protocols 1 to {}", version,
                kMaxProtocolVersion);
  }
  if (version < required_version) {
    throw Error(
        sql_state::kObjectNotInPrerequisiteState,
        "requested proto_version={} does not support this streaming mode, need {} or higher",
        version, required_version);
  }
}

Settings parse_settings(const PluginOptions& options) {
  Settings settings;
  int version = 0;
  int required_version = 1;
  std::set<std::string_view> names;
  for (const PluginOption& option : options) {
    if (!names.insert(option.name).second) {
      throw Error(sql_state::kSyntaxError, "conflicting or redundant option \"{}\"", option.name);
    }
    const std::string value = option.value.value_or("");
    if (option.name == "proto_version") {
      if (!absl::SimpleAtoi(value, &version) || version < 0) {
        throw_invalid_option(option);
      }
    } else if (option.name == "publication_names") {
      settings.publication_names = types::split_identifiers(value, ',');
    } else if (option.name == "binary") {
      settings.is_binary = parse_boolean_option(option, sql_state::kSyntaxError);
    } else if (option.name == "messages") {
      settings.includes_messages = parse_boolean_option(option, sql_state::kSyntaxError);
    } else if (option.name == "streaming") {
      // This permits uncommitted transactions in the stream; the WAL has none.
      if (absl::EqualsIgnoreCase(value, "parallel")) {
        required_version = 4;
      } else if (parse_boolean_option(option, sql_state::kSyntaxError)) {
        required_version = 2;
      }
    } else if (option.name == "two_phase") {
      if (parse_boolean_option(option, sql_state::kSyntaxError)) {
        throw_unsupported("two-phase decoding");
      }
    } else if (option.name == "origin") {
      settings.is_local_only = absl::EqualsIgnoreCase(value, "none");
      if (!settings.is_local_only && !absl::EqualsIgnoreCase(value, "any")) {
        throw_invalid_option(option);
      }
    } else {
      throw_unknown_option(option);
    }
  }
  for (const std::string_view name : {"proto_version", "publication_names"}) {
    if (!names.contains(name)) {
      throw Error(sql_state::kInvalidParameterValue, "option \"{}\" missing", name);
    }
  }
  check_protocol_version(version, required_version);
  return settings;
}

class PgoutputPlugin final : public OutputPlugin {
 public:
  PgoutputPlugin(StreamState& state, const PluginOptions& options)
      : OutputPlugin(state), settings_(parse_settings(options)) {
    state.is_local_only = settings_.is_local_only;
  }

  bool has_binary_output() const override { return true; }

  void check_start(const catalog::History& history, Lsn start_lsn) const override {
    const catalog::CatalogPtr catalog = history.get_catalog_at(kMaxLsn);
    PublicationSet publications;
    for (const std::string& name : settings_.publication_names) {
      if (const catalog::Publication* publication = catalog->find_publication(name)) {
        publications.add_publication(*publication);
      } else if (history.get_catalog_at(start_lsn)->find_publication(name) == nullptr) {
        throw Error(sql_state::kUndefinedObject, "publication \"{}\" does not exist", name)
            .with_hint("Correct the option publication_names, or create the publication.");
      }
    }
    publications.check_column_lists(*catalog);
  }

  void invalidate_caches() override {
    tables_.clear();
    relations_.clear();
    publications_ = {};
    for (const std::string& name : settings_.publication_names) {
      const catalog::Publication* commit_publication =
          state_.commit_catalog ? state_.commit_catalog->find_publication(name) : nullptr;
      if (commit_publication != nullptr) {
        publications_.add_publication(*commit_publication);
      }
      if (const catalog::Publication* publication = state_.catalog->find_publication(name)) {
        publications_.add_publication(*publication);
        missing_publications_.erase(name);
      } else if (commit_publication == nullptr && missing_publications_.insert(name).second) {
        // An error would make a slot that is older than its publication unusable.
        state_.report_warning(
            Error(sql_state::kObjectNotInPrerequisiteState, "skipped loading publication \"{}\"",
                  name)
                .with_detail("The publication does not exist at this point in the WAL.")
                .with_hint("Create the publication if it does not exist."));
      }
    }
    erase_outdated_descriptions();
  }

  bool is_table_described(Oid table_oid) const override {
    const auto entry = relations_.find(table_oid);
    return entry != relations_.end() && entry->second.described_columns != nullptr;
  }

  const catalog::Table& get_published_table(const catalog::Table& table) override {
    return get_table_state(table).relation->table;
  }

  RowSelection get_row_selection(const catalog::Table& table) override {
    return get_table_state(table).filter.get_row_selection();
  }

  bool is_change_selected(const RowChange& change) override {
    TableState& table_state = get_table_state(change.table);
    ConvertedRows rows;
    return table_state.filter.is_change_selected(convert_change(change, table_state, rows));
  }

  bool sends_empty_transactions() const override { return false; }

  bool can_filter_fail(bool changes_catalog) const override {
    return publications_.has_row_filter() || changes_catalog;
  }

  // Begin is deferred, so that a transaction without published changes is not sent.
  void begin_transaction() override { is_begin_sent_ = false; }

  // An update that moves a row into or out of the published rows becomes an insert or a delete.
  void write_row_change(const RowChange& stored_change) override {
    TableState& table_state = get_table_state(stored_change.table);
    RelationState& relation = *table_state.relation;
    const catalog::Table& table = relation.table;
    ConvertedRows rows;
    const RowChange change = convert_change(stored_change, table_state, rows);
    const ColumnSet* old_columns = table_state.filter.select_columns(change, change.old_row);
    const ColumnSet* new_columns = table_state.filter.select_columns(change, change.new_row);
    const ColumnSet* columns = new_columns != nullptr ? new_columns : old_columns;
    if (columns == nullptr || state_.is_dry_run) {
      return;
    }
    if (old_columns != nullptr && !columns->covers_identity) {
      state_.is_output_reusable = false;
      if (!std::exchange(relation.has_full_identity, true)) {
        relation.described_columns = nullptr;
      }
    }
    send_begin_once();
    send_relation_once(table_state, *columns);
    // The column list then determines the message.
    const bool is_unaltered =
        old_columns == (change.old_row != nullptr ? columns : nullptr) &&
        new_columns == (change.new_row != nullptr ? columns : nullptr) &&
        relation.has_full_identity == (table.replica_identity == catalog::ReplicaIdentity::kFull);
    std::string_view variant = is_unaltered ? std::string_view(columns->bitmap) : "";
    std::string root_variant;
    if (is_unaltered && &table != &stored_change.table) {
      // No bitmap starts with this byte, because no column has the number 0.
      variant = root_variant = absl::StrCat("\1", table.oid, ":", columns->bitmap);
    }
    send_change(change, variant, [&] {
      append_change(change, old_columns, new_columns, relation.has_full_identity);
    });
  }

  void write_truncation(const transaction::Truncation& truncation, bool is_backfill) override {
    std::vector<Oid> published_oids;
    for (const Oid oid : truncation.table_oids) {
      TableState& table_state = get_table_state(*state_.catalog->find_table(oid));
      // A backfill copies all partitions again. Otherwise, as in PostgreSQL, nothing is sent for
      // one.
      const Oid published_oid = table_state.relation->table.oid;
      if (published_oid != oid &&
          (!is_backfill || absl::c_linear_search(published_oids, published_oid))) {
        continue;
      }
      if (const ColumnSet* columns = table_state.filter.select_truncation_columns(is_backfill)) {
        send_begin_once();
        send_relation_once(table_state, *columns);
        published_oids.push_back(published_oid);
      }
    }
    if (published_oids.empty()) {
      return;
    }
    output_ += 'T';
    writer_.write_big_endian<uint32_t>(published_oids.size());
    writer_.write_fixed<uint8_t>((truncation.is_cascade ? kTruncateCascadeFlag : 0) |
                                 (truncation.restarts_identity ? kTruncateRestartIdentityFlag : 0));
    for (const Oid oid : published_oids) {
      writer_.write_big_endian(oid);
    }
    send_output();
  }

  void write_logical_message(const transaction::LogicalMessage& message) override {
    if (!settings_.includes_messages &&
        !(state_.environment.has_ddl_messages && message.prefix == kDdlMessagePrefix)) {
      return;
    }
    if (message.is_transactional) {
      send_begin_once();
    }
    output_ += 'M';
    writer_.write_fixed(message.is_transactional);
    writer_.write_big_endian(state_.get_client_lsn(state_.change_lsn));
    append_string(message.prefix);
    writer_.write_big_endian<uint32_t>(message.content.size());
    output_ += message.content;
    send_output();
  }

  void commit_transaction() override {
    if (!is_begin_sent_) {
      return;
    }
    output_ += 'C';
    output_ += '\0';  // Flags.
    writer_.write_big_endian(state_.get_client_lsn(state_.get_commit_lsn()));
    writer_.write_big_endian(state_.get_client_lsn(state_.end_lsn));
    writer_.write_big_endian(state_.commit.commit_time);
    send_output();
  }

 private:
  // A table as the client knows it. The partitions that are published through it share this.
  struct RelationState {
    const catalog::Table& table;
    // Also set for a row that has no other identity, because it changed before it was published.
    bool has_full_identity;
    const ColumnSet* described_columns = nullptr;  // Those of the client's Relation message.
  };

  struct TableState {
    RelationState* relation;
    PublicationFilter filter;  // On the columns of the relation.
    catalog::ColumnMap columns;
  };

  using ConvertedRows = std::array<types::Row, 2>;

  // Returns `change` as one of the relation. The result can point into `rows`.
  static RowChange convert_change(const RowChange& change, const TableState& table_state,
                                  ConvertedRows& rows) {
    const auto convert_row = [&](const types::Row* row, types::Row& buffer) {
      return row != nullptr ? &table_state.columns.map_row(*row, buffer) : nullptr;
    };
    return {change.kind,
            table_state.relation->table,
            convert_row(change.old_row, rows[0]),
            convert_row(change.new_row, rows[1]),
            change.is_backfill,
            change.is_split_update,
            change.batch,
            change.shared_change};
  }

  // What a subscriber's copy of a table depends on.
  struct Selection {
    std::string table_name;
    std::vector<PublicationRule> rules;

    bool operator==(const Selection&) const = default;
  };

  struct Description {
    Selection selection;
    // What a connector reloads at a Relation message, which does not contain it.
    std::vector<std::pair<bool, std::string>> nullability_and_defaults;
    std::vector<catalog::AttributeNumber> primary_key;
    std::vector<std::string> messages;  // The Type messages and then the Relation message.

    bool operator==(const Description&) const = default;
  };

  // A PostgreSQL subscriber caches that a table is synchronized until the next Relation message.
  // Without one, it would apply the changes that a new copy of the table also has. A selection can
  // change and change back between two rows, so each catalog is compared.
  void erase_outdated_descriptions() {
    absl::erase_if(sent_descriptions_, [&](const auto& entry) {
      const catalog::Table* table = state_.catalog->find_table(entry.first);
      return table == nullptr || make_selection(*table) != entry.second.selection;
    });
  }

  Selection make_selection(const catalog::Table& table) const {
    return {format_table_name(*state_.catalog, table),
            publications_.list_rules(*state_.catalog, table)};
  }

  TableState& get_table_state(const catalog::Table& table) {
    auto entry = tables_.find(table.oid);
    if (entry == tables_.end()) {
      const catalog::Table& published = publications_.get_published_table(*state_.catalog, table);
      RelationState& relation =
          relations_
              .try_emplace(published.oid,
                           RelationState{published, published.replica_identity ==
                                                        catalog::ReplicaIdentity::kFull})
              .first->second;
      entry =
          tables_
              .emplace(
                  table.oid,
                  TableState{&relation,
                             {published, publications_.list_rules(*state_.catalog, table), state_},
                             {table, published}})
              .first;
    }
    return entry->second;
  }

  void send_begin_once() {
    if (std::exchange(is_begin_sent_, true)) {
      return;
    }
    output_ += 'B';
    writer_.write_big_endian(state_.get_client_lsn(state_.get_commit_lsn()));
    writer_.write_big_endian(state_.commit.commit_time);
    writer_.write_big_endian(state_.get_protocol_xid());
    send_output();
    if (state_.origin.id != 0 && !state_.is_local_only) {
      output_ += 'O';
      writer_.write_big_endian(kInvalidLsn);  // The commit's LSN at the origin.
      append_string(state_.origin.name);
      send_output(/*is_metadata=*/true);
    }
  }

  void send_relation_once(const TableState& table_state, const ColumnSet& column_set) {
    RelationState& relation = *table_state.relation;
    const catalog::Table& table = relation.table;
    // Otherwise another stream's last Relation message can have other columns.
    state_.is_output_reusable &= table_state.filter.has_uniform_columns();
    if (const ColumnSet* described = std::exchange(relation.described_columns, &column_set);
        described == &column_set ||
        (described != nullptr && described->bitmap == column_set.bitmap)) {
      std::vector<Oid>& oids = state_.dependencies.described_table_oids;
      if (oids.empty() || oids.back() != table.oid) {
        oids.push_back(table.oid);
      }
      return;
    }
    state_.is_output_reusable = false;
    output_ += 'R';
    writer_.write_big_endian(table.oid);
    append_string(state_.catalog->find_schema(table.schema_oid)->name);
    append_string(table.name);
    writer_.write_fixed(relation.has_full_identity ? catalog::ReplicaIdentity::kFull
                                                   : table.replica_identity);
    writer_.write_big_endian<uint16_t>(column_set.columns.size());
    for (const catalog::Column* column : column_set.columns) {
      writer_.write_fixed(relation.has_full_identity ||
                          table.is_replica_identity_column(column->number));
      append_string(column->name);
      writer_.write_big_endian(column->type.oid);
      writer_.write_big_endian(column->type.typmod);
    }
    Description description{make_selection(table)};
    if (table.primary_key) {
      description.primary_key = table.primary_key->columns;
    }
    std::string relation_message = std::exchange(output_, {});
    for (const catalog::Column* column : column_set.columns) {
      description.nullability_and_defaults.emplace_back(column->is_not_null,
                                                        column->default_expression);
      if (types::is_user_type(column->type.oid)) {
        append_type_message(column->type.oid);
        description.messages.push_back(std::exchange(output_, {}));
      }
    }
    description.messages.push_back(std::move(relation_message));
    // Debezium queries the catalog for each Relation message, so an unchanged one is not repeated.
    if (std::exchange(sent_descriptions_[table.oid], description) != description) {
      for (std::string& message : description.messages) {
        output_ = std::move(message);
        send_output(true);
      }
    }
  }

  void append_change(const RowChange& change, const ColumnSet* old_columns,
                     const ColumnSet* new_columns, bool has_full_identity) {
    const ColumnSet* columns = new_columns != nullptr ? new_columns : old_columns;
    output_ += old_columns == nullptr ? 'I' : new_columns == nullptr ? 'D' : 'U';
    writer_.write_big_endian(change.table.oid);
    if (old_columns != nullptr &&
        (has_full_identity || new_columns == nullptr || change.has_old_identity())) {
      output_ += has_full_identity ? 'O' : 'K';
      append_tuple(*columns, *change.old_row, [&](const catalog::Column* column) {
        return (has_full_identity || change.table.is_replica_identity_column(column->number)) &&
               (old_columns == columns || std::ranges::binary_search(old_columns->columns, column));
      });
    }
    if (new_columns != nullptr) {
      output_ += 'N';
      append_tuple(*columns, *change.new_row, [](const catalog::Column*) { return true; });
    }
  }

  void append_type_message(Oid oid) {
    const catalog::Catalog& catalog = *state_.catalog;
    output_ += 'Y';
    writer_.write_big_endian(oid);
    append_string(
        catalog.find_schema(catalog.find_enum(types::get_scalar_type(oid))->schema_oid)->name);
    append_string(catalog.get_type_info(oid).name);
  }

  void append_string(std::string_view text) {
    output_ += text;
    output_ += '\0';
  }

  // A column for which `is_sent` is false is written as NULL.
  void append_tuple(const ColumnSet& column_set, const types::Row& row, const auto& is_sent) {
    writer_.write_big_endian<uint16_t>(column_set.columns.size());
    for (const catalog::Column* column : column_set.columns) {
      const types::Value& value = row[column->number - 1];
      if (value.is_null() || !is_sent(column)) {
        output_ += 'n';
      } else {
        append_value(value, column->type.oid);
      }
    }
  }

  void append_value(const types::Value& value, Oid type) {
    output_ += settings_.is_binary ? 'b' : 't';
    writer_.write_fixed<uint32_t>(0);
    const size_t value_offset = output_.size();
    if (settings_.is_binary) {
      types::append_binary(output_, value, type);
    } else {
      types::append_text(output_, value, type, state_.environment.format_options);
    }
    const uint32_t size = swap_bytes<uint32_t>(output_.size() - value_offset);
    std::memcpy(&output_[value_offset - sizeof(size)], &size, sizeof(size));
  }

  const Settings settings_;
  ByteWriter writer_{output_};
  bool is_begin_sent_ = false;
  PublicationSet publications_;  // Of state_.catalog and state_.commit_catalog.
  std::set<std::string> missing_publications_;
  absl::node_hash_map<Oid, RelationState> relations_;
  absl::flat_hash_map<Oid, TableState> tables_;
  absl::flat_hash_map<Oid, Description> sent_descriptions_;
};

}  // namespace

std::unique_ptr<OutputPlugin> make_pgoutput(StreamState& state, const PluginOptions& options) {
  return std::make_unique<PgoutputPlugin>(state, options);
}

}  // namespace walshift::decoding
