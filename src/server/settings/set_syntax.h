#pragma once

#include "sql/parser/node.h"
#include "sql/session_context.h"

// Reads the values of SET, ALTER SYSTEM and ALTER ROLE ... SET.
namespace walshift::server {

std::string format_constant(const sql::Node& constant);

// Returns the value that a VariableSetStmt assigns, or nullopt for the default.
std::optional<std::string> get_assigned_text(const sql::SessionContext& session,
                                             const sql::Node& statement);

}  // namespace walshift::server
