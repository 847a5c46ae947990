#pragma once

#include <string>

namespace walshift::sql {

class Engine;
class Node;
class SessionContext;
struct Statement;

// True if execute_ddl handles `statement`: CREATE, ALTER, DROP, TRUNCATE, LOCK, VACUUM, ANALYZE.
bool is_ddl_statement(const Node& statement);

// Runs `statement` in the session's transaction and returns its command tag. Takes its own locks,
// and throws 25006 if the statement writes and the transaction is read-only.
std::string execute_ddl(const Statement& statement, SessionContext& session, Engine& engine);

}  // namespace walshift::sql
