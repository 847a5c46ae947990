#include "server/client.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "common/crypto.h"
#include "common/log.h"
#include "node/node.h"
#include "protocol/handshake.h"
#include "server/relay/creation_rollback.h"
#include "server/relay/tunnel.h"
#include "server/session_runner.h"
#include "sql/access/privileges.h"

namespace walshift::server {
namespace {

// Tools that do not know the name of the database connect to this one, so it is an alias.
constexpr std::string_view kMaintenanceDatabaseName = "postgres";

// Splits at white space. A backslash makes the next character literal.
std::vector<std::string> split_arguments(std::string_view text) {
  std::vector<std::string> arguments(1);
  for (size_t index = 0; index < text.size(); ++index) {
    if (absl::ascii_isspace(text[index])) {
      arguments.emplace_back();
    } else if (text[index] != '\\' || ++index < text.size()) {
      arguments.back() += text[index];
    }
  }
  std::erase(arguments, "");
  return arguments;
}

// As in PostgreSQL, a value that has become invalid does not prevent the login.
Settings apply_role_settings(Settings settings, const catalog::Catalog& catalog, Oid role_oid) {
  const catalog::Role* role = sql::find_role(catalog, role_oid);
  if (role == nullptr) {
    return settings;
  }
  for (const auto& [name, value, is_for_database] : role->settings) {
    try {
      if (name == "role" && value != "none" &&
          !sql::Authorizer(catalog, role_oid).can_set_role(sql::require_role(catalog, value).oid)) {
        throw Error(sql_state::kInsufficientPrivilege, "permission denied to set role");
      }
      settings.set_user_default(name, value, is_for_database ? "database user" : "user");
    } catch (const Error& error) {
      log_warning("ignored the setting {} of role {}: {}", name, role->name, error.what());
    }
  }
  return settings;
}

// Applies the startup parameter "options": any number of "-c name=value" and "--name=value".
void apply_startup_options(Settings& settings, std::string_view text) {
  const std::vector<std::string> arguments = split_arguments(text);
  for (size_t index = 0; index < arguments.size(); ++index) {
    std::string argument = arguments[index];
    if (argument == "-c" && ++index < arguments.size()) {
      argument += arguments[index];
    }
    const size_t separator = argument.find('=');
    if (!(argument.starts_with("-c") || argument.starts_with("--")) ||
        separator == std::string::npos) {
      throw Error(sql_state::kSyntaxError,
                  "invalid connection option \"{}\": expected -c name=value", argument);
    }
    std::string name = argument.substr(2, separator - 2);
    std::ranges::replace(name, '-', '_');
    settings.set_user_default(name, argument.substr(separator + 1));
  }
}

bool parse_replication_mode(std::string_view text) {
  if (text == "database") {
    return true;
  }
  const std::optional<bool> is_physical = types::parse_bool(text);
  if (!is_physical) {
    throw Error(sql_state::kInvalidParameterValue,
                R"(invalid value for parameter "replication": "{}")", text);
  }
  if (*is_physical) {
    throw Error(sql_state::kFeatureNotSupported,
                "physical replication connections are not supported")
        .with_hint("Connect with replication=database.");
  }
  return false;
}

SessionOptions parse_session_options(const protocol::StartupRequest& request, Settings defaults) {
  SessionOptions options{.settings = std::move(defaults)};
  if (const auto entry = request.parameters.find("options"); entry != request.parameters.end()) {
    apply_startup_options(options.settings, entry->second);
  }
  for (const auto& [name, value] : request.parameters) {
    if (name == "user") {
      options.user_name = value;
    } else if (name == "database") {
      options.database_name = value;
    } else if (name == "replication") {
      options.is_replication = parse_replication_mode(value);
    } else if (name != "options") {
      options.settings.set_user_default(name, value);
    }
  }
  if (options.database_name.empty()) {
    options.database_name = options.user_name;
  }
  const std::string& database_name = options.settings.get_text(Setting::kDatabaseName);
  if (options.database_name != database_name && options.database_name != kMaintenanceDatabaseName) {
    throw Error(sql_state::kInvalidCatalogName, "database \"{}\" does not exist",
                options.database_name);
  }
  options.database_name = database_name;
  return options;
}

std::vector<ScramVerifier> list_verifiers(const SettingSnapshot& settings,
                                          const catalog::Role* role) {
  if (role == nullptr) {
    return {};
  }
  if (role->oid == sql::kInitialRoleOid) {
    return settings.superuser_verifiers;
  }
  const std::optional<ScramVerifier> verifier = parse_scram_verifier(role->password_verifier);
  return verifier ? std::vector{*verifier} : std::vector<ScramVerifier>();
}

// A salt that is stable for each name hides whether the user exists.
ScramVerifier make_mock_verifier(std::string_view user_name) {
  static const std::string key = generate_random_bytes(kScramKeySize);
  return {compute_hmac_sha256(key, user_name).substr(0, kScramSaltSize), kScramIterationCount,
          generate_random_bytes(kScramKeySize), generate_random_bytes(kScramKeySize)};
}

// Returns the user's OID and the digest of the password.
std::pair<Oid, std::string> authenticate_user(const ServerContext& server,
                                              protocol::Connection& connection,
                                              const protocol::StartupRequest& request,
                                              TimePoint deadline) {
  const auto user = request.parameters.find("user");
  if (user == request.parameters.end()) {
    throw Error(sql_state::kInvalidAuthorizationSpecification,
                "no user name specified in startup packet");
  }
  const catalog::CatalogPtr catalog = server.node.get_database().wait_for_committed_catalog();
  const catalog::Role* role = sql::find_role(*catalog, user->second);
  const std::shared_ptr<const SettingSnapshot> settings = server.settings.get_snapshot();
  std::vector<ScramVerifier> verifiers = list_verifiers(*settings, role);
  const bool has_password = !verifiers.empty();
  if (!has_password) {
    verifiers.push_back(make_mock_verifier(user->second));
  }
  const ScramVerifier* verifier = authenticate_client(connection, verifiers.front(), has_password,
                                                      deadline, std::span(verifiers).subspan(1));
  if (verifier == nullptr || role == nullptr) {
    Error error(sql_state::kInvalidPassword, "password authentication failed for user \"{}\"",
                user->second);
    log_warning("{}: {}", format_address(connection.get_transport().get_peer_address()),
                error.what());
    throw error;
  }
  return {role->oid,
          compute_password_digest(server, *settings, *role, verifier - verifiers.data())};
}

// Returns whether this node has the session.
bool handle_cancel_request(const ServerContext& server, const protocol::CancelRequest& request) {
  bool is_found = false;
  server.sessions.visit_sessions([&](const SessionStatus& status) {
    if (status.cancel_process_id == request.process_id &&
        are_secrets_equal(status.cancel_key, request.cancel_key)) {
      cancel_statement(status);
      is_found = true;
    }
  });
  return is_found;
}

void serve_connection(const ServerContext& server, runtime::EventLoop& loop,
                      protocol::Connection& connection, LinkState* link,
                      runtime::HandshakeQueue& handshakes,
                      const RelayService::StreamAcceptor& accept_stream) {
  const std::shared_ptr<const SettingSnapshot> settings = server.settings.get_snapshot();
  const TimePoint deadline =
      make_deadline(settings->values.get_duration(Setting::kAuthenticationTimeout));
  const runtime::TlsContext* tls = settings->tls && link == nullptr ? &*settings->tls : nullptr;
  runtime::HandshakeQueue::Entry handshake(handshakes,
                                           connection.get_transport().get_peer_address().host);
  // TLS and logins are background work. Links and resumed sessions carry transactions.
  runtime::Task& task = runtime::Task::get_current();
  if (link == nullptr) {
    task.set_workload_class(runtime::WorkloadClass::kBackground);
  }
  const protocol::FirstRequest first_request = read_first_request(connection, tls, deadline);
  task.set_workload_class(std::holds_alternative<protocol::StartupRequest>(first_request)
                              ? runtime::WorkloadClass::kBackground
                              : runtime::WorkloadClass::kTransaction);
  if (const auto* request = std::get_if<protocol::CancelRequest>(&first_request)) {
    if (!handle_cancel_request(server, *request) && link == nullptr) {
      server.relay.forward_cancel_request(*request);
    }
    return;
  }
  if (const auto* notice = std::get_if<protocol::CrashNotice>(&first_request)) {
    return server.relay.get_crash_notifier().receive_notice(notice->body);
  }
  if (const auto* request = std::get_if<protocol::LinkRequest>(&first_request); request && !link) {
    server.relay.serve_link(connection, *request, tls, deadline, handshake, accept_stream);
  }
  if (const auto* request = std::get_if<protocol::TunnelRequest>(&first_request);
      request && !link) {
    return serve_tunnel(server.node, loop, connection, *request, handshake);
  }
  if (const auto* request = std::get_if<protocol::RollbackRequest>(&first_request);
      request && link) {
    handle_rollback_request(server, *request);
    write_empty_message(connection.get_output(), protocol::BackendType::kCloseComplete);
    return connection.flush();
  }
  if (const auto* request = std::get_if<protocol::ResumeRequest>(&first_request); request && link) {
    const SessionIdentity identity =
        server.relay.get_token_authority().verify_token(request->token);
    handshake.end_handshake();
    link->has_authenticated_session = true;
    return resume_relayed_session(server, connection, identity, link->is_encrypted, deadline);
  }
  const auto* request = std::get_if<protocol::StartupRequest>(&first_request);
  if (request == nullptr) {
    throw Error(sql_state::kProtocolViolation, "expected a startup packet");
  }

  check_encryption(server, link != nullptr ? link->is_encrypted : connection.is_encrypted(),
                   link != nullptr);
  if (server.node.get_role() == node::Role::kRecovering) {
    throw Error(sql_state::kCannotConnectNow, "the database system is starting up")
        .with_detail("The node has not caught up with a primary yet.");
  }
  auto [user_oid, password_digest] = authenticate_user(server, connection, *request, deadline);
  handshake.end_handshake();
  SessionOptions options = parse_session_options(
      *request,
      apply_role_settings(settings->values, *server.node.get_database().get_catalog(), user_oid));
  options.user_oid = user_oid;
  options.password_digest = std::move(password_digest);
  options.cancel_key = generate_random_bytes(request->cancel_key_size);
  authorize_connection(*server.node.get_database().get_catalog(), options);
  if (options.is_replication) {
    // libpq tries the next host only if the refusal precedes AuthenticationOk.
    std::string authentication_result = std::exchange(connection.get_output(), {});
    options.may_lack_commits = !server.node.get_slot_service().admit_consumer();
    connection.get_output() = std::move(authentication_result);
  }
  if (link == nullptr) {
    return run_direct_session(server, connection, std::move(options));
  }
  link->has_authenticated_session = true;
  run_relayed_session(server, connection, std::move(options));
}

}  // namespace

void serve_client(const ServerContext& server, runtime::EventLoop& loop,
                  std::shared_ptr<runtime::Transport> transport, LinkState* link,
                  runtime::HandshakeQueue& handshakes,
                  const RelayService::StreamAcceptor& accept_stream) {
  protocol::Connection connection(std::move(transport));
  try {
    serve_connection(server, loop, connection, link, handshakes, accept_stream);
  } catch (Error& error) {
    protocol::write_error(connection.get_output(), std::move(error).mark_fatal());
  }
  // Never waits for the client. If the connection is lost, its fatal error ends the coroutine.
  connection.end_output();
}

}  // namespace walshift::server
