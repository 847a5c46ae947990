#include "cli/gateway_command.h"

#include <prometheus/text_serializer.h>

#include <csignal>

#include "common/core_count.h"
#include "common/log.h"
#include "gateway/gateway.h"
#include "runtime/crash_report.h"
#include "runtime/signals.h"
#include "server/http/http.h"

namespace walshift::cli {
namespace {

gateway::GatewayOptions make_options(const GatewayArguments& arguments) {
  gateway::GatewayOptions options{
      .listen_address = runtime::parse_address(arguments.listen_address),
      .router = {[addresses = arguments.node_addresses] { return addresses; }},
      .thread_count = get_core_count()};
  if (!arguments.certificate_path.empty()) {
    options.tls =
        std::make_shared<runtime::TlsContext>(arguments.certificate_path, arguments.key_path);
  }
  if (!arguments.authority_path.empty()) {
    auto tls = std::make_shared<runtime::TlsContext>();
    tls->load_authorities(arguments.authority_path);
    options.router.tls = std::move(tls);
  }
  for (const std::string& address : arguments.node_addresses) {
    if (!runtime::is_loopback_host(runtime::parse_address(address).host) && !options.router.tls) {
      throw Error(sql_state::kInvalidParameterValue,
                  "node {} is not on a loopback address, so --ca-file is required", address);
    }
  }
  return options;
}

std::string format_metrics(const gateway::RelayContext& context) {
  using enum prometheus::MetricType;
  const auto make_family = [](prometheus::MetricType type, const std::string& name, uint64_t number,
                              std::string help) -> prometheus::MetricFamily {
    const auto value = static_cast<double>(number);
    return {"walshift_gateway_" + name,
            std::move(help),
            type,
            {{.counter = {value}, .gauge = {value}}}};
  };
  return prometheus::TextSerializer().Serialize({
      make_family(Gauge, "sessions", context.router.get_session_count(), "Open sessions."),
      make_family(Gauge, "links", context.router.get_link_count(), "Connected nodes."),
      make_family(Gauge, "has_primary", context.router.find_primary() != nullptr,
                  "Whether a connected node is the primary."),
      make_family(Counter, "session_moves_total", context.move_count,
                  "Sessions that resumed on another link."),
      make_family(Counter, "failed_session_moves_total", context.failed_move_count,
                  "Sessions that ended because they could not resume."),
  });
}

server::HttpResponse answer_request(const gateway::RelayContext& context,
                                    const server::HttpRequest& request) {
  if (request.target == "/metrics") {
    return {.body = format_metrics(context)};
  }
  if (request.target != "/health") {
    return {404, "the paths are /health and /metrics\n"};
  }
  return context.router.find_login_route() ? server::HttpResponse{200, "ok\n"}
                                           : server::HttpResponse{503, "no primary\n"};
}

}  // namespace

void run_gateway(const GatewayArguments& arguments) {
  const runtime::SignalSet signals({SIGTERM, SIGINT});
  runtime::install_crash_handler();
  const gateway::Gateway gateway(make_options(arguments));
  runtime::EventLoop http_loop("http");
  if (!arguments.http_address.empty()) {
    http_loop.spawn([&, listener = std::make_shared<runtime::Listener>(
                            http_loop, runtime::parse_address(arguments.http_address))] {
      server::serve_http_requests(
          *listener, http_loop, nullptr,
          std::bind_front(answer_request, std::cref(gateway.get_context())));
    });
  }
  log_info("the gateway listens on {}", arguments.listen_address);
  log_info("received signal {}; shutting down", signals.wait_for_signal());
}

}  // namespace walshift::cli
