#pragma once

#include <atomic>

#include "runtime/handshake_queue.h"
#include "runtime/peer_monitor.h"
#include "runtime/socket.h"

namespace walshift::server {

struct LinkState;
struct ServerContext;

// Accepts client connections and runs a coroutine for each. The destructor ends all sessions.
class ClientListener {
 public:
  // Binds listen_address. `server` must outlive the listener.
  explicit ClientListener(const ServerContext& server);
  ~ClientListener();

 private:
  void accept_clients();
  void start_client(std::shared_ptr<runtime::Transport> transport, std::shared_ptr<LinkState> link);

  const ServerContext& server_;
  std::atomic<size_t> connection_count_ = 0;
  runtime::HandshakeQueue handshakes_;
  runtime::PeerMonitor client_monitor_;
  runtime::EventLoop session_loop_{"session"};
  runtime::EventLoop accept_loop_{"accept"};
  std::optional<runtime::Listener> listener_;
};

}  // namespace walshift::server
