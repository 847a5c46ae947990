#include "server/session/session.h"

#include <algorithm>

#include "common/activity_counters.h"
#include "common/log.h"
#include "node/node.h"
#include "server/session/channel_listener.h"
#include "server/session/client_routine_host.h"
#include "server/session/deferred_advances.h"
#include "server/session/queued_output.h"
#include "server/settings/set_syntax.h"
#include "sql/access/privileges.h"
#include "sql/routine/runner.h"
#include "transaction/database.h"
#include "types/text.h"

namespace walshift::server {
namespace {

// The class in which a session receives its next request.
runtime::WorkloadClass get_idle_class(const SessionStatus& status) {
  return status.is_replication ? runtime::WorkloadClass::kStream
                               : runtime::WorkloadClass::kTransaction;
}

}  // namespace

Session::Session(const ServerContext& server, protocol::Connection& connection,
                 SessionOptions options)
    : server_(server), connection_(connection), settings_(std::move(options.settings)) {
  status_.task = runtime::Task::get_current().shared_from_this();
  status_.transport = &connection.get_transport();
  status_.connection = &connection;
  is_relayed_by_node_ = options.is_relayed_by_node;
  may_lack_commits_ = options.may_lack_commits;
  password_digest_ = std::move(options.password_digest);
  status_.user_oid = options.user_oid;
  status_.cancel_key = std::move(options.cancel_key);
  status_.user_name = std::move(options.user_name);
  status_.database_name = std::move(options.database_name);
  status_.client_address =
      options.client_address.value_or(connection.get_transport().get_peer_address());
  status_.cancel_process_id = options.cancel_process_id;
  status_.start_time = get_wall_time();
  status_.is_replication = options.is_replication;
  status_.task->set_workload_class(get_idle_class(status_));
  format_options_.object_names = &object_names_;
  format_options_.enums = &object_names_;
  settings_.set_default(Setting::kSessionAuthorization, status_.user_name);
  settings_.set_default_value(Setting::kRole, resolve_role(*get_node().get_database().get_catalog(),
                                                           settings_.get_text(Setting::kRole)));
  if (const Setting setting = get_replication_role_setting();
      settings_.get_session_source(setting) == "client") {
    check_setting_privilege(
        get_definition(setting).name,
        sql::Authorizer(*get_node().get_database().get_catalog(), status_.user_oid).is_superuser());
  }
  refresh_primary_term();
  if (get_node().get_replicator().has_lease()) {
    confirm_login();
  }
  refresh_settings();
  status_.can_move = can_move();
  server_.sessions.add_session(status_, get_node().get_node_id(),
                               settings_.get_number(Setting::kMaxConnections));
  count_activity(Activity::kSessions);
}

Session::~Session() {
  transaction_block_.rollback();
  deferred_advances_.reset();
  connection_.run_send_callbacks();
  get_node().get_slot_service().end_session(status_.process_id);
  server_.sessions.remove_session(status_);
  // The task can continue as a relay.
  status_.task->set_workload_class(get_idle_class(status_));
}

node::SlotUser Session::get_slot_user() const {
  node::SlotUser user{.process_id = status_.process_id,
                      .role_oid = status_.user_oid,
                      .is_replication = status_.is_replication};
  const catalog::CatalogPtr catalog = get_node().get_database().get_catalog();
  const Oid role_oid = get_role_oid();
  if (const sql::Authorizer authorizer(*catalog, role_oid); !authorizer.is_superuser()) {
    user.permitted_role_oids = {role_oid};
    for (const catalog::Role* role : sql::list_roles(*catalog)) {
      if (role->oid != role_oid && authorizer.has_privileges_of(role->oid)) {
        user.permitted_role_oids.push_back(role->oid);
      }
    }
  }
  if (!settings_.get_session_source(Setting::kLogicalSlotScope).empty()) {
    user.chosen_scope = settings_.get_text(Setting::kLogicalSlotScope) == "local"
                            ? slot::Scope::kLocal
                            : slot::Scope::kCluster;
  }
  return user;
}

DeferredAdvances& Session::get_deferred_advances() {
  if (deferred_advances_ == nullptr) {
    deferred_advances_ = std::make_unique<DeferredAdvances>(*this);
  }
  return *deferred_advances_;
}

sql::RoutineRunner& Session::get_routine_runner() {
  if (routine_runner_ == nullptr) {
    routine_runner_ = sql::make_routine_runner(std::make_unique<ClientRoutineHost>(*this));
  }
  return *routine_runner_;
}

SettingValue Session::resolve_role(const catalog::Catalog& catalog, const std::string& name) const {
  if (name == "none") {
    return {name};
  }
  const catalog::Role* role = sql::find_role(catalog, name);
  if (role == nullptr) {
    throw Error(sql_state::kInvalidParameterValue, "role \"{}\" does not exist", name);
  }
  if (!sql::Authorizer(catalog, status_.user_oid).can_set_role(role->oid)) {
    throw Error(sql_state::kInsufficientPrivilege, "permission denied to set role \"{}\"", name);
  }
  return {name, role->oid};
}

bool Session::is_superuser() const {
  return get_role_oid() == sql::kInitialRoleOid ||
         sql::Authorizer(*get_node().get_database().get_catalog(), get_role_oid()).is_superuser();
}

bool Session::can_read_setting(Setting setting) const {
  return !is_superuser_only(setting) || is_superuser();
}

void Session::refresh_primary_term() { set_primary_term(get_node().get_writable_term()); }

void Session::set_primary_term(Term term) {
  if (term == status_.primary_term) [[likely]] {
    return;
  }
  if (status_.primary_term != 0 && (!status_.is_replication || status_.may_hold_advisory_locks)) {
    throw can_move() ? make_lost_transaction_error() : make_demotion_error();
  }
  if (status_.may_hold_advisory_locks) {
    throw make_promotion_error();
  }
  status_.primary_term = term;
  reported_settings_version_ = 0;  // For in_hot_standby.
}

types::Value make_lsn_value(sql::SessionContext& context, Lsn lsn) {
  return types::Value::from_lsn(get_session(context).get_node().get_wal().get_client_lsn(lsn));
}

std::optional<slot::Scope> find_slot_scope(node::Node& node, std::string_view slot_name) {
  const std::vector<slot::Slot> slots = node.get_slot_service().list_applied_slots();
  const auto slot = std::ranges::find(slots, slot_name, &slot::Slot::name);
  return slot != slots.end() ? std::optional(slot->scope) : std::nullopt;
}

Error make_foreign_slot_error() {
  return make_demotion_error().with_detail("A local slot belongs to one node.");
}

void Session::record_local_slot() {
  if (is_relayed_by_node_) {
    throw make_foreign_slot_error();
  }
  if (!std::exchange(has_used_local_slot_, true)) {
    announce_side_effect();
  }
}

void Session::record_slot_name(std::string_view slot_name) {
  if (find_slot_scope(get_node(), slot_name) == slot::Scope::kLocal) {
    record_local_slot();
  }
}

ChannelListener& Session::get_listener() {
  if (listener_ == nullptr) {
    listener_ = std::make_unique<ChannelListener>(*this);
  }
  return *listener_;
}

bool Session::can_move() const {
  const auto is_own_slot = [this](const slot::Slot& slot) {
    return slot.is_temporary &&
           slot.owner == slot::SessionId{get_node().get_node_id(), status_.process_id};
  };
  // A replication connection moves only to reach the primary after a login on a standby.
  return (!status_.is_replication || (relay_ != nullptr && status_.statement_start_time == 0)) &&
         !transaction_block_.has_session_locks() && !transaction_block_.has_origin() &&
         !transaction_block_.has_temporary_tables() && !has_used_local_slot_ &&
         !statements_.has_holdable_portals() &&
         !(has_created_temporary_slot_ &&
           std::ranges::any_of(get_node().get_slot_service().list_applied_slots(), is_own_slot));
}

bool Session::should_move() {
  const Term term = get_node().get_writable_term();
  if ((term == status_.primary_term && (term != 0 || relay_ == nullptr)) || !can_move())
      [[likely]] {
    return false;
  }
  // A relay can have sent the same input to another primary since `primary_term`.
  if (term == 0 || relay_ != nullptr) {
    return true;
  }
  status_.primary_term = 0;
  set_primary_term(term);
  return false;
}

void Session::import_settings(std::string_view bytes) {
  for (protocol::MessageReader reader(bytes); !reader.is_at_end();) {
    const std::string_view name = reader.read_string();
    const bool is_default = reader.read_fixed<bool>();
    const std::string text(reader.read_string());
    if (const Setting setting = get_replication_role_setting();
        !is_default && server::find_setting(name) == setting) {
      // The role that had the privilege to set it need not be the current one.
      settings_.set_value(setting, settings_.parse_value(setting, text), /*is_local=*/false);
    } else if (!is_default) {
      assign_setting(name, text, /*is_local=*/false);
    } else if (server::find_setting(name) == Setting::kRole) {
      settings_.set_default_value(Setting::kRole,
                                  resolve_role(*get_node().get_database().get_catalog(), text));
    } else {
      settings_.set_user_default(name, text);
    }
  }
  settings_.end_transaction(/*is_committed=*/true);
  transaction_block_.rollback();
  apply_settings();
}

// A node that lags admits replication connections only for the sake of its local slots.
void Session::check_publications_are_current() const {
  if (may_lack_commits_) {
    throw Error(sql_state::kCannotConnectNow,
                "cannot read publications: this node had no primary or lagged behind it when this "
                "replication connection began")
        .with_hint("Connect again, or to another node.");
  }
}

void Session::wait_for_lease() {
  refresh_primary_term();
  if (status_.primary_term != 0 && !get_node().get_replicator().wait_for_lease()) {
    set_primary_term(0);
  }
  confirm_login();
}

void Session::confirm_login() {
  if (!password_digest_.empty() && status_.primary_term != 0 &&
      get_node().get_replicator().wait_for_lease() &&
      get_node().get_writable_term() == status_.primary_term) [[unlikely]] {
    password_digest_.clear();
  }
}

void Session::activate_statement() {
  is_statement_active_ = true;
  held_object_.reset();
  status_.task->start_statement_budget();
  if (status_.state != SessionState::kActive) {
    // A cancel request that arrived while the session was idle has no effect.
    status_.task->clear_interrupts();
    status_.state.store(SessionState::kActive, std::memory_order_relaxed);
    refresh_settings();
  }
  if (const Duration timeout = get_statement_settings().statement_timeout; timeout > 0ms) {
    status_.task->set_statement_deadline(make_deadline(timeout));
  }
  status_.statement_start_time.store(get_wall_time(), std::memory_order_relaxed);
  if (status_.is_replication) [[unlikely]] {
    status_.can_move = false;
  }
  // On a former primary, a session that can move must still be able to end its transaction.
  if (status_.primary_term == 0 || !status_.can_move) {
    refresh_primary_term();
  }
}

void Session::record_statement_duration(WallTime now) {
  const int64_t microseconds = std::max<int64_t>(now - get_statement_start_time(), 0);
  status_.statement_end_time.store(now, std::memory_order_relaxed);
  count_activity(Activity::kActiveMicroseconds, microseconds);
  const int64_t min_milliseconds = settings_.get_default(Setting::kLogMinDurationStatement).number;
  if (min_milliseconds >= 0 && microseconds >= min_milliseconds * 1000) [[unlikely]] {
    log_info("session {} of {}: duration: {:.3f} ms  statement: {}", status_.process_id,
             status_.user_name, static_cast<double>(microseconds) / 1000,
             read_as_only_writer(status_.query));
  }
}

void Session::end_statement(std::optional<WallTime> end_time) {
  is_statement_active_ = false;
  transaction_block_.publish_held_snapshot();
  if (std::exchange(has_published_query_, false)) {
    record_statement_duration(end_time ? *end_time : get_wall_time());
  }
  status_.task->set_statement_deadline(kNoDeadline);
  status_.task->set_workload_class(get_idle_class(status_));
  if (read_as_only_writer(status_.is_cancellation_disabled)) {
    const LockGuard lock(status_.mutex);
    status_.is_cancellation_disabled = false;
  }
}

void Session::disable_cancellation() {
  const LockGuard lock(status_.mutex);
  status_.is_cancellation_disabled = true;
  status_.task->clear_interrupts();
}

void Session::restore_cancellation() {
  if (!read_as_only_writer(status_.is_cancellation_disabled)) {
    return;
  }
  if (const Duration timeout = get_statement_settings().statement_timeout; timeout > 0ms) {
    status_.task->set_statement_deadline(
        make_deadline(timeout - (get_wall_time() - get_statement_start_time()) * 1us));
  }
  const LockGuard lock(status_.mutex);
  status_.is_cancellation_disabled = false;
}

std::vector<sql::Statement> Session::parse_statements(std::string_view text) {
  return get_engine().parse_statements(
      text, [this](size_t size) { request_memory_.reserve_for_parsing(size); });
}

void Session::publish_query(std::string_view text) {
  has_published_query_ = !status_.is_replication;  // A stream is no slow statement.
  const LockGuard lock(status_.mutex);
  status_.query.clear();  // Faster than an assignment, which allows for overlap.
  status_.query += text.size() <= kMaxPublishedQuerySize
                       ? text
                       : types::get_byte_prefix(text, kMaxPublishedQuerySize);
}

void Session::list_hot_memory(PrefetchList& list) {
  connection_.list_hot_memory(list);
  statements_.list_hot_memory(list);
  list.add_range(read_as_only_writer(status_.query).data(), 2 * kCacheLineSize);
  list.add_range(search_path_.data(), kCacheLineSize);
  transaction_block_.list_hot_memory(list);
}

void Session::send_ready_for_query() {
  end_statement();
  release_request_memory();
  if (reported_settings_version_ != settings_.get_version()) {
    report_changed_settings();
  }
  auto transaction_status = protocol::TransactionStatus::kIdle;
  auto state = SessionState::kIdle;
  if (transaction_block_.get_state() == TransactionBlock::State::kFailed) {
    // For the client, a block fails with its first error.
    transaction_status = transaction_block_.has_unreported_loss()
                             ? protocol::TransactionStatus::kInBlock
                             : protocol::TransactionStatus::kFailed;
    state = SessionState::kIdleInFailedTransaction;
  } else if (transaction_block_.is_explicit()) {
    transaction_status = protocol::TransactionStatus::kInBlock;
    state = SessionState::kIdleInTransaction;
  }
  if (status_.may_hold_advisory_locks && state == SessionState::kIdle) [[unlikely]] {
    status_.may_hold_advisory_locks = transaction_block_.has_session_locks();
  }
  if (listener_ != nullptr && state == SessionState::kIdle && listener_->is_listening()) {
    listener_->write_notifications();
  }
  const bool has_advances = deferred_advances_ != nullptr && deferred_advances_->prepare_advances();
  status_.state.store(state, std::memory_order_relaxed);
  write_ready_for_query(connection_.get_output(), transaction_status);
  if (relay_ != nullptr) {
    relay_->write_resume_point(/*is_skipping_until_sync=*/false);
  }
  yield_to_batch();
  connection_.flush();
  connection_.shrink_buffers();
  if (status_.can_move != can_move()) [[unlikely]] {
    status_.can_move = !status_.can_move;
    if (!status_.can_move) {
      refresh_primary_term();  // A demotion during the request has not ended this session.
    }
  }
  if (has_advances) {
    std::exchange(deferred_advances_, nullptr)->commit_advances();
  }
}

void Session::flush_granted_row(sql::Cursor& cursor) {
  constexpr size_t kBlockSize = 64 << 10;
  cursor.discard_row();
  const runtime::PeerProbeScope probe_scope([] {});  // A probe could split the row.
  QueuedOutput output(connection_, get_node().get_database().get_spill_directory());
  try {
    output.write_bytes(std::exchange(connection_.get_output(), {}), kBlockSize);
    row_memory_.reset();
    output.flush();
  } catch (const Error&) {
    connection_.get_transport().shut_down();  // The output can end inside the row.
    throw;
  }
}

void Session::send_notice(sql::NoticeSeverity severity, const Error& notice) {
  write_notice(connection_.get_output(), severity, notice);
}

void Session::write_notice(std::string& output, sql::NoticeSeverity severity,
                           const Error& notice) const {
  constexpr std::string_view kNames[] = {"DEBUG", "LOG", "NOTICE", "WARNING", "INFO"};
  constexpr int64_t kDebug1Index = 4;  // Among the values of client_min_messages.
  const auto index = static_cast<int64_t>(severity);
  if (kDebug1Index + index >= settings_.get_number(Setting::kClientMinMessages)) {
    protocol::write_notice(output, kNames[index], notice);
  }
}

}  // namespace walshift::server
