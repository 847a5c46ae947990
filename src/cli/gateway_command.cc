#include "cli/gateway_command.h"

#include <prometheus/text_serializer.h>

#include <csignal>

#include "common/core_count.h"
#include "common/file.h"
#include "common/log.h"
#include "common/mutex.h"
#include "gateway/gateway.h"
#include "runtime/crash_report.h"
#include "runtime/signals.h"
#include "server/http/http.h"

namespace walshift::cli {
namespace {

constexpr Duration kTlsReloadInterval = 250ms;
constexpr Duration kDrainTimeout = 10s;

// A TLS context that follows its files, because a restart would end the gateway's sessions.
class ReloadableTlsContext {
 public:
  // The context stays null if the first path is empty. Throws if a file is invalid.
  ReloadableTlsContext(std::vector<std::string> paths,
                       std::function<runtime::TlsContext()> load_context)
      : paths_(std::move(paths)), load_context_(std::move(load_context)) {
    if (!paths_.front().empty()) {
      load_files(/*is_forced=*/true);
      loop_.spawn([this] { poll_files(); });
    }
  }

  std::shared_ptr<const runtime::TlsContext> get_context() const {
    const LockGuard guard(mutex_);
    return context_;
  }

  // Reads the files unless they are unchanged and not `is_forced`. Throws if one is invalid.
  void load_files(bool is_forced) {
    if (paths_.front().empty()) {
      return;
    }
    const LockGuard load_guard(load_mutex_);
    std::string contents;
    for (const std::string& path : paths_) {
      // A pipe can be read only once, by load_context_.
      if (std::error_code error; std::filesystem::is_regular_file(path, error)) {
        contents += read_file(path);
      }
    }
    if (is_forced || contents != loaded_contents_) {
      auto context = std::make_shared<const runtime::TlsContext>(load_context_());
      loaded_contents_ = std::move(contents);
      const LockGuard guard(mutex_);
      context_.swap(context);
      log_info("loaded the certificates in \"{}\"", paths_.front());
    }
  }

 private:
  [[noreturn]] void poll_files() {
    for (std::string logged_failure;;) {
      runtime::sleep_for(kTlsReloadInterval);
      try {
        load_files(/*is_forced=*/false);
        logged_failure.clear();
      } catch (const Error& error) {
        if (std::exchange(logged_failure, error.what()) != error.what()) {
          log_warning("the previous certificates stay in use: {}", error.what());
        }
      }
    }
  }

  const std::vector<std::string> paths_;
  const std::function<runtime::TlsContext()> load_context_;
  Mutex load_mutex_;
  std::string loaded_contents_ GUARDED_BY(load_mutex_);
  mutable Mutex mutex_;
  std::shared_ptr<const runtime::TlsContext> context_ GUARDED_BY(mutex_);
  runtime::EventLoop loop_{"tls"};  // Its own thread, so that a slow disk delays no session.
};

runtime::Listener::Sharing get_sharing(const GatewayArguments& arguments) {
  using enum runtime::Listener::Sharing;
  return arguments.shares_port ? kJoin : kAllow;
}

gateway::GatewayOptions make_options(const GatewayArguments& arguments,
                                     const ReloadableTlsContext& client_tls,
                                     const ReloadableTlsContext& link_tls) {
  gateway::GatewayOptions options{
      .listen_address = runtime::parse_address(arguments.listen_address),
      .socket_directory = arguments.socket_directory,
      .get_tls = [&client_tls] { return client_tls.get_context(); },
      .router = {[addresses = arguments.node_addresses] { return addresses; },
                 [&link_tls] { return link_tls.get_context(); }},
      .thread_count = get_core_count(),
      .sharing = get_sharing(arguments)};
  for (const std::string& address : arguments.node_addresses) {
    if (!runtime::is_loopback_host(runtime::parse_address(address).host) &&
        !link_tls.get_context()) {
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

void drain_sessions(gateway::Gateway& gateway, const runtime::SignalSet& signals) {
  gateway.begin_drain();
  for (const TimePoint deadline = make_deadline(kDrainTimeout); !gateway.is_drained();) {
    const int signal_number = signals.wait_for_signal(10ms);
    if ((signal_number != 0 && signal_number != SIGHUP) || get_monotonic_time() >= deadline) {
      return log_warning("ending {} sessions that have not drained",
                         gateway.get_context().router.get_session_count());
    }
  }
}

}  // namespace

void run_gateway(const GatewayArguments& arguments) {
  const runtime::SignalSet signals({SIGTERM, SIGINT, SIGHUP});
  runtime::install_crash_handler();
  ReloadableTlsContext client_tls({arguments.certificate_path, arguments.key_path}, [&] {
    return runtime::TlsContext(arguments.certificate_path, arguments.key_path);
  });
  ReloadableTlsContext link_tls({arguments.authority_path}, [&] {
    runtime::TlsContext context;
    context.load_authorities(arguments.authority_path);
    return context;
  });
  gateway::Gateway gateway(make_options(arguments, client_tls, link_tls));
  runtime::EventLoop http_loop("http");
  if (!arguments.http_address.empty()) {
    http_loop.spawn([&, listener = std::make_shared<runtime::Listener>(
                            http_loop, runtime::parse_address(arguments.http_address),
                            get_sharing(arguments))] {
      server::serve_http_requests(
          *listener, http_loop, nullptr,
          std::bind_front(answer_request, std::cref(gateway.get_context())));
    });
  }
  log_info("the gateway listens on {}", arguments.listen_address);
  int signal_number = 0;
  while ((signal_number = signals.wait_for_signal()) == SIGHUP) {
    try {
      client_tls.load_files(/*is_forced=*/true);
      link_tls.load_files(/*is_forced=*/true);
      log_info("reloaded the certificates");
    } catch (const Error& error) {
      log_warning("the certificates were not reloaded: {}", error.what());
    }
  }
  log_info("received signal {}; shutting down", signal_number);
  if (signal_number == SIGTERM) {
    http_loop.stop();
    drain_sessions(gateway, signals);
  }
}

}  // namespace walshift::cli
