#pragma once

#include <absl/functional/function_ref.h>

#include "gateway/messages.h"
#include "server/session/transaction_block.h"

// Converts what a session keeps between transactions to and from bytes.
namespace walshift::server {

class Session;

// Returns the values of currval, the modes of an open block, and optionally the settings. If
// `is_committing`, those include the open transaction's changes.
gateway::SessionState export_variables(Session& session, bool includes_settings,
                                       bool is_committing);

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
