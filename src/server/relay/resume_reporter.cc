#include "server/relay/resume_reporter.h"

#include "node/node.h"
#include "server/relay/commit_tag.h"
#include "server/relay/creation_rollback.h"
#include "server/relay/relay_service.h"
#include "server/relay/session_state.h"
#include "server/session/session.h"
#include "sql/functions/registry.h"

namespace walshift::server {
namespace {

// A longer response is not logged, so a crash before its delivery closes the connection.
constexpr size_t kMaxLoggedResponseSize = size_t{8} << 10;

gateway::TransactionState get_transaction_state(const TransactionBlock& block) {
  switch (block.get_state()) {
    case TransactionBlock::State::kIdle:
      return gateway::TransactionState::kIdle;
    case TransactionBlock::State::kImplicit:
      return gateway::TransactionState::kImplicit;
    case TransactionBlock::State::kExplicit:
      return gateway::TransactionState::kInBlock;
    case TransactionBlock::State::kFailed:
      break;
  }
  return block.has_unreported_loss() ? gateway::TransactionState::kInBlock
                                     : gateway::TransactionState::kInFailedBlock;
}

}  // namespace

ResumeReporter::ResumeReporter(Session& session, TokenAuthority::Attachment& attachment,
                               const gateway::ResumePoint* known_point)
    : session_(session), attachment_(attachment) {
  if (known_point != nullptr) {
    point_offset_ = known_point->input_offset;
    session_.get_statements().take_changed_names();
  }
}

ResumeReporter::~ResumeReporter() { session_.get_connection().set_flush_callback(nullptr); }

gateway::LinkStream& ResumeReporter::get_stream() {
  return static_cast<gateway::LinkStream&>(session_.get_connection().get_transport());
}

void ResumeReporter::report_sequence_changes() {
  flushed_sequence_version_ = session_.get_sequence_version();
  session_.get_connection().set_flush_callback([this] {
    if (const uint64_t version = session_.get_sequence_version();
        std::exchange(flushed_sequence_version_, version) != version) {
      std::string message;
      protocol::MessageWriter(message, protocol::BackendType::kSequenceValues)
          .write_bytes(export_sequences(session_));
      // The buffer starts with a whole message, because no statement runs during a flush.
      session_.get_connection().get_output().insert(0, message);
    }
  });
}

std::string ResumeReporter::issue_token() {
  token_time_ = get_coarse_wall_time();
  return attachment_.issue_token(session_.get_status().primary_term);
}

void ResumeReporter::write_token() {
  const std::string token = issue_token();
  protocol::MessageWriter(session_.get_connection().get_output(),
                          protocol::BackendType::kResumeToken)
      .write_bytes(token);
}

void ResumeReporter::answer_probes(uint64_t commit_offset) {
  commit_offsets_->last_offset = commit_offset;
  SessionIdentity identity = attachment_.get_identity();
  identity.term = std::max<Term>(identity.term, session_.get_status().primary_term);
  get_stream().set_probe_handler(
      [&server = session_.get_server(), identity, offsets = commit_offsets_] {
        TokenAuthority& authority = server.relay.get_token_authority();
        authority.revoke_earlier_tokens(identity);
        // The LSN comes first, because a commit sets its offset before it appends its record.
        const Lsn lsn = server.node.get_database().get_applied_watermark().get_lsn();
        return gateway::encode_progress({authority.sign_token(identity), offsets->last_offset, lsn,
                                         offsets->unrecoverable_offset});
      });
}

void ResumeReporter::confirm_resumption() {
  has_revoked_earlier_tokens_ = false;
  write_token();
  session_.get_connection().flush();
  point_flush_count_ = session_.get_connection().get_flush_count();
}

gateway::ResumePoint ResumeReporter::make_resume_point() {
  return {.input_offset = session_.get_connection().get_input_offset(),
          .lsn = session_.get_node().get_database().get_applied_watermark().get_lsn(),
          .transaction_state = get_transaction_state(session_.get_transaction_block()),
          .is_pinned = !session_.can_move(),
          .state = variables_.take_changes()};
}

void ResumeReporter::write_point(gateway::ResumePoint& point) {
  export_statements(session_, [&](const std::string& key, std::string value) {
    point.state[key] = std::move(value);
  });
  // A point answers input, which the relay sends only once it has the token.
  if (!std::exchange(has_revoked_earlier_tokens_, true)) [[unlikely]] {
    session_.get_server().relay.get_token_authority().revoke_earlier_tokens(
        attachment_.get_identity());
  }
  if (std::abs(get_coarse_wall_time() - token_time_) * 1us >= gateway::kTokenRenewalInterval / 2) {
    write_token();
  }
  gateway::write_resume_point(session_.get_connection().get_output(), point);
  point_offset_ = point.input_offset;
  point_flush_count_ = session_.get_connection().get_flush_count() + 1;
  has_announced_side_effect_ = false;
  statement_types_size_ = 0;
}

void ResumeReporter::write_resume_point(bool is_skipping_until_sync) {
  gateway::ResumePoint point = make_resume_point();
  point.is_skipping_until_sync = is_skipping_until_sync;
  write_point(point);
}

void ResumeReporter::write_handover() {
  gateway::ResumePoint point = make_resume_point();
  point.is_handover = true;
  write_point(point);
}

void ResumeReporter::announce_side_effect() {
  if (!std::exchange(has_announced_side_effect_, true)) {
    mark_irrevocable();
    wait_for_relay();
  }
}

void ResumeReporter::wait_for_relay() {
  session_.get_connection().flush();
  get_stream().wait_for_output(runtime::Transport::OutputState::kTransmitted);
}

void ResumeReporter::mark_irrevocable() {
  write_empty_message(session_.get_connection().get_output(), protocol::BackendType::kSideEffect);
}

void ResumeReporter::check_slot_name(std::string_view slot_name) {
  if (!attachment_.get_identity().is_direct || find_slot_scope(session_.get_node(), slot_name)) {
    return;
  }
  protocol::MessageWriter(session_.get_connection().get_output(),
                          protocol::BackendType::kMissingSlot)
      .write_bytes(slot_name);
  wait_for_relay();
}

void ResumeReporter::announce_slot_creation(const node::SlotCreationId& creation) {
  if (get_stream().get_version() >= kFormatVersion4) {
    protocol::MessageWriter(session_.get_connection().get_output(),
                            protocol::BackendType::kSlotCreation)
        .write_bytes(make_rollback_request(session_.get_server(), creation).body);
    wait_for_relay();
  }
}

void ResumeReporter::write_statement_types(std::string_view statement_name) {
  std::string& output = session_.get_connection().get_output();
  const size_t old_size = output.size();
  const std::string types = session_.get_statements().export_types(statement_name);
  protocol::MessageWriter(output, protocol::BackendType::kStatementTypes).write_bytes(types);
  statement_types_size_ += output.size() - old_size;
}

void ResumeReporter::expect_commit(std::string_view command_tag, bool ends_request) {
  commit_offset_ = session_.get_connection().get_input_offset();
  command_tag_.clear();
  command_tag_ += command_tag;
  commit_ends_request_ = ends_request;
}

std::string ResumeReporter::make_commit_tag() {
  protocol::Connection& connection = session_.get_connection();
  CommitTag tag{attachment_.get_identity().session_id, connection.get_input_offset()};
  if (commit_offset_ == tag.input_offset && connection.get_flush_count() == point_flush_count_ &&
      connection.get_output().size() <= kMaxLoggedResponseSize + statement_types_size_ &&
      session_.can_move()) {
    tag.response = {point_offset_, connection.get_output(), commit_ends_request_,
                    variables_.list_changes(/*is_committing=*/true)};
    if (!command_tag_.empty()) {
      protocol::write_command_complete(tag.response->output, command_tag_);
    }
  }
  commit_offsets_->last_offset = tag.input_offset;
  has_logged_response_ = tag.response.has_value();
  return encode_commit_tag(tag);
}

void ResumeReporter::confirm_commit() {
  commit_offsets_->unrecoverable_offset =
      has_logged_response_ ? 0 : commit_offsets_->last_offset.load();
}

void announce_function_side_effects(sql::FunctionRegistry& functions) {
  for (const std::string_view name :
       {"pg_cancel_backend", "pg_copy_logical_replication_slot",
        "pg_create_logical_replication_slot", "pg_drop_replication_slot",
        "pg_replication_origin_session_setup", "pg_replication_slot_advance",
        "pg_terminate_backend", "setval", "walshift_add_node", "walshift_alter_node",
        "walshift_remove_node", "walshift_resync_table", "walshift_set_slot_owner"}) {
    functions.add_precondition(name, [](const sql::FunctionCall& call) {
      get_session(call.session).announce_side_effect();
    });
  }
  for (const std::string_view name : {"pg_copy_logical_replication_slot",
                                      "pg_drop_replication_slot", "walshift_set_slot_owner"}) {
    functions.add_precondition(name, [](const sql::FunctionCall& call) {
      get_session(call.session).record_slot_name(call[0].get_text());
    });
  }
  for (const std::string_view name :
       {"pg_copy_logical_replication_slot", "pg_drop_replication_slot",
        "pg_logical_slot_get_binary_changes", "pg_logical_slot_get_changes",
        "pg_logical_slot_peek_binary_changes", "pg_logical_slot_peek_changes",
        "pg_replication_slot_advance"}) {
    functions.add_precondition(name, [](const sql::FunctionCall& call) {
      if (SessionRelay* relay = get_session(call.session).get_relay();
          relay != nullptr && !call[0].is_null()) {
        relay->check_slot_name(call[0].get_text());
      }
    });
  }
  functions.add_precondition("pg_logical_emit_message", [](const sql::FunctionCall& call) {
    if (const bool is_transactional = call[0].get_bool(); !is_transactional) {
      get_session(call.session).announce_side_effect();
    }
  });
}

}  // namespace walshift::server
