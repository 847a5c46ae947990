#include "server/utility/utility.h"

#include <algorithm>

#include "node/node.h"
#include "server/session/channel_listener.h"
#include "server/session/session.h"
#include "server/subscription/statements.h"
#include "sql/ddl/temporary_table.h"
#include "sql/parser/wait_statement.h"

namespace walshift::server {
namespace {

CursorPtr execute_checkpoint(Session& session, const NodePtr& /*statement*/) {
  if (!session.is_superuser()) {
    throw Error(sql_state::kInsufficientPrivilege, "must be superuser to do CHECKPOINT");
  }
  session.get_node().run_checkpoint();
  return make_result("CHECKPOINT");
}

CursorPtr execute_discard(Session& session, const NodePtr& statement) {
  std::string command = (*statement)["target"].get_string();
  std::ranges::replace(command, '_', ' ');
  if (command == "DISCARD ALL") {
    if (session.get_transaction_block().is_in_block()) {
      throw Error(sql_state::kActiveSqlTransaction,
                  "DISCARD ALL cannot run inside a transaction block");
    }
    session.get_statements().close_all_portals();
    session.get_statements().remove_named_statements();
    session.get_transaction_block().get_advisory_locks().release_session_locks();
    if (ChannelListener* listener = session.find_listener()) {
      listener->add_command(/*is_listen=*/false, "");
    }
    reset_all_settings(session);
    session.assign_setting("role", std::nullopt, /*is_local=*/false);
  }
  if ((command == "DISCARD ALL" || command == "DISCARD TEMP") &&
      session.get_transaction_block().has_temporary_tables()) {
    sql::ddl::drop_temporary_tables(session);
  }
  if (command == "DISCARD ALL" || command == "DISCARD SEQUENCES") {
    session.modify_sequence_values() = {};
  }
  return make_result(std::move(command));
}

CursorPtr execute_listen(Session& session, const NodePtr& statement) {
  return make_result(execute_listen_statement(session, *statement));
}

CursorPtr execute_subscription(Session& session, const NodePtr& statement) {
  return make_result(execute_subscription_statement(session, *statement));
}

constexpr Utility kSubscriptionUtility{.execute = execute_subscription};

constexpr Utility kUtilities[] = {
    {"AlterSystemStmt", execute_alter_system},
    {"CheckPointStmt", execute_checkpoint},
    {"ClosePortalStmt", execute_close},
    {"CopyStmt", execute_copy},
    {"DeallocateStmt", execute_deallocate},
    {"DeclareCursorStmt", nullptr, nullptr, execute_declare},
    {"DiscardStmt", execute_discard},
    {"ExecuteStmt", execute_prepared, describe_prepared},
    {"FetchStmt", execute_fetch, describe_fetch},
    {"ListenStmt", execute_listen},
    {.node_type = "PrepareStmt", .execute_with_text = execute_prepare},
    {"TransactionStmt", execute_transaction_statement},
    {"UnlistenStmt", execute_listen},
    {"VariableSetStmt", execute_set},
    {"VariableShowStmt", execute_show, describe_show},
    {sql::kWaitStatementType, execute_wait, describe_wait},
};

}  // namespace

const Utility* find_utility(const sql::Node& statement) {
  if (is_subscription_statement(statement)) {
    return &kSubscriptionUtility;
  }
  const Utility* utility = std::ranges::find(kUtilities, statement.get_type(), &Utility::node_type);
  return utility != std::end(kUtilities) ? utility : nullptr;
}

CursorPtr make_result(std::string command_tag, std::vector<types::Row> rows) {
  return std::make_unique<sql::MaterializedCursor>(std::move(command_tag), std::move(rows));
}

}  // namespace walshift::server
