#pragma once

#include <absl/functional/function_ref.h>

#include "gateway/messages.h"
#include "server/session/transaction_block.h"

// Converts what a session keeps between transactions to and from bytes.
namespace walshift::server {

class Session;

// Exports the settings, the values of currval and the modes of an open block when they change. It
// runs for each response, so it compares versions before it encodes anything.
class VariableExporter {
 public:
  explicit VariableExporter(Session& session) : session_(session) {}

  // Returns what has changed since the last call, or everything on the first.
  gateway::SessionState take_changes();

  // Like take_changes, without the modes, and without affecting later calls. If `is_committing`,
  // the settings include the open transaction's changes.
  gateway::SessionState list_changes(bool is_committing) const;

 private:
  Session& session_;
  uint64_t settings_version_ = 0;
  uint64_t sequence_version_ = 0;
  uint64_t channels_version_ = 0;
  Lsn notified_lsn_ = kInvalidLsn;
  bool has_exported_modes_ = false;
  std::optional<TransactionModes> modes_;
  std::string settings_;
};

// The values of currval alone.
std::string export_sequences(Session& session);
void import_sequences(Session& session, std::string_view bytes);

// Passes on the prepared statements that have changed since the last call, or all on the first
// call.
void export_statements(
    Session& session, absl::FunctionRef<void(const std::string& key, std::string value)> set_value);

// Checks `state` as if the client had sent it, because a relay can change it. Returns the modes of
// the last transaction block, if there was one.
std::optional<TransactionModes> import_state(Session& session, const gateway::SessionState& state);

}  // namespace walshift::server
