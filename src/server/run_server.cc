#include "server/run_server.h"

#include <absl/cleanup/cleanup.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>

#include "common/crypto.h"
#include "common/log.h"
#include "common/memory_budget.h"
#include "node/node.h"
#include "server/administration.h"
#include "server/client_listener.h"
#include "server/http_server.h"
#include "server/logical/registration.h"
#include "server/session.h"

namespace walshift::server {
namespace {

constexpr int kReopenSignal = SIGUSR1;

// How long a commit may wait for its outcome after the node has stepped down. A partitioned node
// cannot learn the outcome, and its clients must move on to the new primary.
constexpr Duration kCommitResolutionTimeout = 5s;

// Returns the signals that the main thread waits for. Threads that start later inherit the mask.
sigset_t configure_process() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, kReopenSignal);
  sigaddset(&signals, SIGHUP);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  umask(S_IRWXG | S_IRWXO);

  // The usual soft limit of 1,024 descriptors is below the number of sessions.
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  return signals;
}

Settings make_settings(const Configuration& configuration) {
  Settings settings;
  for (const auto& [name, value] : configuration.settings) {
    settings.set_default(resolve_setting(name), value);
  }
  settings.set_default(Setting::kClusterName, configuration.cluster_name);
  settings.set_default(Setting::kDataDirectory, configuration.data_directory.string());
  settings.set_default(Setting::kMaxReplicationSlots, std::to_string(slot::kMaxSlotCount));
  settings.set_default(Setting::kPort,
                       std::to_string(runtime::parse_address(configuration.listen_address).port));
  settings.set_default(Setting::kSsl,
                       settings.get_text(Setting::kSslCertFile).empty() ? "off" : "on");
  return settings;
}

// Returns nullptr if TLS is not configured.
std::unique_ptr<protocol::TlsContext> make_tls_context(const Settings& settings) {
  const std::string& certificate_path = settings.get_text(Setting::kSslCertFile);
  const std::string& key_path = settings.get_text(Setting::kSslKeyFile);
  if (certificate_path.empty() && key_path.empty() &&
      settings.get_number(Setting::kRequireSsl) == 0) {
    return nullptr;
  }
  if (certificate_path.empty() || key_path.empty()) {
    throw Error(sql_state::kConfigFileError, "TLS needs both ssl_cert_file and ssl_key_file");
  }
  return std::make_unique<protocol::TlsContext>(certificate_path, key_path);
}

// Returns the first signal other than SIGHUP, which reloads the certificate.
int wait_for_stop_signal(const sigset_t& signals, protocol::TlsContext* tls) {
  int signal_number = 0;
  while (sigwait(&signals, &signal_number) == 0 && signal_number == SIGHUP) {
    try {
      if (tls != nullptr) {
        tls->load_files();
        log_info("reloaded the TLS certificate");
      }
    } catch (const Error& error) {
      log_warning("the TLS certificate was not reloaded: {}", error.what());
    }
  }
  return signal_number;
}

node::NodeOptions make_node_options(const Configuration& configuration, const Settings& settings) {
  node::NodeOptions options;
  options.directory = configuration.data_directory;
  options.replication.node_id = get_member(configuration, configuration.node_name).id;
  options.replication.system_identifier = configuration.system_identifier;
  options.replication.peer_secret = read_secret_file(configuration.peer_secret_file);
  for (const MemberConfiguration& member : configuration.members) {
    const NodeId upstream =
        member.upstream.empty() ? kNoNode : get_member(configuration, member.upstream).id;
    options.replication.members.push_back({member.id, member.name, member.peer_address, upstream});
  }
  set_memory_budget(settings.get_number(Setting::kMemoryBudget));
  options.checkpoint.timeout = settings.get_duration(Setting::kCheckpointTimeout);
  options.checkpoint.max_wal_size = settings.get_number(Setting::kMaxWalSize);
  options.slot_limits.idle_timeout = settings.get_duration(Setting::kIdleReplicationSlotTimeout);
  if (const int64_t size = settings.get_number(Setting::kMaxSlotWalKeepSize); size >= 0) {
    options.slot_limits.max_wal_keep_size = size;
  }
  return options;
}

void disconnect_demoted_sessions(const SessionRegistry& sessions, Term writable_term,
                                 bool includes_commits) {
  sessions.visit_sessions([=](const SessionStatus& status) {
    const Term term = status.primary_term;
    if (term != 0 && term != writable_term &&
        (status.is_committing ? includes_commits : !status.is_replication)) {
      status.task->interrupt(make_demotion_error());
    }
  });
}

// Returns the signal that stopped the node.
int serve_until_signal(const Configuration& configuration, const sigset_t& signals) {
  const Settings settings = make_settings(configuration);
  const std::unique_ptr<protocol::TlsContext> tls = make_tls_context(settings);
  SessionRegistry sessions(settings.get_number(Setting::kMaxConnections));

  std::unique_ptr<node::Node> node;
  runtime::EventLoop timer_loop("demotion");
  node::NodeOptions node_options = make_node_options(configuration, settings);
  node_options.on_writable_term_changed = [&] {
    disconnect_demoted_sessions(sessions, node->get_writable_term(), /*includes_commits=*/false);
    if (node->get_writable_term() == 0) {
      timer_loop.spawn([&] {
        runtime::sleep_for(kCommitResolutionTimeout);
        disconnect_demoted_sessions(sessions, node->get_writable_term(), /*includes_commits=*/true);
      });
    }
  };
  node_options.on_reopen_required = [] { kill(getpid(), kReopenSignal); };
  node = node::open_node(node_options);

  sql::Engine engine;
  register_administration_functions(engine.get_functions());
  register_statistics_views(engine.get_virtual_tables());
  register_logical_replication(engine);
  restrict_privileged_functions(engine.get_functions());
  const ServerContext server{configuration,
                             *node,
                             engine,
                             sessions,
                             settings,
                             make_scram_verifier(read_secret_file(configuration.password_file),
                                                 generate_random_bytes(kScramSaltSize)),
                             tls.get()};

  const absl::Cleanup node_stopper = [&node] { node->stop(); };
  const ClientListener client_listener(server);
  const HttpServer http_server(configuration, *node);
  node->start();
  log_info("node \"{}\" of cluster \"{}\" listens on {}", configuration.node_name,
           configuration.cluster_name, configuration.listen_address);

  const int signal_number = wait_for_stop_signal(signals, tls.get());
  log_info("received signal {}; shutting down", signal_number);
  return signal_number;
}

}  // namespace

void run_server(const Configuration& configuration) {
  const sigset_t signals = configure_process();
  while (serve_until_signal(configuration, signals) == kReopenSignal) {
    log_info("reopening the node");
  }
}

}  // namespace walshift::server
