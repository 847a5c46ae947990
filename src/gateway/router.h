#pragma once

#include <map>
#include <set>

#include "common/mutex.h"
#include "gateway/link.h"
#include "gateway/messages.h"
#include "protocol/handshake.h"

namespace walshift::gateway {

// Returns the context for a new connection, or always nullptr. Thread-safe.
using TlsProvider = std::function<std::shared_ptr<const runtime::TlsContext>()>;

struct RouterOptions {
  // Returns client addresses of members. The router learns the others from those.
  std::function<std::vector<std::string>()> list_addresses;
  // Without a context, the router connects only to loopback addresses.
  TlsProvider get_tls;
  protocol::LinkSecurity security = protocol::LinkSecurity::kClientCertificate;  // With TLS.
  // Returns the next status for a node. `position` is 0 for a new link, and is kept between calls.
  std::function<std::string(uint64_t& position)> make_status = [](uint64_t&) {
    return std::string();
  };
};

// A link, and what the node at its other end last reported.
struct Route {
  std::shared_ptr<Link> link;
  bool is_tunnel = false;  // The link leads through a standby.
  // It is a tunnel to the primary, and a better route exists.
  std::atomic<bool> is_redundant = false;
  std::atomic<Term> writable_term = 0;
  std::atomic<Lsn> applied_lsn = kInvalidLsn;
  std::atomic<bool> is_memory_exhausted = false;
  // When the router learned that another node is the primary, or kNoDeadline.
  std::atomic<TimePoint> superseded_time = kNoDeadline;

  // The router's mutex guards these.
  bool has_primary = false;
  bool has_sent_addresses = false;
  bool is_bypassed = false;  // It is silent, although another route to its node is not.
  TimePoint status_time;
  TimePoint responsive_since;
};

// Keeps a link to every member, so that a new primary can be used at once. If only the
// standbys reach the primary, it opens a tunnel through one (journal/partial-partitions.md).
// Thread-safe.
class Router {
 public:
  // Stop `loop` before destroying the router.
  Router(runtime::EventLoop& loop, RouterOptions options)
      : loop_(loop), options_(std::move(options)) {}

  // Starts connecting. Idempotent, and does not wait.
  void start();

  // Both return null if there is no such node. The second prefers the primary, and returns a
  // standby only while the router needs a login there to learn the primary's address.
  std::shared_ptr<Route> find_primary() const;
  std::shared_ptr<Route> find_login_route() const;

  // Advances when one of those results may have changed, and periodically without a primary.
  const runtime::Watermark& get_change_count() const { return change_count_; }

  size_t get_link_count() const;

  // Sends `request` to every member, because its session can be on any of them. Returns once
  // those that have sessions of this router have handled it, or their links have failed.
  void send_cancel_request(const protocol::CancelRequest& request) const;

  // Repeats `request` until a primary has confirmed it. Returns false at `deadline`.
  bool send_rollback_request(const protocol::RollbackRequest& request, TimePoint deadline) const;

  // While the count is above 0, the links send kRetentionRequest.
  void add_session();
  void remove_session() { --session_count_; }
  uint64_t get_session_count() const { return session_count_; }

  // Makes each link send its status now.
  void request_statuses() const;

 private:
  [[noreturn]] void maintain_links();
  void maintain_link(const std::string& address);
  // With a `tunnel_target`, `address` is that of a standby.
  [[noreturn]] void run_link(const std::string& address, const std::string& tunnel_target = {});
  void run_tunnel(const std::string& standby_address, const std::string& target_address);
  void start_tunnels_unlocked(const std::string& standby_address) REQUIRES(mutex_);
  bool update_bypasses_unlocked(Route& route) REQUIRES(mutex_);
  void handle_status(const std::string& address, const std::shared_ptr<Route>& route,
                     const NodeStatus& status);
  void select_primary_unlocked() REQUIRES(mutex_);

  runtime::EventLoop& loop_;
  const RouterOptions options_;
  std::atomic<bool> is_started_ = false;
  std::atomic<uint64_t> session_count_ = 0;
  runtime::Watermark change_count_;

  mutable Mutex mutex_;
  std::vector<std::string> learned_addresses_ GUARDED_BY(mutex_);
  // What standbys have listed while there was no primary.
  std::set<std::string> standby_addresses_ GUARDED_BY(mutex_);
  std::set<std::string> addresses_ GUARDED_BY(mutex_);
  // Those for which maintain_link is running.
  std::set<std::string> connector_addresses_ GUARDED_BY(mutex_);
  std::map<std::string, std::shared_ptr<Route>> routes_ GUARDED_BY(mutex_);
  // The standby's and the target's address of each run_tunnel that is running.
  std::set<std::pair<std::string, std::string>> tunnels_ GUARDED_BY(mutex_);
  TimePoint start_time_ GUARDED_BY(mutex_);
  uint64_t system_identifier_ GUARDED_BY(mutex_) = 0;
  Term primary_term_ GUARDED_BY(mutex_) = 0;  // The highest writable term of the current history.
  std::shared_ptr<Route> primary_ GUARDED_BY(mutex_);
  TimePoint primary_loss_time_ GUARDED_BY(mutex_);
};

}  // namespace walshift::gateway
