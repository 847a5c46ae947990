#pragma once

#include "gateway/messages.h"

// Converts what a session keeps between transactions to and from bytes.
namespace walshift::server {

class Session;

// Returns the values of currval, and optionally the settings. If `is_committing`, those include the
// open transaction's changes.
gateway::SessionState export_variables(Session& session, bool includes_settings,
                                       bool is_committing);

// Adds the prepared statements that have changed since the last call, or all on the first call.
void export_statements(Session& session, gateway::SessionState& state);

// Checks `state` as if the client had sent it, because a relay can change it.
void import_state(Session& session, const gateway::SessionState& state);

}  // namespace walshift::server
