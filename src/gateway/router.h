#pragma once

#include <map>
#include <set>

#include "gateway/link.h"
#include "gateway/messages.h"
#include "protocol/handshake.h"

namespace walshift::gateway {

struct RouterOptions {
  // Returns client addresses of members. The router learns the others from those.
  std::function<std::vector<std::string>()> list_addresses;
  // Without it, the router connects only to loopback addresses.
  std::shared_ptr<const runtime::TlsContext> tls;
  protocol::LinkSecurity security = protocol::LinkSecurity::kClientCertificate;  // With `tls`.
};

// A link, and what the node at its other end last reported.
struct Route {
  std::shared_ptr<Link> link;
  std::atomic<Term> writable_term = 0;
  std::atomic<Lsn> applied_lsn = kInvalidLsn;
  // When the router learned that another node is the primary, or kNoDeadline.
  std::atomic<TimePoint> superseded_time = kNoDeadline;
};

// Keeps a link to every member, so that a new primary can be used at once. Thread-safe.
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

  // Advances when one of those results may have changed.
  const runtime::Watermark& get_change_count() const { return change_count_; }

  size_t get_link_count() const;

  // Sends `request` to every member, because its session can be on any of them.
  void send_cancel_request(const protocol::CancelRequest& request) const;

 private:
  [[noreturn]] void maintain_links();
  void maintain_link(const std::string& address);
  [[noreturn]] void run_link(const std::string& address);
  void handle_status(const std::string& address, const std::shared_ptr<Route>& route,
                     const NodeStatus& status);
  void select_primary_unlocked();

  runtime::EventLoop& loop_;
  const RouterOptions options_;
  std::atomic<bool> is_started_ = false;
  runtime::Watermark change_count_;

  mutable std::mutex mutex_;
  std::vector<std::string> learned_addresses_;
  std::set<std::string> addresses_;
  std::set<std::string> connector_addresses_;  // Those for which maintain_link is running.
  std::map<std::string, std::shared_ptr<Route>> routes_;
  uint64_t system_identifier_ = 0;
  Term primary_term_ = 0;  // The highest writable term that a node has reported.
  std::shared_ptr<Route> primary_;
};

}  // namespace walshift::gateway
