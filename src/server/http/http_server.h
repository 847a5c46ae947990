#pragma once

#include "runtime/socket.h"
#include "server/http/http.h"
#include "server/settings/configuration.h"

namespace walshift::node {
class Node;
}

namespace walshift::server {

struct ServerContext;

inline constexpr Duration kHttpPromotionTimeout = 30s;

// Serves status, metrics, health checks and administration on the node's http_address until it is
// destroyed. Its own thread keeps it responsive under load. `server` must outlive it.
class HttpServer {
 public:
  // Binds the address.
  explicit HttpServer(const ServerContext& server);
  ~HttpServer() { loop_.stop(); }

  // Call it after Node::start, which creates parts of the node that the metrics read.
  void start();

 private:
  HttpResponse handle_request(const HttpRequest& request);
  HttpResponse read_resource(const HttpRequest& request) const;
  std::optional<bool> evaluate_health_check(std::string_view path) const;
  HttpResponse report_status(bool includes_slot_details) const;
  HttpResponse run_command(const HttpRequest& request);
  HttpResponse promote_node();

  const ServerContext& server_;
  const Configuration& configuration_;
  node::Node& node_;
  const std::shared_ptr<const runtime::TlsContext> tls_;
  runtime::EventLoop loop_{"http"};
  runtime::Listener listener_;
};

}  // namespace walshift::server
