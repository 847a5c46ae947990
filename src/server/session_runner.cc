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

Attachment attach_new_session(Session& session) {
  const SessionStatus& status = session.get_status();
  return {session.get_server().relay.get_token_authority(),
          {.session_id = generate_random_number(),
           .user_oid = status.user_oid,
           .is_replication = status.is_replication,
           .client_address = status.client_address,
           .cancel_process_id = status.cancel_process_id,
           .cancel_key = status.cancel_key},
          *status.transport};
}

SessionOptions make_resumed_options(const ServerContext& server, const SessionIdentity& identity) {
  const catalog::CatalogPtr catalog = server.node.get_database().get_catalog();
  const catalog::Role* role = sql::find_role(*catalog, identity.user_oid);
  SessionOptions options{
      .user_name = role != nullptr ? role->name : std::to_string(identity.user_oid),
      .is_replication = identity.is_replication,
      .settings = server.settings.get_snapshot()->values,
      .user_oid = identity.user_oid,
      .cancel_key = identity.cancel_key,
      .cancel_process_id = identity.cancel_process_id,
      .client_address = identity.client_address};
  options.database_name = options.settings.get_text(Setting::kDatabaseName);
  authorize_connection(*catalog, options);
  return options;
}

std::unique_ptr<Session> restore_session(const ServerContext& server,
                                         protocol::Connection& connection,
                                         const SessionIdentity& identity, ResumedSession& resumed) {
  try {
    auto session =
        std::make_unique<Session>(server, connection, make_resumed_options(server, identity));
    import_state(*session, std::exchange(resumed.resumption.point.state, {}));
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
  Attachment attachment = attach_new_session(session);
  ResumeReporter reporter(session, attachment);
  return std::make_unique<gateway::Relay>(session.get_server().relay.start_relaying(),
                                          session.get_connection(), reporter.issue_token(),
                                          reporter.make_resume_point());
}

void process_relayed_queries(Session& session, Attachment& attachment,
                             const ResumedSession* resumed) {
  ResumeReporter reporter(session, attachment,
                          resumed != nullptr ? &resumed->resumption.point : nullptr);
  session.set_relay(&reporter);
  try {
    resumed != nullptr ? reporter.confirm_resumption() : complete_startup(session);
    if (process_queries(session, resumed) == SessionEnd::kHandover) {
      reporter.write_handover();
      session.get_connection().flush();
    }
  } catch (const Error& error) {
    if (error.get_state() == sql_state::kAdminShutdown) {
      attachment.revoke_tokens();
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
    const SessionIdentity identity = authority.verify_token(relay->get_token());
    if (auto resumed = prepare_resumption(server.node, authority, identity,
                                          relay->make_resumption(), connection.get_transport())) {
      resumed->attachment->revoke_tokens();
      resumed->attachment = nullptr;
      std::exchange(relay, nullptr)->return_input();
      const auto session = restore_session(server, connection, identity, *resumed);
      relay = process_direct_queries(*session, &*resumed);
    }
  }
}

void run_relayed_session(const ServerContext& server, protocol::Connection& connection,
                         SessionOptions options) {
  Session session(server, connection, std::move(options));
  Attachment attachment = attach_new_session(session);
  process_relayed_queries(session, attachment, nullptr);
}

void resume_relayed_session(const ServerContext& server, protocol::Connection& connection,
                            const SessionIdentity& identity, TimePoint deadline) {
  connection.set_max_message_size(protocol::kMaxMessageSize);
  const std::optional<protocol::Message> message = connection.read_message(deadline);
  if (!message) {
    throw Error(sql_state::kConnectionFailure, "canceling the resumption due to timeout");
  }
  auto resumed =
      prepare_resumption(server.node, server.relay.get_token_authority(), identity,
                         gateway::decode_resumption(message->body), connection.get_transport());
  if (!resumed) {
    return write_empty_message(connection.get_output(), protocol::BackendType::kResumeRetry);
  }
  connection.shrink_buffers();
  const auto session = restore_session(server, connection, identity, *resumed);
  process_relayed_queries(*session, *resumed->attachment, &*resumed);
}

}  // namespace walshift::server
