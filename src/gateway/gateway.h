#pragma once

#include "gateway/relay.h"
#include "runtime/peer_monitor.h"

namespace walshift::gateway {

struct GatewayOptions {
  runtime::Address listen_address;
  // For the clients. Without a context, `listen_address` must be a loopback address.
  TlsProvider get_tls;
  RouterOptions router;
  size_t thread_count = 1;
};

// Accepts clients and relays their sessions to the primary. The destructor ends all sessions.
class Gateway {
 public:
  // Binds the listen address. Throws 22023 if clients would send their data unencrypted.
  explicit Gateway(GatewayOptions options);
  ~Gateway() { loop_.stop(); }

  const RelayContext& get_context() const { return context_; }

 private:
  [[noreturn]] void accept_clients();
  void serve_client(protocol::Connection& client);

  const GatewayOptions options_;
  runtime::PeerMonitor client_monitor_;
  runtime::EventLoop loop_{"gateway"};
  Router router_{loop_, options_.router};
  RelayContext context_;
  runtime::Listener listener_;
};

}  // namespace walshift::gateway
