#include "gateway/gateway.h"

#include "protocol/backend_messages.h"

namespace walshift::gateway {
namespace {

constexpr Duration kStartupTimeout = 60s;
constexpr Duration kPrimaryTimeout = 30s;

const runtime::Address& check_listen_address(const GatewayOptions& options) {
  if (!options.get_tls() && !runtime::is_loopback_host(options.listen_address.host)) {
    throw Error(sql_state::kInvalidParameterValue,
                "a gateway without a certificate listens only on a loopback address, not on {}",
                format_address(options.listen_address));
  }
  return options.listen_address;
}

}  // namespace

Gateway::Gateway(GatewayOptions options)
    : options_(std::move(options)),
      context_{router_, kPrimaryTimeout},
      listener_(loop_, check_listen_address(options_)) {
  loop_.set_max_thread_count(options_.thread_count);
  router_.start();
  loop_.spawn([this] { accept_clients(); });
  loop_.spawn([this] { client_monitor_.run(); });
}

void Gateway::accept_clients() {
  while (true) {
    loop_.spawn(
        [this, socket = std::make_shared<runtime::Socket>(listener_.accept(loop_))]() mutable {
          protocol::Connection client(std::move(socket));
          const runtime::PeerMonitor::Entry monitor_entry(client_monitor_, client.get_transport());
          try {
            serve_client(client);
          } catch (Error& error) {
            protocol::write_error(client.get_output(), std::move(error).mark_fatal());
          }
          client.end_output();
        });
  }
}

void Gateway::serve_client(protocol::Connection& client) {
  const protocol::FirstRequest request =
      read_first_request(client, options_.get_tls().get(), make_deadline(kStartupTimeout));
  if (const auto* cancel_request = std::get_if<protocol::CancelRequest>(&request)) {
    return context_.cancel_request(*cancel_request);
  }
  const auto* startup_request = std::get_if<protocol::StartupRequest>(&request);
  if (startup_request == nullptr) {
    throw Error(sql_state::kProtocolViolation, "this address belongs to a gateway, not to a node");
  }
  if (!client.is_encrypted() &&
      !runtime::is_loopback_host(client.get_transport().get_peer_address().host)) {
    throw Error(sql_state::kInvalidAuthorizationSpecification, "the gateway requires TLS");
  }
  Relay(context_, client, *startup_request).run();
}

}  // namespace walshift::gateway
