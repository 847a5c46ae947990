#pragma once

#include "gateway/relay.h"
#include "runtime/peer_monitor.h"

namespace walshift::gateway {

struct GatewayOptions {
  runtime::Address listen_address;
  std::string socket_directory;  // If not empty, gets a Unix-domain socket with PostgreSQL's name.
  // For the clients. Without a context, `listen_address` must be a loopback address.
  TlsProvider get_tls;
  RouterOptions router;
  size_t thread_count = 1;
  runtime::Listener::Sharing sharing = runtime::Listener::Sharing::kAllow;
};

// Accepts clients and relays their sessions to the primary. The destructor ends all sessions.
class Gateway {
 public:
  // Binds the addresses. Throws 22023 if clients would send their data unencrypted.
  explicit Gateway(GatewayOptions options);
  ~Gateway() { loop_.stop(); }

  const RelayContext& get_context() const { return context_; }

  // Stops listening, and ends each session once it is between transactions. Does not wait.
  void begin_drain();

  // Returns whether only replication connections remain, which resume from their slots.
  bool is_drained() const { return client_count_ == 0; }

 private:
  void accept_clients(std::shared_ptr<runtime::Listener> listener);
  void start_client(runtime::Socket socket);
  void serve_client(protocol::Connection& client);

  const GatewayOptions options_;
  runtime::PeerMonitor client_monitor_;
  runtime::EventLoop loop_{"gateway"};
  Router router_{loop_, options_.router};
  RelayContext context_;
  std::vector<std::shared_ptr<runtime::Task>> acceptors_;
  std::atomic<size_t> client_count_ = 0;  // Counts the listeners too.
};

}  // namespace walshift::gateway
