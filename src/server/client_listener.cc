#include "server/client_listener.h"

#include <absl/cleanup/cleanup.h>

#include "common/core_count.h"
#include "common/descriptor_budget.h"
#include "server/client.h"
#include "server/session/session.h"

namespace walshift::server {
namespace {

size_t get_max_worker_count(const Settings& settings) {
  const int64_t count = settings.get_number(Setting::kWorkerThreads);
  return count != 0 ? count : get_core_count();
}

}  // namespace

ClientListener::ClientListener(const ServerContext& server)
    : server_(server),
      listener_(std::in_place, accept_loop_,
                runtime::parse_address(server.configuration.listen_address)) {
  // This starts the loop's first thread, which the first client may be unable to do.
  session_loop_.set_max_thread_count(get_max_worker_count(server.settings.get_snapshot()->values));
  accept_loop_.spawn([this] { accept_clients(); });
  accept_loop_.spawn([this] { client_monitor_.run(); });
}

ClientListener::~ClientListener() {
  accept_loop_.stop();
  listener_.reset();  // Clients that reconnect must be refused, so that they try the next node.
  if (connection_count_ > 0) {
    server_.relay.close_sessions_gradually();
  }
  server_.relay.close_links();
}

void ClientListener::accept_clients() {
  while (true) {
    start_client(std::make_shared<runtime::Socket>(listener_->accept(session_loop_)), nullptr);
  }
}

void ClientListener::start_client(std::shared_ptr<runtime::Transport> transport,
                                  std::shared_ptr<LinkState> link) {
  // The margin admits handshakes, cancel requests, and the connections that will be sent 53300.
  constexpr size_t kConnectionMargin = 1000;
  // In a burst of logins, each must have the time to finish.
  constexpr Duration kMinHandshakeDuration = 1s;
  const auto settings = server_.settings.get_snapshot();
  session_loop_.set_max_thread_count(get_max_worker_count(settings->values));
  if (++connection_count_ >
          std::min(settings->values.get_number(Setting::kMaxConnections) + kConnectionMargin,
                   get_max_client_socket_count()) &&
      !handshakes_.interrupt_oldest(transport->get_peer_address().host, kMinHandshakeDuration)) {
    --connection_count_;
    return;
  }
  session_loop_.spawn([this, transport = std::move(transport), link = std::move(link)]() mutable {
    const absl::Cleanup cleanup = [&] { --connection_count_; };
    if (link) {
      static_cast<gateway::LinkStream&>(*transport).bind_to_current_task();
    }
    const std::shared_ptr client = std::move(transport);
    const runtime::PeerMonitor::Entry monitor_entry(client_monitor_, *client);
    serve_client(server_, session_loop_, client, link.get(), handshakes_,
                 std::bind_front(&ClientListener::start_client, this));
  });
}

}  // namespace walshift::server
