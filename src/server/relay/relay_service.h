#pragma once

#include <set>

#include "common/mutex.h"
#include "gateway/relay.h"
#include "runtime/handshake_queue.h"
#include "server/relay/commit_index.h"
#include "server/relay/crash_notifier.h"
#include "server/relay/demotion_policy.h"
#include "server/relay/revocation_file.h"
#include "server/relay/takeover_monitor.h"
#include "server/relay/token_authority.h"
#include "server/settings/setting_service.h"
#include "sql/engine/text_store.h"

namespace walshift::server {

// What the sessions of one link share.
struct LinkState {
  bool is_encrypted = false;
  std::atomic<bool> has_authenticated_session = false;
};

// A node's part in relaying: it accepts the links of relays, and relays its own clients once it has
// stopped being the primary. Thread-safe.
class RelayService {
 public:
  using StreamAcceptor =
      std::function<void(std::shared_ptr<gateway::LinkStream>, std::shared_ptr<LinkState>)>;

  // The arguments must outlive it, and `loop` must be stopped first.
  RelayService(const SettingService& settings, node::Node& node, const SessionRegistry& sessions,
               runtime::EventLoop& loop);

  // For NodeOptions.
  bool prepare_switchover();
  void handle_writable_term_change();

  DemotionPolicy& get_demotion_policy() { return demotion_policy_; }
  TokenAuthority& get_token_authority() { return token_authority_; }
  RevocationFile& get_revocation_file() { return revocation_file_; }
  CrashNotifier& get_crash_notifier() { return crash_notifier_; }
  CommitIndex& get_commit_index() { return commit_index_; }
  TakeoverMonitor& get_takeover_monitor() { return takeover_monitor_; }

  // Connects to the other members on first use.
  gateway::RelayContext& start_relaying();

  // The session of `request` may be one that this node relays.
  void forward_cancel_request(const protocol::CancelRequest& request) {
    relay_context_.cancel_request(request);
  }

  // Answers `request`, and runs the link until it fails. `client_tls` may be null. It ends
  // `handshake` once a session of the link has authenticated.
  [[noreturn]] void serve_link(protocol::Connection& connection,
                               const protocol::LinkRequest& request,
                               const runtime::TlsContext* client_tls, TimePoint deadline,
                               runtime::HandshakeQueue::Entry& handshake,
                               const StreamAcceptor& accept_stream);

  // Call it between the transactions of a direct session. Throws if the session is to end.
  void check_closure() { relay_context_.check_closure(); }

  // On a standby, ends the busy sessions one at a time, so that they do not reconnect at once.
  void close_sessions_gradually();

  // Call it before ending the sessions, so that their relays move them instead of ending them too.
  // It first ends the relayed replication streams, which cannot move.
  void close_links();

 private:
  std::vector<std::string> list_member_addresses() const;
  gateway::StoredBytes store_bytes(std::string_view bytes);
  void check_fitness() const;
  size_t compute_shared_window_size();
  void publish_tunnels_unlocked() REQUIRES(mutex_);
  void end_replication_streams();
  [[noreturn]] void maintain_crash_notice();
  [[noreturn]] void monitor_memory();

  const std::string client_address_;
  node::Node& node_;
  const SessionRegistry& sessions_;
  runtime::EventLoop& loop_;
  const std::shared_ptr<const runtime::TlsContext> member_tls_;
  TokenAuthority token_authority_;
  CrashNotifier crash_notifier_;
  CommitIndex commit_index_;
  TakeoverMonitor takeover_monitor_{node_, sessions_};
  runtime::Watermark term_change_count_;
  DemotionPolicy demotion_policy_;
  sql::TextStore retained_bytes_;
  gateway::Router router_;
  gateway::RelayContext relay_context_;
  RevocationFile revocation_file_;
  std::atomic<bool> is_memory_exhausted_ = false;

  Mutex mutex_;
  std::set<gateway::Link*> links_ GUARDED_BY(mutex_);
  // The relay's host for each link that has had a login and leads through a standby.
  std::map<gateway::Link*, std::string> tunnel_origins_ GUARDED_BY(mutex_);
};

// Returns the address at which other machines reach the node's client port.
std::string get_client_address(const Configuration& configuration);

}  // namespace walshift::server
