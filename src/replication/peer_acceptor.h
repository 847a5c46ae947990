#pragma once

#include <functional>

#include "replication/address_verifier.h"
#include "replication/failure_log.h"
#include "runtime/handshake_queue.h"

namespace walshift::replication {

// Accepts connections at the peer address, and authenticates them.
class PeerAcceptor {
 public:
  // Binds `address`. The references must outlive the PeerAcceptor. `serve_channel` runs in the
  // connection's coroutine, and an Error that it throws is logged.
  PeerAcceptor(runtime::EventLoop& loop, std::string_view address, const Options& options,
               Incarnation incarnation, AddressVerifier& address_verifier,
               std::function<void(Channel&)> serve_channel);

  // Runs in a coroutine of the loop, until that stops.
  void accept_connections();

 private:
  void serve_connection(runtime::Socket socket);

  runtime::EventLoop& loop_;
  runtime::Listener socket_listener_;
  const Options& options_;
  const Incarnation incarnation_;
  AddressVerifier& address_verifier_;
  const std::function<void(Channel&)> serve_channel_;
  size_t handshake_count_ = 0;
  runtime::HandshakeQueue handshakes_;
  FailureLog failure_log_;
};

}  // namespace walshift::replication
