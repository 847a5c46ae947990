#include "replication/peer_acceptor.h"

namespace walshift::replication {
namespace {

constexpr size_t kMaxHandshakeCount = 64;

}  // namespace

PeerAcceptor::PeerAcceptor(runtime::EventLoop& loop, std::string_view address,
                           const Options& options, Incarnation incarnation,
                           AddressVerifier& address_verifier,
                           std::function<void(Channel&)> serve_channel)
    : loop_(loop),
      socket_listener_(loop, runtime::parse_address(address)),
      options_(options),
      incarnation_(incarnation),
      address_verifier_(address_verifier),
      serve_channel_(std::move(serve_channel)) {}

void PeerAcceptor::accept_connections() {
  while (true) {
    try {
      auto socket = std::make_shared<runtime::Socket>(socket_listener_.accept(loop_));
      if (handshake_count_ < kMaxHandshakeCount ||
          handshakes_.interrupt_oldest(socket->get_peer_address().host)) {
        ++handshake_count_;
        loop_.spawn([this, socket] { serve_connection(std::move(*socket)); });
      }
      runtime::Task::get_current().yield();
    } catch (const Error& error) {
      failure_log_.report_failure("accepting a peer connection", error);
      runtime::sleep_for(options_.heartbeat_interval);
    }
  }
}

void PeerAcceptor::serve_connection(runtime::Socket socket) {
  const std::string host = socket.get_peer_address().host;
  std::optional<Channel> channel;
  try {
    runtime::HandshakeQueue::Entry handshake(handshakes_, host);
    channel = Channel::accept(std::move(socket), options_, incarnation_);
    handshake.end_handshake();
    --handshake_count_;
    if (channel->get_purpose() != ChannelPurpose::kIdentity) {
      address_verifier_.verify_process(channel->get_peer_id(), channel->get_peer_incarnation());
    }
    serve_channel_(*channel);
  } catch (const Error& error) {
    handshake_count_ -= channel ? 0 : 1;
    failure_log_.report_failure(fmt::format("peer connection from {}", host), error);
  }
}

}  // namespace walshift::replication
