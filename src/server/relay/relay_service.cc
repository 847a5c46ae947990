#include "server/relay/relay_service.h"

#include <absl/cleanup/cleanup.h>

#include "node/node.h"
#include "runtime/certificate.h"

namespace walshift::server {
namespace {

// Short, because the clients of a partitioned node must look for the primary themselves.
constexpr Duration kPrimaryTimeout = 5s;

constexpr Duration kAddressInterval = 1s;

}  // namespace

std::string get_client_address(const Configuration& configuration) {
  runtime::Address address = runtime::parse_address(configuration.listen_address);
  if (address.host == "0.0.0.0" || address.host == "::") {
    address.host =
        runtime::parse_address(get_member(configuration, configuration.node_name).peer_address)
            .host;
  }
  return format_address(address);
}

RelayService::RelayService(const Configuration& configuration, node::Node& node,
                           const SessionRegistry& sessions, runtime::EventLoop& loop)
    : client_address_(get_client_address(configuration)),
      node_(node),
      member_tls_(runtime::load_certificate_directory(configuration.certificate_directory)),
      token_authority_(read_secret_file(configuration.peer_secret_file),
                       configuration.system_identifier),
      demotion_policy_(node, sessions, loop),
      router_(loop, {[this] { return list_member_addresses(); }, member_tls_,
                     protocol::LinkSecurity::kMemberCertificate}),
      relay_context_{router_, kPrimaryTimeout, [this] { return node_.get_writable_term() != 0; }} {}

bool RelayService::prepare_switchover() {
  start_relaying();
  return demotion_policy_.prepare_switchover();
}

void RelayService::handle_writable_term_change() {
  demotion_policy_.handle_writable_term_change();
  const std::lock_guard guard(mutex_);
  std::ranges::for_each(links_, &gateway::Link::request_status);
}

gateway::RelayContext& RelayService::start_relaying() {
  if (node_.get_wal().get_cluster_version() >= kFormatVersion2) {
    router_.start();
  }
  return relay_context_;
}

std::vector<std::string> RelayService::list_member_addresses() const {
  std::vector<std::string> addresses{client_address_};
  for (replication::PeerStatus& peer : node_.get_replicator().get_status().peers) {
    if (!peer.client_address.empty()) {
      addresses.push_back(std::move(peer.client_address));
    }
  }
  return addresses;
}

void RelayService::serve_link(protocol::Connection& connection,
                              const protocol::LinkRequest& request,
                              const runtime::TlsContext* client_tls, TimePoint deadline,
                              const StreamAcceptor& accept_stream) {
  if (node_.get_wal().get_cluster_version() < kFormatVersion2) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "relaying needs cluster version 2, which this node has not reached");
  }
  const bool is_member = request.security == protocol::LinkSecurity::kMemberCertificate;
  // A link between hosts is encrypted even if the setting ssl is off, because it carries tokens.
  accept_link(connection, request,
              is_member || client_tls == nullptr ? member_tls_.get() : client_tls, deadline);

  const auto state = std::make_shared<LinkState>(connection.is_encrypted());
  const auto link = std::make_shared<gateway::Link>(connection.get_transport().get_peer_address());
  {
    const std::lock_guard guard(mutex_);
    links_.insert(link.get());
  }
  const absl::Cleanup remove_link = [&] {
    const std::lock_guard guard(mutex_);
    links_.erase(link.get());
  };
  TimePoint address_time;
  const auto make_status = [&] {
    gateway::NodeStatus status{node_.get_system_identifier(), node_.get_writable_term(),
                               node_.get_database().get_applied_watermark().get_lsn()};
    if (state->has_authenticated_session && get_monotonic_time() >= address_time) {
      address_time = make_deadline(kAddressInterval);
      status.addresses = list_member_addresses();
    }
    return encode_status(status);
  };
  link->run(connection, {[&](std::shared_ptr<gateway::LinkStream> stream) {
                           accept_stream(std::move(stream), state);
                         },
                         make_status});
}

void RelayService::close_sessions_gradually() {
  constexpr Duration kClosureInterval = 5ms;
  constexpr Duration kIdleTimeout = 100ms;
  const TimePoint deadline = make_deadline(10s);
  for (TimePoint idle_deadline = deadline; node_.get_role() == node::Role::kStandby &&
                                           get_monotonic_time() < std::min(deadline, idle_deadline);
       runtime::sleep_for(kClosureInterval)) {
    if (!relay_context_.should_close_session.exchange(true)) {
      runtime::pause_at_injection_point("closure_requested");
      idle_deadline = make_deadline(kIdleTimeout);
    }
  }
}

void RelayService::close_links() {
  const std::lock_guard guard(mutex_);
  std::ranges::for_each(links_, &gateway::Link::close);
}

}  // namespace walshift::server
