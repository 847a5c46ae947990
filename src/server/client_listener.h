#pragma once

#include <atomic>
#include <list>

#include "runtime/socket.h"

namespace walshift::server {

struct ServerContext;

// Accepts client connections and spreads them over event loops. The destructor ends all sessions.
class ClientListener {
 public:
  // Binds listen_address. `server` must outlive the listener.
  explicit ClientListener(const ServerContext& server);
  ~ClientListener();

 private:
  struct Worker {
    std::atomic<size_t> connection_count = 0;
    runtime::EventLoop loop{"session"};
  };

  void accept_clients();
  Worker& select_worker();

  const ServerContext& server_;
  std::atomic<size_t> connection_count_ = 0;
  std::list<Worker> workers_;  // Only the accepting coroutine changes it.
  runtime::EventLoop accept_loop_{"accept"};
  runtime::Listener listener_;
};

}  // namespace walshift::server
