#include "server/relay/tunnel.h"

#include <absl/cleanup/cleanup.h>

#include "gateway/link.h"
#include "node/node.h"

namespace walshift::server {
namespace {

constexpr Duration kConnectionTimeout = 2s;

runtime::Address check_target(node::Node& node, const runtime::Address& relay_address,
                              const std::string& target_address) {
  const replication::Status status = node.get_replicator().get_status();
  const auto primary =
      std::ranges::find(status.peers, status.leadership.primary_id, &replication::PeerStatus::id);
  if (primary == status.peers.end() || !primary->is_reachable ||
      primary->client_address != target_address) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "the target of the tunnel is not a primary that this node reaches");
  }
  runtime::Address target = runtime::parse_address(target_address);
  if (runtime::is_loopback_host(target.host) && !runtime::is_loopback_host(relay_address.host)) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "a tunnel from another host cannot lead to a loopback address");
  }
  return target;
}

// Ends both directions when this one ends.
void copy_bytes(runtime::Transport& source, runtime::Transport& target) {
  const absl::Cleanup shut_down = [&] {
    source.shut_down();
    target.shut_down();
  };
  std::string buffer(size_t{64} << 10, '\0');
  while (const size_t size = source.read_some(buffer, make_deadline(gateway::Link::kIdleTimeout))) {
    target.write_all({buffer.data(), size}, make_deadline(gateway::Link::kIdleTimeout));
    runtime::yield_if_due(runtime::Interrupts::kFatalOnly);
  }
}

}  // namespace

void serve_tunnel(node::Node& node, runtime::EventLoop& loop, protocol::Connection& relay,
                  const protocol::TunnelRequest& request,
                  runtime::HandshakeQueue::Entry& handshake) {
  const std::shared_ptr<runtime::Transport> source = relay.share_transport();
  const runtime::Address address =
      check_target(node, source->get_peer_address(), request.target_address);
  const TimePoint deadline = make_deadline(kConnectionTimeout);
  const auto primary =
      std::make_shared<runtime::Socket>(runtime::Socket::connect(loop, address, deadline));
  protocol::LinkRequest link_request = request.link;
  link_request.origin_host = source->get_peer_address().host;
  std::string packet;
  write_request(packet, link_request);
  primary->write_all(packet, deadline);
  handshake.end_handshake();  // The primary now limits the links without a login.
  loop.spawn([source, primary] { copy_bytes(*primary, *source); });
  copy_bytes(*source, *primary);
}

}  // namespace walshift::server
