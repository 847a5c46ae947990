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
      listener_(accept_loop_, runtime::parse_address(server.configuration.listen_address)) {
  accept_loop_.spawn([this] { accept_clients(); });
}

ClientListener::~ClientListener() { accept_loop_.stop(); }

void ClientListener::accept_clients() {
  // The margin admits handshakes, cancel requests, and the connections that will be sent 53300.
  constexpr size_t kConnectionMargin = 1000;
  while (true) {
    const auto socket = std::make_shared<runtime::Socket>(listener_.accept(session_loop_));
    const auto settings = server_.settings.get_snapshot();
    session_loop_.set_max_thread_count(get_max_worker_count(settings->values));
    const bool is_admitted =
        ++connection_count_ <=
        std::min(settings->values.get_number(Setting::kMaxConnections) + kConnectionMargin,
                 get_max_client_socket_count());
    session_loop_.spawn([this, socket, is_admitted] {
      const absl::Cleanup cleanup = [&] { --connection_count_; };
      if (is_admitted) {
        serve_client(server_, std::move(*socket));
      }
    });
  }
}

}  // namespace walshift::server
