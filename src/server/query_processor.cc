#include "server/query_processor.h"

#include "common/activity_counters.h"
#include "common/log.h"
#include "server/logical/replication_command.h"
#include "server/relay/relay_service.h"
#include "server/relay/resumption.h"
#include "server/session/channel_listener.h"
#include "server/session/deferred_advances.h"
#include "server/session/message_readers.h"
#include "server/session/session.h"
#include "server/utility/utility.h"
#include "types/input_memory.h"
#include "types/text.h"

namespace walshift::server {
namespace {

using protocol::BackendType;
using protocol::Format;
using protocol::FrontendType;
using protocol::MessageReader;

// How long a session keeps the memory of a large statement between two messages of a pipeline.
constexpr Duration kRequestMemoryTimeout = 100ms;

protocol::Message check_idle_timeout(const std::optional<protocol::Message>& message) {
  if (!message) {
    throw Error(sql_state::kIdleInTransactionSessionTimeout,
                "terminating connection due to idle-in-transaction timeout")
        .mark_fatal();
  }
  return *message;
}

// Makes the position of `error` relative to a text that has `prefix` before the statement.
Error shift_position(const Error& error, std::string_view prefix) {
  Error shifted(error.get_state(), "{}", error.get_message());
  for (const auto& [field, value] : error.get_fields()) {
    shifted = Error(shifted).with_field(
        field, field == ErrorField::kPosition
                   ? std::to_string(std::stoul(value) + types::count_characters(prefix))
                   : value);
  }
  return error.is_fatal() ? Error(shifted).mark_fatal() : shifted;
}

class QueryProcessor {
 public:
  explicit QueryProcessor(Session& session) : session_(session) {
    task_.set_hot_memory_lister([&session](PrefetchList& list) { session.list_hot_memory(list); });
  }
  ~QueryProcessor() { task_.set_hot_memory_lister(nullptr); }

  void resume_session(const ResumedSession& resumed) {
    using enum gateway::TransactionState;
    const gateway::Resumption& resumption = resumed.resumption;
    if (resumption.may_crash_primary) {
      unrepeatable_end_offset_ = resumption.input_end_offset;
    }
    if (resumed.commit) {
      return recover_response(*resumed.commit);
    }
    const gateway::ResumePoint& point = resumption.point;
    const gateway::CompletedWork& work = resumption.completed_work;
    MessageReader parse_responses(work.parse_responses);
    // The error belongs to the first message that the client has not seen complete.
    for (uint64_t count = 0; count < work.completion_count &&
                             connection_.peek_message_type() != FrontendType::kQuery;) {
      const protocol::Message message = read_message();
      repeat_statement_change(message, parse_responses);
      count += is_copy_message(message.type) ? 0 : 1;
    }
    if (point.transaction_state >= kInBlock || work.has_begun_block) {
      block_.restore_lost_block(/*is_reported=*/point.transaction_state == kInFailedBlock,
                                work.may_have_set_modes ? std::nullopt : resumed.transaction_modes);
    }
    is_skipping_until_sync_ = point.is_skipping_until_sync;
    if (resumption.has_output || point.transaction_state == kImplicit) {
      request_error_ = make_lost_transaction_error();
    } else if (resumption.is_canceled && !is_skipping_until_sync_) {
      canceled_end_offset_ = resumption.input_end_offset;
    }
  }

  SessionEnd process_messages() {
    const runtime::PeerProbeScope probe_scope([this] {
      // A replication command can flush a part of a message.
      if (!session_.get_status().is_replication) {
        connection_.probe_client();
      }
    });
    while (true) {
      const bool needs_input = !connection_.has_buffered_input();
      if (block_.get_state() == TransactionBlock::State::kIdle && !is_skipping_until_sync_ &&
          !request_error_ && !admit_transaction()) {
        return SessionEnd::kHandover;
      }
      message_offset_ = connection_.get_input_offset();
      const protocol::Message message = read_message();
      if (message.type == FrontendType::kTerminate) {
        return SessionEnd::kTerminated;
      }
      if (needs_input) {
        prefetch_bound_statement(message);
        session_.yield_to_batch();
      }
      if (is_skipping_until_sync_ && message.type != FrontendType::kSync) {
        continue;
      }
      if (std::exchange(is_paused_by_flush_, false)) {
        clear_late_interrupts();
      }
      try {
        // What remains of an earlier COPY gets no response.
        if (request_error_ && !is_copy_message(message.type)) [[unlikely]] {
          if (replaces_unnamed_statement(message)) {
            statements_.remove_statement("");
          }
          throw *std::exchange(request_error_, std::nullopt);
        }
        dispatch_message(message);
      } catch (const Error& error) {
        report_error(error);
      } catch (const std::bad_alloc&) {
        report_error(Error(sql_state::kOutOfMemory, "out of memory"));
      } catch (const std::exception& exception) {
        report_error(Error(sql_state::kInternalError, "{}", exception.what()));
      }
      if (message.type == FrontendType::kSync || message.type == FrontendType::kQuery ||
          message.type == FrontendType::kFunctionCall) {
        is_skipping_until_sync_ = false;
        session_.send_ready_for_query();
        if (block_.get_state() == TransactionBlock::State::kFailed && should_move_failed_block()) {
          return SessionEnd::kHandover;
        }
      } else if (is_skipping_until_sync_) {
        flush_output();  // A client that sent Flush instead of Sync waits for the error.
      } else {
        connection_.flush_if_full();
      }
    }
  }

 private:
  // Only for the unnamed portal. The message can be malformed.
  void prefetch_bound_statement(const protocol::Message& message) {
    if (message.type == FrontendType::kBind && message.body.starts_with('\0')) {
      statements_.prefetch_statement(message.body.substr(1, message.body.find('\0', 1) - 1));
    }
  }

  // Waits for the next message. Returns false if it belongs on another node.
  bool admit_transaction() {
    SessionStatus& status = session_.get_status();
    status.is_admitted.store(false, std::memory_order_release);
    has_bound_portal_ = false;
    session_.release_request_memory();
    if (session_.get_relay() == nullptr && status.state == SessionState::kIdle &&
        !connection_.has_buffered_input()) {
      session_.get_server().relay.check_closure();
    }
    if (ChannelListener* listener = session_.find_listener()) [[unlikely]] {
      listener->wait_for_input();
    }
    if (connection_.peek_message_type() == FrontendType::kTerminate) {
      return true;
    }
    session_.get_server().relay.get_demotion_policy().admit_session(status);
    return !session_.should_move();
  }

  // A client that begins its next block in the request that ends this one is never idle.
  bool should_move_failed_block() {
    const Term term = session_.get_status().primary_term;
    if (term == 0) {
      return false;
    }
    if (session_.should_move()) {
      return true;
    }
    if (term != session_.get_status().primary_term) {  // This node is the primary again.
      const bool is_reported = !block_.has_unreported_loss();
      std::optional<TransactionModes> modes = block_.find_chained_modes();
      block_.rollback();
      block_.restore_lost_block(is_reported, std::move(modes));
    }
    return false;
  }

  // Applies what `message`, which has succeeded on another node, did to the prepared statements,
  // and sends nothing. `responses` has that node's responses to this and later Parse messages.
  void repeat_statement_change(const protocol::Message& message, MessageReader& responses) {
    const size_t output_size = connection_.get_output().size();
    MessageReader reader(message.body);
    if (message.type == FrontendType::kQuery) {
      statements_.remove_statement("");
    } else if (message.type == FrontendType::kClose) {
      handle_close(read_target(reader));
    } else if (message.type == FrontendType::kParse) {
      const ParseMessage parse = read_parse_message(reader);
      statements_.add_typed_statement(parse.name, parse.text, read_statement_types(responses),
                                      find_utility);
    }
    block_.rollback();
    session_.end_statement();
    connection_.get_output().resize(output_size);
  }

  // Answers input that has committed on another node.
  void recover_response(const CommitTag& commit) {
    try {
      MessageReader responses(commit.response->output);
      while (connection_.get_input_offset() < commit.input_offset) {
        repeat_statement_change(read_message(), responses);
      }
    } catch (const Error& error) {
      throw make_unknown_outcome_error(error.get_message());
    }
    for (MessageReader output(commit.response->output); !output.is_at_end();) {
      // A session that this node has taken back has no relay that would remove the types.
      if (const auto [type, body] = read_backend_message(output);
          type != BackendType::kStatementTypes) {
        protocol::MessageWriter(connection_.get_output(), type).write_bytes(body);
      }
    }
    if (commit.response->ends_request) {
      session_.send_ready_for_query();
    }
  }

  void flush_output() {
    if (SessionRelay* relay = session_.get_relay()) {
      relay->write_resume_point(is_skipping_until_sync_);
    }
    connection_.flush();
  }

  void expect_commit(std::string_view command_tag, bool ends_request) {
    if (SessionRelay* relay = session_.get_relay()) {
      relay->expect_commit(command_tag, ends_request);
    }
  }

  protocol::Message read_message() {
    // A client that pipelines reads never makes its session wait.
    runtime::yield_if_due(runtime::Interrupts::kFatalOnly);
    const std::optional<protocol::Message> message = connection_.take_buffered_message();
    return message ? *message : receive_message();
  }

  protocol::Message receive_message() {
    if (session_.has_request_memory()) [[unlikely]] {
      if (const auto message = try_read_message(make_deadline(kRequestMemoryTimeout))) {
        return *message;
      }
      session_.release_request_memory();
    }
    return check_idle_timeout(try_read_message(get_idle_deadline()));
  }

  TimePoint get_idle_deadline() const {
    if (!block_.is_explicit()) {
      return kNoDeadline;
    }
    const Duration timeout = session_.get_statement_settings().idle_in_transaction_timeout;
    return timeout > 0ms ? make_deadline(timeout) : kNoDeadline;
  }

  // A message whose wait for memory was interrupted is discarded, and gets request_error_.
  std::optional<protocol::Message> try_read_message(TimePoint deadline) {
    if (message_offset_ == UINT64_MAX) [[unlikely]] {
      return connection_.read_message(deadline);  // Answered input cannot fail.
    }
    try {
      return connection_.read_cancelable_message(deadline, [this] {
        if (is_paused_by_flush_ || session_.get_status().state != SessionState::kActive) {
          clear_late_interrupts();
        }
      });
    } catch (const Error& error) {
      if (error.is_fatal()) {
        throw;
      }
      if (!request_error_ && !is_skipping_until_sync_ &&
          !is_copy_message(connection_.peek_message_type())) {
        request_error_ = error;
      }
    }
    session_.release_request_memory();
    return check_idle_timeout(connection_.discard_message(get_idle_deadline()));
  }

  // The client may have been idle, and a late cancel request must not hit its next statement.
  void clear_late_interrupts() {
    task_.clear_interrupts();
    session_.end_statement();
  }

  void dispatch_message(const protocol::Message& message) {
    MessageReader reader(message.body);
    switch (message.type) {
      case FrontendType::kQuery:
        return handle_query(reader);
      case FrontendType::kParse:
        return handle_parse(read_parse_message(reader));
      case FrontendType::kBind:
        return handle_bind(reader);
      case FrontendType::kDescribe:
        return handle_describe(read_target(reader));
      case FrontendType::kExecute:
        return handle_execute(reader);
      case FrontendType::kClose:
        return handle_close(read_target(reader));
      case FrontendType::kSync:
        expect_commit("", /*ends_request=*/true);
        return commit_implicit_transaction();
      case FrontendType::kFlush:
        // asyncpg ends a preparation with Flush. Its idle session must not delay a switchover.
        if (!has_bound_portal_) {
          commit_implicit_transaction();
        }
        is_paused_by_flush_ = true;
        return flush_output();
      case FrontendType::kFunctionCall:
        throw_unsupported("the fast-path function call protocol");
      case FrontendType::kCopyData:
        return;  // The client has not yet seen the error that ended its COPY.
      case FrontendType::kCopyDone:
      case FrontendType::kCopyFail:
        // The relay must not take the rest of that COPY for a pending request.
        if (connection_.get_output().empty() && !request_error_) {
          flush_output();
        }
        return;
      case FrontendType::kSaslResponse:
      case FrontendType::kTerminate:
        break;
    }
    throw Error(sql_state::kProtocolViolation, "invalid frontend message type {}",
                static_cast<int>(message.type))
        .mark_fatal();
  }

  void report_error(Error error) {
    if (error.get_state() == sql_state::kDeadlockDetected) {
      count_activity(Activity::kDeadlocks);
    }
    if (!error.is_fatal()) {
      try {
        block_.mark_failed(error);
      } catch (const Error& dependency_error) {
        // The original error may derive from a row version that is not committed.
        error = dependency_error;
      }
    }
    if (error.get_state().starts_with("XX") || error.get_state().starts_with("58")) {
      log_warning("session {}: error {}: {}", session_.get_process_id(), error.get_state(),
                  error.what());
    }
    if (error.is_fatal()) {
      throw error;
    }
    if (DeferredAdvances* advances = session_.find_deferred_advances()) {
      advances->on_error();
    }
    protocol::write_error(connection_.get_output(), error);
    is_skipping_until_sync_ = true;
  }

  void commit_implicit_transaction() {
    if (!block_.is_explicit()) {
      block_.commit();
    }
  }

  // Fails a statement that was canceled before the resumption, or may have crashed a primary.
  // Transaction control is exempt: the statements after a failed BEGIN would commit by themselves,
  // and a failed ROLLBACK would leave its block open.
  void check_repeated_statement() {
    if (message_offset_ < unrepeatable_end_offset_) [[unlikely]] {
      block_.check_not_failed();
      throw make_lost_transaction_error();
    }
    if (message_offset_ < std::exchange(canceled_end_offset_, 0)) [[unlikely]] {
      block_.check_not_failed();
      throw make_cancellation_error();
    }
  }

  PreparedStatementPtr prepare_statement(sql::Statement statement,
                                         std::span<const Oid> parameter_oids = {}) {
    if (!statement.root->has_type("TransactionStmt")) {
      check_repeated_statement();
    }
    const Utility* utility = find_utility(*statement.root);
    return std::make_shared<PreparedStatement>(session_, std::move(statement), parameter_oids,
                                               utility);
  }

  void handle_query(MessageReader& reader) {
    const std::string_view text = reader.read_c_string();
    reader.expect_end();
    // A replication connection can move only until its first statement begins.
    const bool is_repeatable = session_.get_status().is_replication && session_.can_move();
    session_.begin_statement();
    statements_.remove_statement("");
    statements_.close_portal("");
    session_.release_request_memory();
    if (session_.get_status().is_replication && is_replication_command(text)) {
      check_repeated_statement();
      if (is_repeatable) {
        session_.announce_side_effect();
      }
      block_.check_not_failed();
      task_.set_statement_deadline(kNoDeadline);
      execute_replication_command(session_, text);
      return commit_implicit_transaction();
    }

    const std::vector<std::string_view> parts = session_.get_engine().split_for_templates(text);
    if (parts.empty()) {
      return execute_text(text, /*ends_query=*/true);
    }
    for (const std::string_view& part : parts) {
      session_.begin_statement();
      runtime::yield_if_due();
      block_.mark_multiple_statements();
      try {
        execute_text(part, /*ends_query=*/&part == &parts.back());
      } catch (const Error& error) {
        throw shift_position(error, {text.begin(), part.begin()});
      }
      session_.release_request_memory();
    }
  }

  void execute_text(std::string_view text, bool ends_query) {
    if (std::optional<sql::ParameterizedPlan> prepared = prepare_template(text)) {
      return execute_simple_statement(
          std::make_shared<PreparedStatement>(std::move(prepared->plan), text),
          std::move(prepared->parameters), ends_query);
    }
    std::vector<sql::Statement> statements = session_.parse_statements(text);
    if (statements.empty()) {
      commit_implicit_transaction();
      write_empty_message(connection_.get_output(), BackendType::kEmptyQueryResponse);
    }
    for (sql::Statement& statement : statements) {
      session_.begin_statement();
      if (statements.size() > 1) {
        // Not after the statement: an interrupt must not replace the tag of a COMMIT.
        runtime::yield_if_due();
        block_.mark_multiple_statements();
      }
      const bool is_last = ends_query && &statement == &statements.back();
      execute_simple_statement(prepare_statement(std::move(statement)), {}, is_last);
    }
  }

  // A template or a cached plan bypasses the checks of prepare_statement.
  bool can_use_template() const {
    return block_.get_state() != TransactionBlock::State::kFailed &&
           message_offset_ >= std::max(unrepeatable_end_offset_, canceled_end_offset_);
  }

  // Avoids parsing and planning if `text` differs from an earlier query only in its literals.
  std::optional<sql::ParameterizedPlan> prepare_template(std::string_view text) {
    if (!can_use_template()) {
      return std::nullopt;
    }
    const auto reserve_memory = [this](size_t size) {
      session_.get_request_memory().reserve_for_parsing(size);
    };
    sql::Engine& engine = session_.get_engine();
    auto prepared = engine.prepare_row_template(text, reserve_memory, session_);
    return prepared ? std::move(prepared) : engine.prepare_template(text, session_);
  }

  void execute_simple_statement(PreparedStatementPtr statement, types::Row parameters,
                                bool is_last) {
    if (is_last && session_.get_relay() != nullptr && statement->is_unchained_commit()) {
      expect_commit("COMMIT", /*ends_request=*/true);
    }
    std::optional<Portal> portal(std::in_place, std::move(statement), std::move(parameters));
    const std::string tag(portal->execute_with_description(session_));
    const std::optional<WallTime> end_time = portal->get_end_time();
    portal.reset();
    // A client takes the last CommandComplete as the confirmation of the commit.
    if (is_last) {
      expect_commit(tag, /*ends_request=*/true);
      commit_implicit_transaction();
    }
    protocol::write_command_complete(connection_.get_output(), tag);
    connection_.flush_if_full();
    end_statement(end_time);
  }

  // The statement has ended at `execution_end_time` unless a commit has followed.
  void end_statement(std::optional<WallTime> execution_end_time) {
    session_.end_statement(block_.get_state() != TransactionBlock::State::kIdle ? execution_end_time
                                                                                : std::nullopt);
  }

  void add_statement(const ParseMessage& message) {
    const auto& [name, text, parameter_oids] = message;
    session_.begin_statement();
    if (name.empty()) {
      statements_.remove_statement(name);
    }
    session_.release_request_memory();
    PreparedStatementPtr statement;
    if (can_use_template()) {
      if (!parameter_oids.empty() || text.find("$1") != std::string_view::npos) {
        statement = PreparedStatement::prepare_from_cache(session_, text, parameter_oids);
      } else if (name.empty()) {  // A named statement is executed often, so it gets its own plan.
        statement = PreparedStatement::prepare_from_template(session_, text);
      }
    }
    statements_.add_statement(
        name, statement ? std::move(statement) : prepare_text(text, parameter_oids));
  }

  PreparedStatementPtr prepare_text(std::string_view text, std::span<const Oid> parameter_oids) {
    std::vector<sql::Statement> statements = session_.parse_statements(text);
    if (statements.size() > 1) {
      throw Error(sql_state::kSyntaxError,
                  "cannot insert multiple commands into a prepared statement");
    }
    return statements.empty() ? std::make_shared<PreparedStatement>(parameter_oids)
                              : prepare_statement(std::move(statements[0]), parameter_oids);
  }

  void handle_parse(const ParseMessage& message) {
    add_statement(message);
    if (SessionRelay* relay = session_.get_relay()) {
      relay->write_statement_types(message.name);
    }
    write_empty_message(connection_.get_output(), BackendType::kParseComplete);
  }

  void handle_bind(MessageReader& reader) {
    const std::string_view portal_name = reader.read_c_string();
    session_.begin_statement();
    PreparedStatementPtr statement = statements_.load_statement(reader.read_c_string());
    if (!statement->is_transaction_control()) {
      check_repeated_statement();
    }
    statement->check_transaction_state(session_);
    has_bound_portal_ = true;
    block_.get_transaction();  // Its end closes the portal.
    statement->refresh_catalog_for_parameters(session_);
    types::Row parameters = read_parameters(reader, statement->get_parameter_types());
    Formats result_formats = read_formats(reader);
    reader.expect_end();
    if (const ResultColumns* columns = statement->find_result_columns()) {
      check_format_count(result_formats, columns->size(), "result columns");
    }
    size_t parameter_size = parameters.size() * sizeof(types::Value);
    for (const types::Value& parameter : parameters) {
      parameter_size += parameter.get_shared_size() == 0 ? 0 : types::get_expanded_size(parameter);
    }
    connection_.keep_message_memory();
    const bool starts_query = !portal_name.empty() && statement->is_select();
    auto portal = std::make_shared<Portal>(std::move(statement), std::move(parameters),
                                           std::move(result_formats), parameter_size);
    // First, because a write in WITH runs the whole query, and a slot's consumer needs its portal.
    statements_.add_portal(portal_name, std::move(portal));
    // Other statements can precede Execute, and must not affect the result.
    if (starts_query) {
      PortalPtr(statements_.get_portal(portal_name))->start(session_);
    }
    write_empty_message(connection_.get_output(), BackendType::kBindComplete);
  }

  types::Row read_parameters(MessageReader& reader,
                             const std::vector<types::Type>& parameter_types) {
    const Formats formats = read_formats(reader);
    const size_t parameter_count = reader.read_big_endian<uint16_t>();
    if (parameter_count != parameter_types.size()) {
      throw Error(sql_state::kProtocolViolation,
                  "bind message supplies {} parameters, but the prepared statement requires {}",
                  parameter_count, parameter_types.size());
    }
    check_format_count(formats, parameter_count, "parameters");
    types::Row parameters(parameter_count);
    size_t growth = 0;  // As of numbers with an exponent.
    for (size_t index = 0; index < parameter_count; ++index) {
      const auto size = reader.read_big_endian<int32_t>();
      if (size == -1) {
        continue;
      }
      const std::string_view bytes = reader.read_bytes(static_cast<uint32_t>(size));
      parameters[index] =
          get_format(formats, index) == Format::kText
              ? types::parse_text(bytes, parameter_types[index], session_.get_format_options())
              : types::parse_binary(bytes, parameter_types[index], session_.get_format_options());
      if (parameters[index].get_kind() >= types::Value::Kind::kBytes) {
        growth +=
            std::max(types::get_expanded_size(parameters[index]), bytes.size()) - bytes.size();
        types::check_new_value_size(growth);
      }
    }
    return parameters;
  }

  const PortalPtr& get_portal(std::string_view name) const {
    if (block_.get_state() == TransactionBlock::State::kFailed &&
        statements_.find_portal(name) == nullptr) {
      block_.check_not_failed();  // The failure has closed the portal.
    }
    return statements_.get_portal(name);
  }

  // Bind defers this, because Execute usually follows it. Another portal must not affect the
  // result.
  void start_unnamed_query() {
    Portal* portal = statements_.find_portal("");
    if (portal != nullptr && !portal->is_started() && portal->get_statement().is_select() &&
        block_.get_state() != TransactionBlock::State::kFailed) {
      portal->start(session_);
    }
  }

  void handle_describe(MessageTarget target) {
    std::string& output = connection_.get_output();
    const Portal* portal = target.is_portal ? get_portal(target.name).get() : nullptr;
    const PreparedStatement& statement =
        portal != nullptr ? portal->get_statement() : *statements_.load_statement(target.name);
    if (statement.find_result_columns() != nullptr) {
      block_.check_not_failed();
    }
    if (portal != nullptr) {
      return portal->write_description(output);
    }
    {
      protocol::MessageWriter writer(output, BackendType::kParameterDescription);
      writer.write_big_endian(static_cast<uint16_t>(statement.get_parameter_types().size()));
      for (const types::Type& type : statement.get_parameter_types()) {
        writer.write_big_endian(type.oid);
      }
    }
    write_result_description(output, statement.find_result_columns(), {});
  }

  void handle_execute(MessageReader& reader) {
    const std::string_view portal_name = reader.read_c_string();
    // A copy of the pointer, because COMMIT closes its own portal.
    const PortalPtr portal = get_portal(portal_name);
    const auto max_row_count = std::max(reader.read_big_endian<int32_t>(), 0);
    reader.expect_end();
    session_.begin_statement();
    if (!portal_name.empty()) {
      start_unnamed_query();
    }
    if (session_.get_relay() != nullptr && portal->get_statement().is_unchained_commit()) {
      expect_commit("COMMIT", /*ends_request=*/false);
    }
    std::string& output = connection_.get_output();
    if (portal->get_statement().is_empty()) {
      write_empty_message(output, BackendType::kEmptyQueryResponse);
    } else if (const auto tag = portal->execute(session_, max_row_count)) {
      continue_implicit_transaction(portal->get_statement());
      protocol::write_command_complete(output, *tag);
    } else {
      write_empty_message(output, BackendType::kPortalSuspended);
    }
    end_statement(portal->get_end_time());
  }

  // Decides whether the next statements of a pipeline join the transaction of `statement`.
  void continue_implicit_transaction(const PreparedStatement& statement) {
    if (block_.get_state() != TransactionBlock::State::kImplicit || block_.is_in_block()) {
      return;
    }
    if (statement.needs_own_transaction()) {
      block_.commit();
    } else {
      block_.mark_multiple_statements();
    }
  }

  void handle_close(MessageTarget target) {
    if (target.is_portal) {
      statements_.close_portal(target.name);
    } else {
      statements_.remove_statement(target.name);
    }
    write_empty_message(connection_.get_output(), BackendType::kCloseComplete);
  }

  Session& session_;
  runtime::Task& task_ = *session_.get_status().task;
  protocol::Connection& connection_ = session_.get_connection();
  TransactionBlock& block_ = session_.get_transaction_block();
  StatementRegistry& statements_ = session_.get_statements();
  bool is_skipping_until_sync_ = false;
  bool is_paused_by_flush_ = false;
  bool has_bound_portal_ = false;       // In the current transaction.
  std::optional<Error> request_error_;  // For the next message.
  // Where the current message starts, once the answered input has been skipped.
  uint64_t message_offset_ = UINT64_MAX;
  uint64_t unrepeatable_end_offset_ = 0;  // Each statement before it gets 40001.
  uint64_t canceled_end_offset_ = 0;      // The first statement before it gets 57014.
};

}  // namespace

SessionEnd process_queries(Session& session, const ResumedSession* resumed) {
  QueryProcessor processor(session);
  if (resumed != nullptr) {
    processor.resume_session(*resumed);
  }
  return processor.process_messages();
}

}  // namespace walshift::server
