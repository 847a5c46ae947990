#include "server/session_runner.h"

#include "common/crypto.h"
#include "node/node.h"
#include "server/query_processor.h"
#include "server/relay/relay_service.h"
#include "server/relay/resume_reporter.h"
#include "server/relay/session_state.h"
#include "sql/access/privileges.h"

namespace walshift::server {
namespace {

using Attachment = TokenAuthority::Attachment;

Attachment attach_new_session(Session& session, bool is_direct) {
  const SessionStatus& status = session.get_status();
  return {session.get_server().relay.get_token_authority(),
          {.session_id = generate_random_number(),
           .user_oid = status.user_oid,
           .is_replication = status.is_replication,
           .client_address = status.client_address,
           .cancel_process_id = status.cancel_process_id,
           .cancel_key = status.cancel_key,
           .password_digest = session.get_password_digest(),
           .is_direct = is_direct,
           .is_direct_encrypted = is_direct && session.get_connection().is_encrypted(),
           .has_gateway = !is_direct},
          *status.transport};
}

constexpr std::string_view kPasswordPurpose = "password";

// The initial role has several passwords during a rotation.
std::vector<std::string> list_password_hashes(const SettingSnapshot& settings,
                                              const catalog::Role& role) {
  return role.oid == sql::kInitialRoleOid ? settings.superuser_password_hashes
                                          : std::vector{role.password_verifier};
}

SessionOptions make_resumed_options(const ServerContext& server, const SessionIdentity& identity) {
  const catalog::CatalogPtr catalog = server.node.get_database().wait_for_committed_catalog();
  const catalog::Role* role = sql::find_role(*catalog, identity.user_oid);
  SessionOptions options{
      .user_name = role != nullptr ? role->name : std::to_string(identity.user_oid),
      .is_replication = identity.is_replication,
      .settings = server.settings.get_snapshot()->values,
      .user_oid = identity.user_oid,
      .cancel_key = identity.cancel_key,
      .password_digest = identity.password_digest,
      .cancel_process_id = identity.cancel_process_id,
      .client_address = identity.client_address};
  options.database_name = options.settings.get_text(Setting::kDatabaseName);
  authorize_connection(*catalog, options);
  // The node of the login can have been a lagging standby or a deposed primary.
  if (!identity.password_digest.empty() &&
      std::ranges::none_of(list_password_hashes(*server.settings.get_snapshot(), *role),
                           [&](const std::string& hash) {
                             return server.relay.get_token_authority().is_signature_valid(
                                 identity.password_digest, kPasswordPurpose, hash);
                           })) {
    throw Error(sql_state::kInvalidPassword,
                "cannot resume the session: the password of role \"{}\" has changed", role->name);
  }
  return options;
}

std::unique_ptr<Session> restore_session(const ServerContext& server,
                                         protocol::Connection& connection,
                                         const SessionIdentity& identity, ResumedSession& resumed,
                                         bool is_relayed) {
  try {
    SessionOptions options = make_resumed_options(server, identity);
    options.is_relayed_by_node = is_relayed && identity.is_direct;
    auto session = std::make_unique<Session>(server, connection, std::move(options));
    resumed.transaction_modes =
        import_state(*session, std::exchange(resumed.resumption.point.state, {}));
    if (const std::string& values = resumed.resumption.completed_work.sequence_values;
        !values.empty()) {
      import_sequences(*session, values);
    }
    connection.set_input_offset(resumed.resumption.point.input_offset);
    return session;
  } catch (const Error& error) {
    // The client would take `error` as the failure of its committed request.
    if (resumed.commit) {
      throw make_unknown_outcome_error(error.get_message());
    }
    throw;
  }
}

void complete_startup(Session& session) {
  {
    protocol::MessageWriter writer(session.get_connection().get_output(),
                                   protocol::BackendType::kBackendKeyData);
    writer.write_big_endian(session.get_process_id());
    writer.write_bytes(session.get_status().cancel_key);
  }
  session.send_ready_for_query();
}

// Returns the relay that continues the session, or null if the client has ended it.
std::unique_ptr<gateway::Relay> process_direct_queries(Session& session,
                                                       const ResumedSession* resumed) {
  if (process_queries(session, resumed) == SessionEnd::kTerminated) {
    return nullptr;
  }
  Attachment attachment = attach_new_session(session, /*is_direct=*/true);
  ResumeReporter reporter(session, attachment);
  auto relay = std::make_unique<gateway::Relay>(
      session.get_server().relay.start_relaying(), session.get_connection(), reporter.issue_token(),
      reporter.make_resume_point(),
      protocol::CancelRequest{session.get_status().cancel_process_id,
                              session.get_status().cancel_key});
  // One at a time, because all sessions can move at once.
  export_statements(session, [&](const std::string& key, std::string value) {
    relay->get_state().set_value(key, std::move(value));
  });
  return relay;
}

void process_relayed_queries(Session& session, Attachment& attachment,
                             const ResumedSession* resumed) {
  session.confirm_login();
  attachment.set_password_digest(session.get_password_digest());
  ResumeReporter reporter(session, attachment,
                          resumed != nullptr ? &resumed->resumption.point : nullptr);
  session.set_relay(&reporter);
  reporter.report_sequence_changes();
  session.get_server().relay.start_relaying();  // Its links carry the revocations of tokens.
  session.get_status().relay_session_id = attachment.get_identity().session_id;
  reporter.answer_probes(resumed != nullptr && resumed->commit ? resumed->commit->input_offset : 0);
  try {
    resumed != nullptr ? reporter.confirm_resumption() : complete_startup(session);
    if (process_queries(session, resumed) == SessionEnd::kHandover) {
      reporter.write_handover();
      session.get_connection().flush();
      // The other sessions' handovers precede the destruction of this one.
      runtime::Task::get_current().yield();
    }
  } catch (const Error&) {
    if (session.get_status().is_terminated) {
      attachment.revoke_tokens();
      session.get_server().relay.get_revocation_file().wait_until_saved();
    }
    throw;
  }
}

}  // namespace

void authorize_connection(const catalog::Catalog& catalog, const SessionOptions& options) {
  const catalog::Role* role = sql::find_role(catalog, options.user_oid);
  if (role == nullptr || !role->can_login) {
    throw Error(sql_state::kInvalidAuthorizationSpecification,
                "role \"{}\" is not permitted to log in", options.user_name);
  }
  const sql::Authorizer authorizer(catalog, role->oid);
  if (options.is_replication) {
    authorizer.check_replication("start WAL sender");
  }
  authorizer.check_privilege(sql::kDatabaseOid, sql::privilege::kConnect);
}

void check_encryption(const ServerContext& server, bool is_encrypted, bool is_gateway) {
  if (!is_encrypted &&
      server.settings.get_snapshot()->values.get_number(Setting::kRequireSsl) != 0) {
    throw Error(sql_state::kInvalidAuthorizationSpecification, "the server requires TLS")
        .with_hint(is_gateway ? "Start the gateway with --ca-file."
                              : "Connect with sslmode=verify-full.");
  }
}

std::string compute_password_digest(const ServerContext& server, const SettingSnapshot& settings,
                                    const catalog::Role& role, size_t password_index) {
  return server.relay.get_token_authority().compute_signature(
      kPasswordPurpose, list_password_hashes(settings, role).at(password_index));
}

void run_direct_session(const ServerContext& server, protocol::Connection& connection,
                        SessionOptions options) {
  std::unique_ptr<gateway::Relay> relay;
  {
    Session session(server, connection, std::move(options));
    complete_startup(session);
    relay = process_direct_queries(session, nullptr);
  }
  TokenAuthority& authority = server.relay.get_token_authority();
  while (relay && relay->run()) {
    SessionIdentity identity;
    runtime::MemoryPool::GrantPtr state_memory;
    std::optional<ResumedSession> resumed;
    try {
      state_memory = relay->get_state().reserve_memory();
      identity = authority.verify_token(relay->get_token());
      check_encryption(server, connection.is_encrypted(), /*is_gateway=*/false);
      resumed = prepare_resumption(server.node, server.relay, identity, relay->make_resumption(),
                                   connection.get_transport());
    } catch (const Error& error) {
      relay->throw_final_error(error);
    }
    if (resumed) {
      authority.revoke_earlier_tokens(resumed->attachment->get_identity());
      resumed->attachment = nullptr;
      std::exchange(relay, nullptr)->return_input();
      const auto session =
          restore_session(server, connection, identity, *resumed, /*is_relayed=*/false);
      state_memory = nullptr;
      relay = process_direct_queries(*session, &*resumed);
    }
  }
}

void run_relayed_session(const ServerContext& server, protocol::Connection& connection,
                         SessionOptions options) {
  Session session(server, connection, std::move(options));
  Attachment attachment = attach_new_session(session, /*is_direct=*/false);
  process_relayed_queries(session, attachment, nullptr);
}

void resume_relayed_session(const ServerContext& server, protocol::Connection& connection,
                            const SessionIdentity& identity, bool is_link_encrypted,
                            TimePoint deadline) {
  // Members encrypt every link that leaves their host.
  check_encryption(server, identity.is_direct ? identity.is_direct_encrypted : is_link_encrypted,
                   !identity.is_direct);
  connection.set_max_message_size(protocol::kMaxMessageSize);
  const std::optional<protocol::Message> message = connection.read_message(deadline);
  if (!message) {
    throw Error(sql_state::kConnectionFailure, "canceling the resumption due to timeout");
  }
  auto resumed =
      prepare_resumption(server.node, server.relay, identity,
                         gateway::decode_resumption(message->body), connection.get_transport());
  if (!resumed) {
    return write_empty_message(connection.get_output(), protocol::BackendType::kResumeRetry);
  }
  connection.shrink_buffers();
  const auto session = restore_session(server, connection, identity, *resumed, /*is_relayed=*/true);
  server.relay.get_takeover_monitor().record_resumption();
  process_relayed_queries(*session, *resumed->attachment, &*resumed);
}

}  // namespace walshift::server
