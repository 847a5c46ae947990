#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/prefetch_list.h"
#include "protocol/connection.h"
#include "protocol/scram.h"
#include "server/session/request_memory.h"
#include "server/session/session_memory.h"
#include "server/session/session_registry.h"
#include "server/session/session_relay.h"
#include "server/session/statement_registry.h"
#include "server/session/transaction_block.h"
#include "server/settings/configuration.h"
#include "server/settings/setting_service.h"
#include "slot/slot.h"
#include "sql/functions/object_names.h"
#include "sql/session_context.h"

namespace walshift::node {
class Node;
class SlotLagMeter;
struct SlotUser;
}  // namespace walshift::node

namespace walshift::server {

class ChannelListener;
class DeferredAdvances;
class RelayService;
class SubscriptionService;
struct TimeAccounting;

// What all sessions of a node share. It outlives them.
struct ServerContext {
  const Configuration& configuration;
  node::Node& node;
  sql::Engine& engine;
  SessionRegistry& sessions;
  SettingService& settings;
  TimeAccounting& accounting;
  RelayService& relay;
  SubscriptionService& subscriptions;
  transaction::LockTable& standby_locks;  // The advisory locks of replication connections.
  node::SlotLagMeter& slot_lag_meter;
};

// What the client asked for in its startup packet.
struct SessionOptions {
  std::string user_name;
  std::string database_name;
  bool is_replication = false;
  Settings settings;
  Oid user_oid = kInvalidOid;
  std::string cancel_key;
  std::string password_digest;    // See SessionIdentity.
  bool may_lack_commits = false;  // See Session::check_publications_are_current.
  // These are set for a session that began on another node.
  int32_t cancel_process_id = 0;
  std::optional<runtime::Address> client_address;
  bool is_relayed_by_node = false;
};

// The settings that every statement reads.
struct StatementSettings {
  Duration statement_timeout{};
  Duration lock_timeout{};
  Duration idle_in_transaction_timeout{};
  transaction::IsolationLevel default_isolation_level{};
  bool is_read_only_by_default = false;
  bool is_deferrable = false;
};

// The state of one authenticated connection. Only its own task uses it.
class Session final : public sql::SessionContext {
 public:
  static constexpr size_t kMaxPublishedQuerySize = 1023;

  // Registers the session, or throws 53300. `connection` must outlive it.
  Session(const ServerContext& server, protocol::Connection& connection, SessionOptions options);
  ~Session() override;

  const ServerContext& get_server() const { return server_; }
  node::Node& get_node() const { return server_.node; }
  sql::Engine& get_engine() const { return server_.engine; }
  protocol::Connection& get_connection() { return connection_; }
  Settings& get_settings() { return settings_; }
  TransactionBlock& get_transaction_block() { return transaction_block_; }
  StatementRegistry& get_statements() { return statements_; }
  SessionStatus& get_status() { return status_; }
  SessionMemory& get_memory() { return memory_; }
  RequestMemory& get_request_memory() { return request_memory_; }

  const StatementSettings& get_statement_settings() {
    if (statement_settings_version_ != settings_.get_version()) [[unlikely]] {
      copy_statement_settings();
    }
    return statement_settings_;
  }

  // For Task::set_hot_memory_lister.
  void list_hot_memory(PrefetchList& list);

  // Like Engine::parse_statements, with a reservation in get_request_memory.
  std::vector<sql::Statement> parse_statements(std::string_view text);

  // A session releases this memory before it parses another text or waits for its client. No
  // statement may be running.
  bool has_request_memory() const {
    return request_memory_.has_grants() || statements_.has_request_memory();
  }
  void release_request_memory() {
    if (statements_.has_request_memory()) [[unlikely]] {
      statements_.release_request_memory();
    }
    request_memory_.release_all();
  }

  // Empty once the session has been on a primary with a lease, which confirms its login.
  const std::string& get_password_digest() const { return password_digest_; }
  // Waits for that lease, if this node is the primary.
  void confirm_login();

  node::SlotUser get_slot_user() const;
  DeferredAdvances& get_deferred_advances();
  DeferredAdvances* find_deferred_advances() { return deferred_advances_.get(); }
  ChannelListener& get_listener();
  ChannelListener* find_listener() { return listener_.get(); }

  // Null for a direct session. `relay` must outlive the session's last message.
  SessionRelay* get_relay() const { return relay_; }
  void set_relay(SessionRelay* relay) { relay_ = relay; }

  // Call it before an effect that outlasts a rollback and a failover.
  void announce_side_effect() {
    if (relay_ != nullptr) {
      relay_->announce_side_effect();
    }
  }

  // Returns whether another node could continue the session after its transaction.
  bool can_move() const;
  // Another node lacks a local slot, or has a different one of the same name. Call it
  // before using one. Throws a fatal 57P01 if the client is connected to another node.
  void record_local_slot();
  // Calls record_local_slot if `slot_name` is a local slot.
  void record_slot_name(std::string_view slot_name);
  void record_temporary_slot() { has_created_temporary_slot_ = true; }

  // Call it between transactions. Returns true if the next one belongs on another node.
  bool should_move();

  // Applies the result of Settings::export_values with the checks of SET.
  void import_settings(std::string_view bytes);

  // Starts the statement's clock and timeout, unless they are running. Throws a fatal 57P01 if the
  // node was the primary during this SQL session and no longer is, and the session cannot move.
  void begin_statement() {
    if (!is_statement_active_) {
      activate_statement();
    }
  }
  // `end_time` is the current time, if the caller has just read it.
  void end_statement(std::optional<WallTime> end_time = std::nullopt);

  // Separates the system calls of a batch's sessions from their statements. A relayed session makes
  // none.
  void yield_to_batch() {
    if (relay_ == nullptr) {
      status_.task->yield_to_batch();
    }
  }

  // Makes the rest of the statement ignore cancel requests and statement_timeout. For an effect
  // that a rollback cannot undo, which an error must therefore not follow.
  void disable_cancellation();
  // Undoes that, for the next statement of a function.
  void restore_cancellation();

  // On a primary, waits until no other primary can exist, so that reads are not stale. Throws
  // 40001 or a fatal 57P01 on a former primary.
  void wait_for_lease();

  // Shows `text` in pg_stat_activity.
  void publish_query(std::string_view text);

  // Whether the current role is a superuser in the newest catalog. Needs no transaction.
  bool is_superuser() const;

  // Only a superuser may read the paths of the node's files.
  bool can_read_setting(Setting setting) const;

  // Returns the value that SHOW prints.
  SettingValue get_setting_value(Setting setting) const;

  // Acts as SET, or as RESET if `text` is nullopt.
  void assign_setting(std::string_view name, std::optional<std::string_view> text, bool is_local);

  // Adopts the node's settings if they were reloaded. Lock-free otherwise.
  void refresh_settings();

  // Updates the state that is derived from the settings. Call it after changing get_settings.
  void apply_settings();

  // Writes ParameterStatus for each reported setting that changed, then ReadyForQuery, and flushes.
  // Invalidates the last message.
  void send_ready_for_query();

  // Keeps `object`, such as an exported snapshot, alive until the client's next query.
  void hold_until_next_query(std::shared_ptr<const void> object) {
    held_object_ = std::move(object);
  }

  const sql::FunctionRegistry& get_functions() const override {
    return get_engine().get_functions();
  }
  const sql::VirtualTableRegistry& get_virtual_tables() const override {
    return get_engine().get_virtual_tables();
  }
  transaction::Transaction& get_transaction() override {
    return transaction_block_.get_transaction();
  }
  bool is_in_transaction_block() const override {
    return transaction_block_.is_in_block() || get_nesting().depth > 0;
  }
  sql::RoutineRunner& get_routine_runner() override;
  std::optional<std::string> find_setting(std::string_view name) const override;
  void set_setting(std::string_view name, std::string_view value, bool is_local) override;
  std::pair<std::string, std::optional<std::string>> parse_default_setting(
      const sql::Node& statement) const override;
  const std::vector<std::string>& get_search_path() const override { return search_path_; }
  const types::FormatOptions& get_format_options() const override { return format_options_; }
  Oid get_session_role_oid() const override { return role_oid_; }
  const std::string& get_user_name() const override { return role_name_; }
  const std::string& get_database_name() const override { return status_.database_name; }
  int32_t get_process_id() const override { return status_.process_id; }
  WallTime get_transaction_start_time() const override { return status_.transaction_start_time; }
  WallTime get_statement_start_time() const override { return status_.statement_start_time; }
  void send_notice(sql::NoticeSeverity severity, const Error& notice) override;
  void check_publications_are_current() const override;

  // Like send_notice, into another buffer.
  void write_notice(std::string& output, sql::NoticeSeverity severity, const Error& notice) const;

  // A function that returns a large row keeps the row's grant here.
  std::shared_ptr<void>& get_row_memory() { return row_memory_; }

  // Like RequestMemory::send_row, for the current `row` of `cursor`. A row that already has a grant
  // is freed before the session waits for its client.
  void send_row(sql::Cursor& cursor, std::span<const types::Value> row, const sql::Plan* plan,
                const auto& write_row) {
    if (row_memory_ == nullptr) [[likely]] {
      return request_memory_.send_row(row, plan, write_row);
    }
    write_row();
    flush_granted_row(cursor);
  }

 private:
  // Returns the value of the setting "role" for `name`. Its number is the OID, or 0 for "none".
  SettingValue resolve_role(const catalog::Catalog& catalog, const std::string& name) const;
  void activate_statement();
  void copy_statement_settings();
  void refresh_primary_term();
  void record_statement_duration(WallTime now);
  void set_primary_term(Term term);
  void report_changed_settings();
  void flush_granted_row(sql::Cursor& cursor);

  const ServerContext& server_;
  protocol::Connection& connection_;
  std::shared_ptr<void> row_memory_;
  SessionStatus status_;
  bool is_statement_active_ = false;
  bool has_published_query_ = false;  // In the current statement.
  bool has_created_temporary_slot_ = false;
  bool has_used_local_slot_ = false;
  bool is_relayed_by_node_ = false;
  bool may_lack_commits_ = false;
  SessionRelay* relay_ = nullptr;
  std::string password_digest_;

  SessionMemory memory_;
  RequestMemory request_memory_{connection_};

  Settings settings_;
  SessionMemory::Charge settings_charge_;
  uint64_t node_settings_version_ = 0;
  uint64_t applied_settings_version_ = 0;
  uint64_t statement_settings_version_ = 0;
  StatementSettings statement_settings_;
  Oid role_oid_ = kInvalidOid;
  std::string role_name_;
  std::vector<std::string> search_path_;
  sql::CatalogNameResolver object_names_{*this};
  types::FormatOptions format_options_;

  uint64_t reported_settings_version_ = 0;
  std::map<Setting, std::string> reported_values_;

  TransactionBlock transaction_block_{*this};
  StatementRegistry statements_{*this};
  std::shared_ptr<const void> held_object_;
  std::unique_ptr<DeferredAdvances> deferred_advances_;  // Null until its first use.
  std::unique_ptr<sql::RoutineRunner> routine_runner_;   // Likewise.
  std::unique_ptr<ChannelListener> listener_;            // Likewise.
};

// Returns the pg_lsn that clients know the WAL position `lsn` by (wal/lsn_jumps.h).
types::Value make_lsn_value(sql::SessionContext& context, Lsn lsn);

// Returns nullopt if `node` has no such slot.
std::optional<slot::Scope> find_slot_scope(node::Node& node, std::string_view slot_name);

// Returns the fatal 57P01 for the use of a local slot by a session that a node relays.
Error make_foreign_slot_error();

// Every context that the server passes to the SQL engine is a Session.
inline Session& get_session(sql::SessionContext& context) { return static_cast<Session&>(context); }

}  // namespace walshift::server
