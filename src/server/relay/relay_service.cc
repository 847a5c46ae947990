#include "server/relay/relay_service.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "common/log.h"
#include "common/memory_budget.h"
#include "common/resident_memory.h"
#include "node/node.h"
#include "server/session/session.h"

namespace walshift::server {
namespace {

// Short, because the clients of a partitioned node must look for the primary themselves.
constexpr Duration kPrimaryTimeout = 5s;

constexpr Duration kAddressInterval = 1s;
constexpr Duration kMissingAddressInterval = 20ms;

// Keeps the WAL from which a next primary would search for the commits of a relay's sessions.
class RecentWalHold {
 public:
  explicit RecentWalHold(node::Node& node) : node_(node) {}

  void advance_hold() {
    // It covers the interval of a relay's probes, and an election.
    constexpr Duration kRetentionDuration = 5s;
    const TimePoint now = get_monotonic_time();
    if (!samples_.empty() && now < samples_.back().first + gateway::Link::kStatusInterval / 2) {
      return;
    }
    samples_.emplace_back(now, node_.get_database().get_applied_watermark().get_lsn());
    while (samples_.size() > 1 && samples_[1].first + kRetentionDuration < now) {
      samples_.pop_front();
    }
    if (hold_) {
      hold_->advance_to(samples_.front().second);
    } else {
      hold_ = node_.get_wal().get_retention().acquire_hold("relay", samples_.back().second);
    }
  }

 private:
  node::Node& node_;
  std::deque<std::pair<TimePoint, Lsn>> samples_;
  std::unique_ptr<wal::RetentionHold> hold_;
};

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

RelayService::RelayService(const SettingService& settings, node::Node& node,
                           const SessionRegistry& sessions, runtime::EventLoop& loop)
    : client_address_(get_client_address(settings.get_configuration())),
      node_(node),
      sessions_(sessions),
      loop_(loop),
      member_tls_(settings.get_member_tls()),
      token_authority_(settings.get_peer_secret(), settings.get_configuration().system_identifier,
                       {[this] { return node_.get_wal().get_cluster_version(); },
                        [this] { start_relaying().router.request_statuses(); }}),
      crash_notifier_(token_authority_, sessions),
      commit_index_(node.get_wal()),
      demotion_policy_(node, sessions, loop),
      router_(loop, {[this] { return list_member_addresses(); }, [this] { return member_tls_; },
                     protocol::LinkSecurity::kMemberCertificate,
                     [this](uint64_t& position) {
                       return token_authority_.export_revocations(position);
                     }}),
      relay_context_{router_,
                     kPrimaryTimeout,
                     [this] { return node_.get_writable_term() != 0; },
                     std::bind_front(&RelayService::store_bytes, this),
                     [this](std::string_view slot_name) {
                       if (find_slot_scope(node_, slot_name) == slot::Scope::kLocal) {
                         throw make_foreign_slot_error();
                       }
                     },
                     std::bind_front(&RelayService::check_fitness, this)},
      revocation_file_(settings.get_configuration().data_directory, token_authority_, loop) {
  loop.spawn([this] { maintain_crash_notice(); });
  loop.spawn([this] { monitor_memory(); });
  loop.spawn([this] { takeover_monitor_.maintain_reserve(); });
}

// A process that the kernel kills sends no crash notice, so the relays have to know beforehand.
void RelayService::monitor_memory() {
  constexpr Duration kInterval = 50ms;
  // With these, the threshold is above the documented bound on a node's memory.
  constexpr size_t kSessionSize = size_t{128} << 10;
  constexpr size_t kMarginSize = size_t{256} << 20;
  const size_t machine_size = get_machine_memory_size();
  while (true) {
    const uint64_t change_count = term_change_count_.get_lsn();
    const bool is_primary = node_.get_writable_term() != 0;
    const size_t expected_size =
        get_memory_budget() / 2 * 3 + sessions_.get_session_count() * kSessionSize;
    const bool is_exhausted =
        is_primary &&
        read_anonymous_memory_size() > std::min(expected_size + kMarginSize, machine_size / 5 * 4);
    if (is_memory_exhausted_.exchange(is_exhausted) != is_exhausted) {
      const LockGuard guard(mutex_);
      std::ranges::for_each(links_, &gateway::Link::request_status);
    }
    term_change_count_.wait_for(change_count + 1,
                                is_primary ? make_deadline(kInterval) : kNoDeadline);
  }
}

// The fault that made this node resign would also stall the sessions that it relayed.
void RelayService::check_fitness() const {
  if (node_.get_replicator().get_status().has_resigned) {
    throw Error(sql_state::kAdminShutdown,
                "terminating connection because this node has resigned as the primary")
        .with_hint("Connect to the new primary.");
  }
}

gateway::StoredBytes RelayService::store_bytes(std::string_view bytes) {
  // A wait for the disk can consume the wakeup of a relay's stream.
  static constexpr auto restore_wakeup = [] { runtime::Task::get_current().unpark(); };
  const absl::Cleanup cleanup = restore_wakeup;
  try {
    return [entry = retained_bytes_.add_text(bytes, node_.get_database().get_spill_directory())] {
      const absl::Cleanup read_cleanup = restore_wakeup;
      return sql::TextStore::read_text(*entry);
    };
  } catch (const Error& error) {
    if (error.is_fatal()) {
      throw;
    }
    return nullptr;  // The node may have stepped down because of its disk.
  }
}

void RelayService::maintain_crash_notice() {
  TimePoint deadline = kNoDeadline;
  for (uint64_t change_count = 0;;) {
    term_change_count_.wait_for(change_count + 1, deadline);
    change_count = term_change_count_.get_lsn();
    std::vector<std::string> addresses = list_member_addresses();
    std::erase(addresses, client_address_);
    const Term term = node_.get_writable_term();
    crash_notifier_.prepare_notice(term, addresses);
    // A member that connects just after the election can already be the next primary.
    const bool lacks_address =
        term != 0 && addresses.size() < node_.get_replicator().get_status().peers.size();
    deadline = make_deadline(lacks_address ? kMissingAddressInterval : kAddressInterval);
  }
}

bool RelayService::prepare_switchover() {
  start_relaying();
  return demotion_policy_.prepare_switchover();
}

void RelayService::handle_writable_term_change() {
  demotion_policy_.handle_writable_term_change();
  const LockGuard guard(mutex_);
  term_change_count_.advance_to(term_change_count_.get_lsn() + 1);
  std::ranges::for_each(links_, &gateway::Link::request_status);
  if (const Term term = node_.get_writable_term(); term != 0) {
    loop_.spawn([this, term] {
      log_info("accepting writes in term {}", term);
      takeover_monitor_.log_resumptions();
    });
  }
}

gateway::RelayContext& RelayService::start_relaying() {
  router_.start();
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
                              runtime::HandshakeQueue::Entry& handshake,
                              const StreamAcceptor& accept_stream) {
  const bool is_member = request.security == protocol::LinkSecurity::kMemberCertificate;
  // A link between hosts is encrypted even if the setting ssl is off, because it carries tokens.
  accept_link(connection, request,
              is_member || client_tls == nullptr ? member_tls_.get() : client_tls, deadline);

  const auto state = std::make_shared<LinkState>(connection.is_encrypted());
  const auto link = std::make_shared<gateway::Link>(connection.get_transport().get_peer_address(),
                                                    request.version);
  {
    const LockGuard guard(mutex_);
    links_.insert(link.get());
  }
  const absl::Cleanup remove_link = [&] {
    const LockGuard guard(mutex_);
    links_.erase(link.get());
    if (tunnel_origins_.erase(link.get()) > 0) {
      publish_tunnels_unlocked();
    }
  };
  TimePoint address_time;
  TimePoint leadership_time;
  bool has_primary = false;
  const auto make_status = [&] {
    gateway::NodeStatus status{node_.get_system_identifier(), node_.get_writable_term(),
                               node_.get_database().get_applied_watermark().get_lsn()};
    if (state->has_authenticated_session && get_monotonic_time() >= address_time) {
      handshake.end_handshake();
      address_time = make_deadline(kAddressInterval);
      status.addresses = list_member_addresses();
      if (!request.origin_host.empty()) {
        const LockGuard guard(mutex_);
        tunnel_origins_[link.get()] = request.origin_host;
        publish_tunnels_unlocked();
      }
    }
    if (get_monotonic_time() >= leadership_time) {
      leadership_time = make_deadline(kAddressInterval);
      has_primary = node_.get_role() == node::Role::kStandby &&
                    node_.get_replicator().get_status().leadership.primary_id != kNoNode;
    }
    status.has_primary = has_primary;
    status.is_memory_exhausted = is_memory_exhausted_;
    if (state->has_authenticated_session && request.version >= kFormatVersion4) {
      status.shared_window_size = compute_shared_window_size();
      link->allow_shared_input(status.shared_window_size);
    }
    return encode_status(status, request.version);
  };
  std::optional<RecentWalHold> wal_hold;
  const auto handle_status = [&](std::string_view status) {
    token_authority_.import_revocations(status);
    if (status.empty()) {
      wal_hold.reset();
    } else if (wal_hold || status == gateway::kRetentionRequest) {
      (wal_hold ? *wal_hold : wal_hold.emplace(node_)).advance_hold();
    }
  };
  link->run(connection, {[&](std::shared_ptr<gateway::LinkStream> stream) {
                           accept_stream(std::move(stream), state);
                         },
                         make_status, handle_status});
}

size_t RelayService::compute_shared_window_size() {
  constexpr size_t kBudgetDivisor = 32;
  const LockGuard guard(mutex_);
  return std::min(get_memory_budget() / kBudgetDivisor / links_.size(),
                  gateway::LinkStream::kSharedWindowSize);
}

void RelayService::publish_tunnels_unlocked() {
  if (tunnel_origins_.empty()) {
    return node_.set_relay_problem(std::nullopt);
  }
  std::set<std::string_view> hosts;
  for (const auto& [link, host] : tunnel_origins_) {
    hosts.insert(host);
  }
  node_.set_relay_problem(
      Problem{"gateway_cut_off",
              fmt::format("sessions from {} reach this node through a standby, because the direct "
                          "connection has failed; repair the network between them",
                          fmt::join(hosts, ", "))});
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

// A stream needs its link to finish its transaction and to send its error.
void RelayService::end_replication_streams() {
  constexpr Duration kStreamEndTimeout = 3s;
  std::vector<std::weak_ptr<runtime::Task>> tasks;
  sessions_.visit_sessions([&tasks](const SessionStatus& status) {
    if (status.relay_session_id != 0 && status.stream.is_streaming) {
      terminate_session(status);
      tasks.push_back(status.task);
    }
  });
  const TimePoint deadline = make_deadline(kStreamEndTimeout);
  while (!tasks.empty() && get_monotonic_time() < deadline) {
    runtime::sleep_for(1ms);
    const LockGuard guard(mutex_);
    if (std::ranges::all_of(tasks, [](const auto& task) { return task.expired(); }) &&
        std::ranges::none_of(links_, &gateway::Link::has_unsent_output)) {
      return;
    }
  }
}

void RelayService::close_links() {
  end_replication_streams();
  {
    const LockGuard guard(mutex_);
    std::ranges::for_each(links_, &gateway::Link::close);
  }
  revocation_file_.wait_until_saved();
}

}  // namespace walshift::server
