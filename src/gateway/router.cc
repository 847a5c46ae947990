#include "gateway/router.h"

#include <absl/cleanup/cleanup.h>

#include "common/log.h"
#include "gateway/link_stream.h"

namespace walshift::gateway {
namespace {

constexpr Duration kConnectionTimeout = 2s;
constexpr Duration kRetryInterval = 100ms;
constexpr Duration kDiscoveryInterval = 1s;

// A standby that still knows a primary after this long follows one that the router does not know.
constexpr Duration kElectionTimeout = 2s;

// A deposed primary stops reporting its term within this time.
constexpr Duration kStepDownTimeout = 3s;

// A link that has missed four statuses may be cut.
constexpr Duration kTunnelDelay = 4 * Link::kStatusInterval;

bool is_silent(const Route& route) {
  return get_monotonic_time() >= route.link->get_input_time() + kTunnelDelay;
}

}  // namespace

void Router::start() {
  if (!is_started_.exchange(true)) {
    loop_.spawn([this] { maintain_links(); });
  }
}

void Router::maintain_links() {
  {
    const LockGuard guard(mutex_);
    start_time_ = get_monotonic_time();
  }
  while (true) {
    const uint64_t change_count = change_count_.get_lsn();
    const std::vector<std::string> configured_addresses = options_.list_addresses();
    {
      const LockGuard guard(mutex_);
      addresses_ = {configured_addresses.begin(), configured_addresses.end()};
      addresses_.insert(learned_addresses_.begin(), learned_addresses_.end());
      addresses_.insert(standby_addresses_.begin(), standby_addresses_.end());
      for (const std::string& address : addresses_) {
        if (connector_addresses_.insert(address).second) {
          loop_.spawn([this, address] { maintain_link(address); });
        }
      }
    }
    if (!change_count_.wait_for(change_count + 1, make_deadline(kDiscoveryInterval))) {
      const LockGuard guard(mutex_);
      if (!primary_) {
        select_primary_unlocked();  // The result of find_login_route depends on the time.
      }
    }
  }
}

void Router::maintain_link(const std::string& address) {
  for (std::string logged_failure;; runtime::sleep_for(kRetryInterval)) {
    try {
      run_link(address);
    } catch (const Error& error) {
      runtime::check_interrupts();
      if (std::exchange(logged_failure, error.what()) != error.what()) {
        log_warning("no link to the node at {}: {}", address, error.what());
      }
    }
    const LockGuard guard(mutex_);
    if (!addresses_.contains(address)) {
      connector_addresses_.erase(address);
      return;
    }
  }
}

// The router may not know which of the unreachable members is the primary. The standby does.
void Router::start_tunnels_unlocked(const std::string& standby_address) {
  if (primary_ ? !is_silent(*primary_)
               : get_monotonic_time() < std::max(start_time_, primary_loss_time_) + kTunnelDelay) {
    return;
  }
  for (const std::string& address : addresses_) {
    const auto entry = routes_.find(address);
    if ((entry == routes_.end() || is_silent(*entry->second)) &&
        tunnels_.emplace(standby_address, address).second) {
      loop_.spawn([this, standby_address, address] { run_tunnel(standby_address, address); });
    }
  }
}

void Router::run_tunnel(const std::string& standby_address, const std::string& target_address) {
  try {
    run_link(standby_address, target_address);
  } catch (const Error&) {
    runtime::check_interrupts();  // maintain_link logs the failure of the direct link.
  }
  runtime::sleep_for(kRetryInterval);
  const LockGuard guard(mutex_);
  tunnels_.erase({standby_address, target_address});
}

void Router::run_link(const std::string& address, const std::string& tunnel_target) {
  const runtime::Address peer = runtime::parse_address(address);
  const auto tls = options_.get_tls();
  const runtime::Address target =
      tunnel_target.empty() ? peer : runtime::parse_address(tunnel_target);
  if (!tls && !(runtime::is_loopback_host(peer.host) && runtime::is_loopback_host(target.host))) {
    throw Error(sql_state::kInvalidAuthorizationSpecification,
                "it is not a loopback address, so a certificate authority is required");
  }
  const TimePoint deadline = make_deadline(kConnectionTimeout);
  protocol::Connection connection(runtime::Socket::connect(loop_, peer, deadline));
  const FormatVersion version =
      request_link(connection, tls ? options_.security : protocol::LinkSecurity::kNone, tls.get(),
                   deadline, tunnel_target);

  const auto route = std::make_shared<Route>();
  route->link = std::make_shared<Link>(target, version);
  route->is_tunnel = !tunnel_target.empty();
  const std::string name = route->is_tunnel ? tunnel_target + " through " + address : address;
  const absl::Cleanup remove_route = [&] {
    const LockGuard guard(mutex_);
    routes_.erase(name);
    select_primary_unlocked();
  };
  uint64_t status_position = 0;
  const auto make_status = [&] {
    std::string status = options_.make_status(status_position);
    return status.empty() && session_count_ > 0 ? std::string(kRetentionRequest) : status;
  };
  route->link->run(connection,
                   {.make_status = make_status, .handle_status = [&](std::string_view status) {
                      handle_status(name, route, decode_status(status));
                    }});
}

void Router::handle_status(const std::string& address, const std::shared_ptr<Route>& route,
                           const NodeStatus& status) {
  route->applied_lsn = status.applied_lsn;
  route->link->set_shared_output_size(status.shared_window_size);
  route->is_memory_exhausted = status.is_memory_exhausted;
  const LockGuard guard(mutex_);
  if (status.system_identifier != system_identifier_) {
    if (system_identifier_ != 0) {
      throw Error(sql_state::kInvalidAuthorizationSpecification,
                  "it has system_identifier {}, but this cluster has {}", status.system_identifier,
                  system_identifier_);
    }
    system_identifier_ = status.system_identifier;
  }
  bool has_changed = routes_.try_emplace(address, route).second;
  has_changed |= route->writable_term.exchange(status.writable_term) != status.writable_term;
  route->has_primary = status.has_primary;
  route->has_sent_addresses |= !status.addresses.empty();
  if (!status.addresses.empty() &&
      (learned_addresses_.empty() || status.writable_term >= std::max<Term>(primary_term_, 1))) {
    has_changed |= std::exchange(learned_addresses_, status.addresses) != status.addresses;
    standby_addresses_.clear();
  } else if (!primary_) {
    for (const std::string& member_address : status.addresses) {
      has_changed |= standby_addresses_.insert(member_address).second;
    }
  }
  // A restore can return the cluster to an earlier term.
  const bool is_earlier_history = !primary_ && status.writable_term != 0 &&
                                  get_monotonic_time() >= primary_loss_time_ + kStepDownTimeout;
  if (status.writable_term > primary_term_ || is_earlier_history) {
    has_changed = true;
    primary_term_ = status.writable_term;
    log_info("relaying sessions to the primary of term {} at {}", primary_term_, address);
  }
  has_changed |= update_bypasses_unlocked(*route);
  if (has_changed) {
    const std::shared_ptr<Route> previous_primary = primary_;
    select_primary_unlocked();
    if (route->is_tunnel && primary_ == route && previous_primary != route) {
      log_warning("the primary is not reachable directly; relaying sessions to {}", address);
    }
  }
  if (!route->is_tunnel && status.has_primary && route->link->get_version() >= kFormatVersion4) {
    start_tunnels_unlocked(address);
  }
  // Until a silent link is bypassed, the tunnel is about to replace it.
  if (route->is_tunnel && route != primary_ && !route->link->has_streams() &&
      (status.writable_term != primary_term_ || !primary_ || !is_silent(*primary_))) {
    throw Error(sql_state::kConnectionFailure, "the tunnel to {} is no longer needed", address);
  }
}

// Call it for each status on `route`. Returns whether a route has changed.
bool Router::update_bypasses_unlocked(Route& route) {
  const TimePoint now = get_monotonic_time();
  if (now >= std::exchange(route.status_time, now) + kTunnelDelay) {
    route.responsive_since = now;
  }
  bool has_changed = std::exchange(route.is_bypassed, false);
  // After a pause of the primary or of this process, one route is the first to deliver again.
  if (primary_term_ != 0 && route.writable_term == primary_term_ &&
      now >= route.responsive_since + Link::kStatusInterval * 3 / 4) {
    for (const auto& [name, other] : routes_) {
      if (other->writable_term == primary_term_ && is_silent(*other)) {
        has_changed |= !std::exchange(other->is_bypassed, true);
      }
    }
  }
  return has_changed;
}

void Router::select_primary_unlocked() {
  // Two addresses can lead to the same node.
  const auto is_primary = [this](const Route& route) REQUIRES(mutex_) {
    return primary_term_ != 0 && route.writable_term == primary_term_ && !route.is_bypassed;
  };
  const std::shared_ptr<Route> previous_primary = std::exchange(primary_, nullptr);
  if (previous_primary) {
    primary_loss_time_ = get_monotonic_time();
  }
  for (const auto& [address, route] : routes_) {
    // A direct link is the best route, and then the tunnel that is in use.
    if (is_primary(*route) &&
        (!primary_ || !route->is_tunnel || (primary_->is_tunnel && route == previous_primary))) {
      primary_ = route;
    }
  }
  for (const auto& [address, route] : routes_) {
    const bool is_redundant = route->is_tunnel && is_primary(*route) && route != primary_;
    if (!route->is_redundant.exchange(is_redundant) && is_redundant) {
      route->link->wake_streams();
    }
    if (!primary_ || is_primary(*route)) {
      route->superseded_time = kNoDeadline;
      route->link->set_idle_timeout(Link::kIdleTimeout);
    } else if (route->superseded_time.load() == kNoDeadline) {
      route->superseded_time = get_monotonic_time();
      // A session with a partial result stays until its link fails.
      route->link->set_idle_timeout(8 * Link::kStatusInterval);
      route->link->wake_streams();
    }
  }
  change_count_.advance_to(change_count_.get_lsn() + 1);
}

std::shared_ptr<Route> Router::find_primary() const {
  const LockGuard guard(mutex_);
  return primary_;
}

std::shared_ptr<Route> Router::find_login_route() const {
  const LockGuard guard(mutex_);
  if (primary_ || routes_.empty()) {
    return primary_;
  }
  if (learned_addresses_.empty()) {
    return routes_.begin()->second;
  }
  if (get_monotonic_time() >= primary_loss_time_ + kElectionTimeout) {
    for (const auto& [address, route] : routes_) {
      if (route->has_primary && !route->has_sent_addresses) {
        return route;
      }
    }
  }
  return nullptr;
}

size_t Router::get_link_count() const {
  const LockGuard guard(mutex_);
  return routes_.size();
}

void Router::send_cancel_request(const protocol::CancelRequest& request) const {
  std::string packet;
  write_request(packet, request);
  std::vector<std::shared_ptr<LinkStream>> streams;
  {
    const LockGuard guard(mutex_);
    for (const auto& [address, route] : routes_) {
      const bool has_sessions = route->link->has_streams();
      std::shared_ptr<LinkStream> stream = route->link->open_stream();
      stream->try_write(packet);
      if (has_sessions) {
        streams.push_back(std::move(stream));
      }
    }
  }
  // A client may send its next statement as soon as the connection of its request has closed.
  runtime::Task::get_current().wait_until(
      [&] { return std::ranges::all_of(streams, &LinkStream::is_closed_by_peer); },
      make_deadline(2 * Link::kIdleTimeout));
}

bool Router::send_rollback_request(const protocol::RollbackRequest& request,
                                   TimePoint deadline) const {
  constexpr Duration kRetryInterval = 20ms;
  std::string packet;
  write_request(packet, request);
  for (; get_monotonic_time() < deadline; runtime::sleep_for(kRetryInterval)) {
    const std::shared_ptr<Route> route = find_primary();
    if (!route) {
      continue;
    }
    if (route->link->get_version() < kFormatVersion4) {
      return false;
    }
    const std::shared_ptr<LinkStream> stream = route->link->open_stream();
    stream->try_write(packet);
    runtime::Task::get_current().wait_until(
        [&] { return stream->is_closed_by_peer() || route->superseded_time.load() != kNoDeadline; },
        deadline);
    std::string reply;
    stream->take_input(reply);
    if (reply.starts_with(static_cast<char>(protocol::BackendType::kCloseComplete))) {
      return true;
    }
  }
  return false;
}

void Router::add_session() {
  if (session_count_++ == 0) {
    request_statuses();
  }
}

void Router::request_statuses() const {
  const LockGuard guard(mutex_);
  for (const auto& [address, route] : routes_) {
    route->link->request_status();
  }
}

}  // namespace walshift::gateway
