#pragma once

#include <string_view>

namespace walshift::sql {

class SessionContext;

// Runs NOTIFY in the session's transaction. Throws 22023 for an invalid argument.
void send_notification(SessionContext& session, std::string_view channel, std::string_view payload);

}  // namespace walshift::sql
