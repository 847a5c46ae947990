#pragma once

#include "server/session/portal.h"

// Statements that act on the session or the node, and that the SQL engine therefore does not plan.
namespace walshift::server {

// Returns nullptr if `statement` is for the SQL engine.
const Utility* find_utility(const sql::Node& statement);

// Returns a cursor over a result that is already complete.
CursorPtr make_result(std::string command_tag, std::vector<types::Row> rows = {});

// transaction_statements.cc
CursorPtr execute_transaction_statement(Session& session, const NodePtr& statement);
// Applies ISOLATION LEVEL, READ ONLY and DEFERRABLE to the settings with the given name prefix.
void apply_transaction_modes(Session& session, const sql::Node& modes,
                             std::string_view name_prefix = {}, bool is_local = false);

// setting_statements.cc
CursorPtr execute_set(Session& session, const NodePtr& statement);
CursorPtr execute_alter_system(Session& session, const NodePtr& statement);
CursorPtr execute_show(Session& session, const NodePtr& statement);
std::optional<ResultColumns> describe_show(Session& session, const sql::Node& statement);
void reset_all_settings(Session& session);

// prepared_statements.cc
CursorPtr execute_prepare(Session& session, const sql::Statement& statement);
CursorPtr execute_prepared(Session& session, const NodePtr& statement);
std::optional<ResultColumns> describe_prepared(Session& session, const sql::Node& statement);
CursorPtr execute_deallocate(Session& session, const NodePtr& statement);

// wait_for_lsn.cc
CursorPtr execute_wait(Session& session, const NodePtr& statement);
std::optional<ResultColumns> describe_wait(Session& session, const sql::Node& statement);

// copy_statement.cc
CursorPtr execute_copy(Session& session, const NodePtr& statement);

// cursor_statements.cc
CursorPtr execute_declare(Session& session, const sql::Node& statement, const PortalPtr& query);
CursorPtr execute_fetch(Session& session, const NodePtr& statement);
std::optional<ResultColumns> describe_fetch(Session& session, const sql::Node& statement);
CursorPtr execute_close(Session& session, const NodePtr& statement);

}  // namespace walshift::server
