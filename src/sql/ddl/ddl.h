#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>

#include "common/identifiers.h"
#include "sql/cursor.h"

namespace walshift::sql {

class Node;
class SessionContext;
struct Statement;

// Plans the query of CREATE TABLE AS and locks its tables. Returns nullptr unless `needs_rows`.
using QueryStarter =
    std::function<std::unique_ptr<Cursor>(const Statement& query, bool needs_rows)>;

// True if execute_ddl handles `statement`: CREATE, ALTER, DROP, TRUNCATE, LOCK, DO and the like.
bool is_ddl_statement(const Node& statement);

// Runs `statement` in the session's transaction and returns its command tag. Takes its own locks,
// and throws 25006 if the statement writes and the transaction is read-only.
std::string execute_ddl(const Statement& statement, SessionContext& session,
                        const QueryStarter& start_query, std::span<const Oid> parameter_oids = {});

}  // namespace walshift::sql
