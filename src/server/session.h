#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "protocol/connection.h"
#include "server/session_registry.h"
#include "server/settings.h"
#include "server/transaction_block.h"
#include "sql/session_context.h"

namespace walshift::node {
class Node;
}

namespace walshift::server {

// The state of one authenticated connection. Only its own task uses it.
class Session final : public sql::SessionContext {
 public:
  protocol::Connection& get_connection();
  node::Node& get_node() const;
  Settings& get_settings();
  TransactionBlock& get_transaction_block();
  SessionStatus& get_status();

  // Runs `callback` on the session's task when the session ends, after its transaction has rolled
  // back. A fatal interrupt may be pending. An Error from it is logged.
  void add_exit_callback(std::function<void()> callback);

  // Keeps `object`, such as an exported snapshot, alive until the client's next query.
  void hold_until_next_query(std::shared_ptr<const void> object);

  sql::Engine& get_engine() override;
  transaction::Transaction& get_transaction() override;
  std::optional<std::string> find_setting(std::string_view name) const override;
  void set_setting(std::string_view name, std::string_view value, bool is_local) override;
  const std::vector<std::string>& get_search_path() const override;
  const types::FormatOptions& get_format_options() const override;
  const std::string& get_user_name() const override;
  const std::string& get_database_name() const override;
  int32_t get_process_id() const override;
  WallTime get_transaction_start_time() const override;
  WallTime get_statement_start_time() const override;
  void send_notice(sql::NoticeSeverity severity, const Error& notice) override;
};

// Every context that the server passes to the SQL engine is a Session.
inline Session& get_session(sql::SessionContext& context) { return static_cast<Session&>(context); }

}  // namespace walshift::server
