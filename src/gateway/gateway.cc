#include "gateway/gateway.h"

#include <absl/cleanup/cleanup.h>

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
    : options_(std::move(options)), context_{router_, kPrimaryTimeout} {
  std::vector listeners{
      std::make_shared<runtime::Listener>(loop_, check_listen_address(options_), options_.sharing)};
  if (!options_.socket_directory.empty()) {
    listeners.push_back(std::make_shared<runtime::Listener>(
        loop_, fmt::format("{}/.s.PGSQL.{}", options_.socket_directory, listeners[0]->get_port()),
        options_.sharing));
  }
  client_count_ = listeners.size();
  loop_.set_max_thread_count(options_.thread_count);
  router_.start();
  for (std::shared_ptr<runtime::Listener>& listener : listeners) {
    acceptors_.push_back(loop_.spawn(
        [this, listener = std::move(listener)]() mutable { accept_clients(std::move(listener)); }));
  }
  loop_.spawn([this] { client_monitor_.run(); });
}

void Gateway::begin_drain() {
  context_.begin_drain();
  for (const std::shared_ptr<runtime::Task>& acceptor : acceptors_) {
    acceptor->interrupt(Error(sql_state::kAdminShutdown, "the gateway is draining").mark_fatal());
  }
}

void Gateway::accept_clients(std::shared_ptr<runtime::Listener> listener) {
  try {
    while (true) {
      start_client(listener->accept(loop_));
    }
  } catch (const Error&) {
    if (!context_.is_draining) {
      throw;
    }
    // The interrupt of this task is permanent, so another one empties the queue.
    loop_.spawn([this, listener = std::move(listener)]() mutable {
      while (listener->has_queued_connection()) {
        start_client(listener->accept(loop_));
      }
      listener = nullptr;
      --client_count_;
    });
  }
}

void Gateway::start_client(runtime::Socket socket) {
  ++client_count_;
  loop_.spawn([this, transport = std::make_shared<runtime::Socket>(std::move(socket))]() mutable {
    const absl::Cleanup remove_client = [this] { --client_count_; };
    protocol::Connection client(std::move(transport));
    const runtime::PeerMonitor::Entry monitor_entry(client_monitor_, client.get_transport());
    try {
      serve_client(client);
    } catch (Error& error) {
      protocol::write_error(client.get_output(), std::move(error).mark_fatal());
    }
    client.end_output();
  });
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
  const auto replication = startup_request->parameters.find("replication");
  const size_t stream_count =
      replication != startup_request->parameters.end() && replication->second == "database" ? 1 : 0;
  client_count_ -= stream_count;
  const absl::Cleanup restore_count = [&] { client_count_ += stream_count; };
  Relay(context_, client, *startup_request).run();
}

}  // namespace walshift::gateway
