#pragma once

#include <string_view>

#include "server/logical/command_parser.h"

namespace walshift::server {

class Session;

// Executes a command for which is_replication_command is true, and appends its result and
// CommandComplete to the output buffer. The caller reports errors and sends ReadyForQuery.
void execute_replication_command(Session& session, std::string_view text);

}  // namespace walshift::server
