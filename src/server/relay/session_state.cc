#include "server/relay/session_state.h"

#include "server/session/session.h"
#include "server/utility/utility.h"

namespace walshift::server {
namespace {

// Short, because they are logged with commits. A statement's name follows its key.
constexpr char kSettingsKey = 's';
constexpr char kSequencesKey = 'q';
constexpr char kStatementKey = 'p';

std::string encode_sequences(const sql::SequenceValues& values) {
  std::string bytes;
  ByteWriter writer(bytes);
  writer.write_varint(values.last_advanced_oid);
  for (const auto& [oid, value] : values.current_values) {
    writer.write_varint(oid);
    writer.write_varint(value);
  }
  return bytes;
}

sql::SequenceValues decode_sequences(std::string_view bytes) {
  protocol::MessageReader reader(bytes);
  sql::SequenceValues values{.last_advanced_oid = static_cast<Oid>(reader.read_varint())};
  while (!reader.is_at_end()) {
    const auto oid = static_cast<Oid>(reader.read_varint());
    values.current_values[oid] = static_cast<int64_t>(reader.read_varint());
  }
  return values;
}

}  // namespace

gateway::SessionState export_variables(Session& session, bool includes_settings,
                                       bool is_committing) {
  gateway::SessionState state;
  if (includes_settings) {
    state[{kSettingsKey}] = session.get_settings().export_values(is_committing);
  }
  state[{kSequencesKey}] = encode_sequences(session.get_sequence_values());
  return state;
}

void export_statements(Session& session, gateway::SessionState& state) {
  StatementRegistry& statements = session.get_statements();
  for (const std::string& name : statements.take_changed_names()) {
    state[kStatementKey + name] = statements.export_statement(name);
  }
}

void import_state(Session& session, const gateway::SessionState& state) {
  for (const auto& [key, value] : state) {
    if (key.starts_with(kSettingsKey)) {
      session.import_settings(value);
    } else if (key.starts_with(kSequencesKey)) {
      session.get_sequence_values() = decode_sequences(value);
    } else if (key.starts_with(kStatementKey)) {
      session.get_statements().import_statement(key.substr(1), value, find_utility);
    } else {
      throw Error(sql_state::kProtocolViolation, "session state has the unknown key \"{}\"", key);
    }
    runtime::yield_if_due(runtime::Interrupts::kFatalOnly);
  }
}

}  // namespace walshift::server
