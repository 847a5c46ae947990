#include "server/relay/session_state.h"

#include "gateway/state_keys.h"
#include "node/node.h"
#include "server/session/channel_listener.h"
#include "server/session/session.h"
#include "server/utility/utility.h"

namespace walshift::server {
namespace {

// Short, because they are logged with commits. A statement's name follows its key.
constexpr char kSettingsKey = 's';
constexpr char kSequencesKey = 'q';
constexpr char kStatementKey = 'p';
constexpr char kModesKey = 't';
using gateway::kChannelsKey;
constexpr char kNotifiedLsnKey = 'n';

constexpr std::string_view kUnknownModes = "?";

std::string encode_modes(const TransactionModes& modes) {
  std::string bytes;
  ByteWriter writer(bytes);
  writer.write_fixed(modes.is_read_only);
  writer.write_fixed(modes.is_deferrable);
  writer.write_bytes(modes.isolation_level);
  return bytes;
}

TransactionModes decode_modes(std::string_view bytes) {
  protocol::MessageReader reader(bytes);
  return {reader.read_fixed<bool>(), reader.read_fixed<bool>(),
          std::string(reader.get_remaining())};
}

}  // namespace

std::string export_sequences(Session& session) {
  const sql::SequenceValues& values = session.get_sequence_values();
  std::string bytes;
  ByteWriter writer(bytes);
  writer.write_varint(values.last_advanced_oid);
  for (const auto& [oid, value] : values.current_values) {
    writer.write_varint(oid);
    writer.write_varint(value);
  }
  return bytes;
}

void import_sequences(Session& session, std::string_view bytes) {
  protocol::MessageReader reader(bytes);
  sql::SequenceValues values{.last_advanced_oid = static_cast<Oid>(reader.read_varint())};
  while (!reader.is_at_end()) {
    const auto oid = static_cast<Oid>(reader.read_varint());
    values.current_values[oid] = static_cast<int64_t>(reader.read_varint());
  }
  session.modify_sequence_values() = std::move(values);
}

gateway::SessionState VariableExporter::list_changes(bool is_committing) const {
  gateway::SessionState state;
  // A version that was reported inside a transaction omitted that transaction's changes.
  if (const Settings& settings = session_.get_settings();
      settings.get_version() != settings_version_ ||
      (is_committing && settings.has_uncommitted_changes())) [[unlikely]] {
    if (std::string values = settings.export_values(is_committing); values != settings_) {
      state[{kSettingsKey}] = std::move(values);
    }
  }
  if (session_.get_sequence_version() != sequence_version_) {
    state[{kSequencesKey}] = export_sequences(session_);
  }
  return state;
}

gateway::SessionState VariableExporter::take_changes() {
  gateway::SessionState state = list_changes(/*is_committing=*/false);
  if (const auto settings = state.find({kSettingsKey}); settings != state.end()) {
    settings_ = settings->second;
  }
  settings_version_ = session_.get_settings().get_version();
  sequence_version_ = session_.get_sequence_version();
  if (const ChannelListener* listener = session_.find_listener()) [[unlikely]] {
    if (std::exchange(channels_version_, listener->get_version()) != listener->get_version()) {
      state[{kChannelsKey}] = listener->export_channels();
    }
    if (std::exchange(notified_lsn_, listener->get_sent_lsn()) != listener->get_sent_lsn()) {
      ByteWriter(state[{kNotifiedLsnKey}]).write_fixed(notified_lsn_);
    }
  }
  // The modes outlast their block, so that the next block with the same modes sends nothing.
  if (const TransactionBlock& block = session_.get_transaction_block(); block.is_explicit()) {
    if (std::optional<TransactionModes> modes = block.find_chained_modes();
        !std::exchange(has_exported_modes_, true) || modes != modes_) [[unlikely]] {
      state[{kModesKey}] = modes ? encode_modes(*modes) : std::string(kUnknownModes);
      modes_ = std::move(modes);
    }
  }
  return state;
}

void export_statements(
    Session& session,
    absl::FunctionRef<void(const std::string& key, std::string value)> set_value) {
  StatementRegistry& statements = session.get_statements();
  if (!statements.may_have_changed_names()) [[likely]] {
    return;
  }
  for (const std::string& name : statements.take_changed_names()) {
    set_value(kStatementKey + name, statements.export_statement(name));
  }
}

std::optional<TransactionModes> import_state(Session& session, const gateway::SessionState& state) {
  std::optional<TransactionModes> modes;
  for (const auto& [key, value] : state) {
    if (key.starts_with(kSettingsKey)) {
      session.import_settings(value);
    } else if (key.starts_with(kSequencesKey)) {
      import_sequences(session, value);
    } else if (key.starts_with(kStatementKey)) {
      session.get_statements().import_statement(key.substr(1), value, find_utility);
    } else if (key.starts_with(kModesKey)) {
      modes = value == kUnknownModes ? std::nullopt : std::optional(decode_modes(value));
    } else if (key.starts_with(kChannelsKey)) {
      const auto lsn = state.find({kNotifiedLsnKey});
      session.get_listener().import_channels(
          value, lsn == state.end() ? kInvalidLsn
                                    : protocol::MessageReader(lsn->second).read_fixed<Lsn>());
    } else if (!key.starts_with(kNotifiedLsnKey)) {
      throw Error(sql_state::kProtocolViolation, "session state has the unknown key \"{}\"", key);
    }
    runtime::yield_if_due(runtime::Interrupts::kFatalOnly);
  }
  return modes;
}

}  // namespace walshift::server
