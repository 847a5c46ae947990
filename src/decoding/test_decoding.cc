// The text format of PostgreSQL's test_decoding module.
#include <absl/container/flat_hash_map.h>

#include <iterator>

#include "decoding/output_plugin.h"
#include "types/identifier.h"

namespace walshift::decoding {
namespace {

class TestDecodingPlugin final : public OutputPlugin {
 public:
  TestDecodingPlugin(StreamState& state, const PluginOptions& options) : OutputPlugin(state) {
    for (const PluginOption& option : options) {
      if (option.name == "include-xids") {
        includes_xids_ = parse_boolean_option(option);
      } else if (option.name == "include-timestamp") {
        includes_timestamp_ = parse_boolean_option(option);
      } else if (option.name == "skip-empty-xacts") {
        skips_empty_transactions_ = parse_boolean_option(option);
      } else if (option.name == "force-binary") {
        is_binary_ = parse_boolean_option(option);
      } else if (option.name == "only-local") {
        state_.is_local_only = parse_boolean_option(option);
      } else if (option.name == "stream-changes") {
        // Every transaction in the WAL is committed.
        parse_boolean_option(option);
      } else if (option.name != "include-rewrites") {
        throw_unknown_option(option);
      } else if (parse_boolean_option(option)) {
        throw_unsupported("option \"include-rewrites\"");
      }
    }
  }

  bool has_binary_output() const override { return is_binary_; }
  void invalidate_caches() override { labels_.clear(); }
  bool sends_empty_transactions() const override { return !skips_empty_transactions_; }

  void begin_transaction() override {
    is_begin_sent_ = false;
    if (!skips_empty_transactions_) {
      send_begin_once();
    }
  }

  void write_row_change(const RowChange& change) override {
    constexpr std::string_view kKindLabels[] = {": INSERT:", ": UPDATE:", ": DELETE:"};
    send_begin_once();
    const Labels& labels = get_labels(change.table);
    output_.append("table ")
        .append(labels.table)
        .append(kKindLabels[static_cast<int>(change.kind)]);
    const bool is_update = change.kind == ChangeKind::kUpdate;
    if (change.has_old_identity()) {
      output_ += is_update ? " old-key:" : "";
      for (const auto& [column, label] : labels.columns) {
        const types::Value& value = (*change.old_row)[column->number - 1];
        if (!value.is_null() && change.table.is_replica_identity_column(column->number)) {
          append_column(label, value, column->type.oid);
        }
      }
      output_ += is_update ? " new-tuple:" : "";
    } else if (change.kind == ChangeKind::kDelete) {
      output_ += " (no-tuple-data)";
    }
    if (change.new_row != nullptr) {
      for (const auto& [column, label] : labels.columns) {
        append_column(label, (*change.new_row)[column->number - 1], column->type.oid);
      }
    }
    send_output();
  }

  void write_truncation(const transaction::Truncation& truncation, bool /*is_backfill*/) override {
    send_begin_once();
    for (const Oid oid : truncation.table_oids) {
      output_ += output_.empty() ? "table " : ", ";
      output_ += get_labels(*state_.catalog->find_table(oid)).table;
    }
    output_ += ": TRUNCATE:";
    output_ += truncation.restarts_identity ? " restart_seqs" : "";
    output_ += truncation.is_cascade ? " cascade" : "";
    output_ += truncation.restarts_identity || truncation.is_cascade ? "" : " (no-flags)";
    send_output();
  }

  void write_logical_message(const transaction::LogicalMessage& message) override {
    if (message.is_transactional) {
      send_begin_once();
    }
    output_ = fmt::format("message: transactional: {:d} prefix: {}, sz: {} content:{}",
                          message.is_transactional, message.prefix, message.content.size(),
                          message.content);
    send_output();
  }

  void commit_transaction() override {
    if (!is_begin_sent_) {
      return;
    }
    append_boundary("COMMIT");
    if (includes_timestamp_) {
      output_ += fmt::format(" (at {})", state_.format_commit_time());
    }
    send_output();
  }

 private:
  struct Labels {
    std::string table;
    std::vector<std::pair<const catalog::Column*, std::string>> columns;  // " name[type]:"
  };

  const Labels& get_labels(const catalog::Table& table) {
    Labels& labels = labels_[table.oid];
    if (labels.table.empty()) {
      labels.table = state_.catalog->format_qualified_name(table.schema_oid, table.name);
      for (const catalog::Column& column : table.columns) {
        if (!column.is_dropped) {
          labels.columns.emplace_back(
              &column, fmt::format(" {}[{}]:", types::quote_identifier(column.name),
                                   state_.catalog->format_type(column.type.oid,
                                                               state_.environment.search_path)));
        }
      }
    }
    return labels;
  }

  void send_begin_once() {
    if (!std::exchange(is_begin_sent_, true)) {
      append_boundary("BEGIN");
      send_output();
    }
  }

  void append_boundary(std::string_view keyword) {
    output_ += keyword;
    if (includes_xids_) {
      fmt::format_to(std::back_inserter(output_), " {}", state_.get_protocol_xid());
    }
  }

  void append_column(std::string_view label, const types::Value& value, Oid type) {
    output_ += label;
    if (value.is_null()) {
      output_ += "null";
    } else if (type == types::kBool) {
      output_ += value.get_bool() ? "true" : "false";
    } else if (is_number_type(type)) {
      output_ += format_value(value, type);
    } else {
      output_ += types::is_bit_type(type) ? "B" : "";
      append_quoted(format_value(value, type));
    }
  }

  // Unlike types::quote_literal, leaves backslashes alone.
  void append_quoted(std::string_view text) {
    output_ += '\'';
    for (size_t quote; (quote = text.find('\'')) != text.npos; text.remove_prefix(quote + 1)) {
      output_.append(text.substr(0, quote)).append("''");
    }
    output_.append(text) += '\'';
  }

  bool includes_xids_ = true;
  bool includes_timestamp_ = false;
  bool skips_empty_transactions_ = false;
  bool is_binary_ = false;
  bool is_begin_sent_ = false;
  absl::flat_hash_map<Oid, Labels> labels_;
};

}  // namespace

std::unique_ptr<OutputPlugin> make_test_decoding(StreamState& state, const PluginOptions& options) {
  return std::make_unique<TestDecodingPlugin>(state, options);
}

}  // namespace walshift::decoding
