#include "server/client_listener.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <thread>

#include "server/client.h"
#include "server/session.h"

namespace walshift::server {
namespace {

size_t get_max_worker_count(const Settings& settings) {
  const int64_t count = settings.get_number(Setting::kWorkerThreads);
  return count != 0 ? count : std::max(1U, std::thread::hardware_concurrency());
}

}  // namespace

ClientListener::ClientListener(const ServerContext& server)
    : server_(server),
      listener_(accept_loop_, runtime::parse_address(server.configuration.listen_address)) {
  accept_loop_.spawn([this] { accept_clients(); });
}

ClientListener::~ClientListener() {
  accept_loop_.stop();
  // The loops stop one after another, so first keep all sessions from starting more work.
  server_.sessions.visit_sessions(terminate_session);
}

// Starts threads on demand, so that a node with few clients has few threads.
ClientListener::Worker& ClientListener::select_worker() {
  const size_t max_worker_count = get_max_worker_count(server_.settings.get_snapshot()->values);
  const auto end =
      std::ranges::next(workers_.begin(), static_cast<ptrdiff_t>(max_worker_count), workers_.end());
  const auto least_loaded =
      std::ranges::min_element(workers_.begin(), end, {},
                               [](const Worker& worker) { return worker.connection_count.load(); });
  if (workers_.empty() ||
      (least_loaded->connection_count > 0 && workers_.size() < max_worker_count)) {
    return workers_.emplace_back();
  }
  return *least_loaded;
}

void ClientListener::accept_clients() {
  // The margin admits handshakes, cancel requests, and the connections that will be sent 53300.
  constexpr size_t kConnectionMargin = 1000;
  while (true) {
    Worker& worker = select_worker();
    const auto socket = std::make_shared<runtime::Socket>(listener_.accept(worker.loop));
    ++worker.connection_count;
    const size_t max_connection_count =
        server_.settings.get_snapshot()->values.get_number(Setting::kMaxConnections) +
        kConnectionMargin;
    const bool is_admitted = ++connection_count_ <= max_connection_count;
    worker.loop.spawn([this, &worker, socket, is_admitted] {
      const absl::Cleanup cleanup = [&] {
        --worker.connection_count;
        --connection_count_;
      };
      if (is_admitted) {
        serve_client(server_, std::move(*socket));
      }
    });
  }
}

}  // namespace walshift::server
