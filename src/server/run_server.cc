#include "server/run_server.h"

#include <absl/cleanup/cleanup.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <set>

#include "common/log.h"
#include "common/memory_budget.h"
#include "node/initialization_marker.h"
#include "node/node.h"
#include "node/slot_lag.h"
#include "replication/boot_state_file.h"
#include "runtime/crash_report.h"
#include "runtime/huge_pages.h"
#include "runtime/signals.h"
#include "runtime/worker.h"
#include "server/client_listener.h"
#include "server/cluster_creation.h"
#include "server/http/credentials.h"
#include "server/http/http_server.h"
#include "server/index_build_task.h"
#include "server/logical/registration.h"
#include "server/migration_task.h"
#include "server/relay/relay_service.h"
#include "server/relay/resume_reporter.h"
#include "server/session/node_settings.h"
#include "server/session/session.h"
#include "server/session/time_accounting.h"
#include "server/statistics_task.h"
#include "server/subscription/service.h"
#include "server/subscription/views.h"
#include "server/system/administration.h"
#include "server/system/archiver_view.h"
#include "server/system/cluster_settings.h"
#include "server/system/cursor_view.h"
#include "server/system/lock_views.h"
#include "server/system/progress_views.h"
#include "server/system/statement_views.h"

namespace walshift::server {
namespace {

constexpr int kReopenSignal = SIGUSR1;

constexpr Duration kProblemLogInterval = 1s;

constexpr Duration kPurgeInterval = 50ms;

void configure_process() {
  std::signal(SIGPIPE, SIG_IGN);
  runtime::install_crash_handler();
  umask(S_IRWXG | S_IRWXO);

  // The usual soft limit of 1,024 descriptors is below the number of sessions.
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// Returns the first signal other than SIGHUP, which reloads the settings.
int wait_for_stop_signal(const runtime::SignalSet& signals, const ServerContext& server) {
  int signal_number = 0;
  while ((signal_number = signals.wait_for_signal()) == SIGHUP) {
    try {
      reload_settings(server);
    } catch (const Error& error) {
      log_warning("the configuration was not reloaded: {}", error.what());
    }
  }
  return signal_number;
}

node::NodeOptions make_node_options(const SettingService& service) {
  const Configuration& configuration = service.get_configuration();
  const Settings settings = service.get_snapshot()->values;
  node::NodeOptions options;
  options.directory = configuration.data_directory;
  options.replication.node_id = get_member(configuration, configuration.node_name).id;
  options.replication.system_identifier = configuration.system_identifier;
  options.replication.peer_secret = service.get_peer_secret();
  options.replication.tls = service.get_member_tls();
  options.replication.client_address = get_client_address(configuration);
  options.replication.members = list_members(configuration);
  options.replication.on_removed = [] { kill(getpid(), SIGTERM); };
  set_memory_budget(settings.get_number(Setting::kMemoryBudget));
  options.checkpoint = make_checkpoint_options(settings);
  options.disk = make_disk_options(settings);
  options.spill.threshold_size = settings.get_number(Setting::kTransactionSpillThreshold);
  options.spill.max_transaction_size = settings.get_number(Setting::kMaxTransactionSize);
  options.slot_limits = make_slot_limits(settings);
  return options;
}

void configure_cluster_creation(const Path& configuration_path, bool creates_cluster,
                                node::NodeOptions& options) {
  // In a read-only directory, the absence of a marker proves nothing.
  const bool can_write_marker = ::access(configuration_path.parent_path().c_str(), W_OK) == 0;
  if (can_write_marker) {
    options.initialization_marker_path = node::get_initialization_marker_path(configuration_path);
  }
  const auto appears_new = [&] {
    return can_write_marker && !has_creation_expired(configuration_path) &&
           !has_archived_wal(options.disk.archive_directory,
                             options.replication.system_identifier) &&
           !replication::BootStateFile::has_stored_wal(options.replication, options.directory);
  };
  options.can_create_cluster =
      !is_cluster_initialized(configuration_path) && (creates_cluster || appears_new());
  if (!options.can_create_cluster && options.replication.members.size() == 1 &&
      !node::has_data(options.directory)) {
    throw make_missing_data_error(options.directory);
  }
}

// Logs each problem when it appears and when it ends.
[[noreturn]] void log_problems(const node::Node& node) {
  std::set<std::string> logged_codes;
  while (true) {
    runtime::sleep_for(kProblemLogInterval);
    std::set<std::string> codes;
    for (const Problem& problem : node.list_problems()) {
      if (codes.insert(problem.code).second && logged_codes.erase(problem.code) == 0) {
        log_warning("problem {}: {}", problem.code, problem.message);
      }
    }
    for (const std::string& code : std::exchange(logged_codes, codes)) {
      log_info("problem {} has ended", code);
    }
  }
}

// Returns the signal that stopped the node.
int serve_until_signal(SettingService& settings, const Path& configuration_path,
                       bool creates_cluster, const runtime::SignalSet& signals) {
  const Configuration& configuration = settings.get_configuration();
  SessionRegistry sessions;

  std::unique_ptr<node::Node> node;
  std::optional<RelayService> relay;
  runtime::EventLoop timer_loop("timer");
  node::NodeOptions node_options = make_node_options(settings);
  configure_cluster_creation(configuration_path, creates_cluster, node_options);
  node_options.on_writable_term_changed = [&] { relay->handle_writable_term_change(); };
  node_options.replication.prepare_transfer = [&] { return relay->prepare_switchover(); };
  node_options.on_session_signal = [&](int32_t process_id, slot::Operation signal) {
    sessions.visit_session(process_id, signal == slot::Operation::kCancel ? cancel_statement
                                       : signal == slot::Operation::kTerminate
                                           ? terminate_session
                                           : terminate_slot_owner);
  };
  node_options.on_reopen_required = [] { kill(getpid(), kReopenSignal); };
  node = node::open_node(node_options);
  relay.emplace(settings, *node, sessions, timer_loop);

  sql::Engine engine;
  register_administration_functions(engine.get_functions());
  register_statistics_views(engine.get_virtual_tables(), engine.get_functions());
  register_lock_views(engine);
  register_progress_views(engine.get_virtual_tables());
  register_statement_views(engine);
  register_cursor_view(engine);
  register_logical_replication(engine);
  register_membership_functions(engine);
  register_cluster_settings(engine);
  register_archiver_view(engine.get_virtual_tables());
  register_subscription_views(engine.get_virtual_tables());
  announce_function_side_effects(engine.get_functions());
  restrict_privileged_functions(engine.get_functions());
  TimeAccounting accounting;
  SubscriptionService subscriptions(*node, settings);
  transaction::LockTable standby_locks;
  node::SlotLagMeter slot_lag_meter(node->get_wal());
  const ServerContext server{configuration, *node,  engine,        sessions,      settings,
                             accounting,    *relay, subscriptions, standby_locks, slot_lag_meter};

  const absl::Cleanup node_stopper = [&node] { node->stop(); };
  const ClientListener client_listener(server);
  HttpServer http_server(server);
  node->start();
  http_server.start();
  runtime::EventLoop migration_loop("migration");
  migration_loop.spawn([&server] { run_migration_task(server); });
  migration_loop.spawn([&server] { run_index_build_task(server); });
  runtime::EventLoop statistics_loop("statistics");
  statistics_loop.spawn([&server] { run_statistics_task(server); });
  timer_loop.spawn([&node] { log_problems(*node); });
  const runtime::Worker settings_worker("settings", [&] { run_cluster_settings_task(server); });
  const runtime::Worker wait_sampler("wait-sampler",
                                     [&] { accounting.waits.run_sampler(sessions, *node); });
  const runtime::Worker subscription_launcher("subscriptions",
                                              [&] { subscriptions.run_launcher(); });
  log_info("node \"{}\" of cluster \"{}\" listens on {}", configuration.node_name,
           configuration.cluster_name, configuration.listen_address);

  const int signal_number = wait_for_stop_signal(signals, server);
  log_info("received signal {}; shutting down", signal_number);
  return signal_number;
}

}  // namespace

int run_server(const Path& configuration_path, bool creates_cluster, void (*purge_memory)()) {
  const runtime::SignalSet signals({SIGTERM, SIGINT, kRestartSignal, kReopenSignal, SIGHUP});
  configure_process();
  const runtime::Worker memory_purger("purge-memory", [purge_memory] {
    for (;; runtime::sleep_for(kPurgeInterval)) {
      purge_memory();
    }
  });
  const runtime::Worker page_collapser("huge-pages", runtime::run_huge_page_task);
  SettingService settings(configuration_path);
  while (true) {
    const int signal_number =
        serve_until_signal(settings, absolute(configuration_path), creates_cluster, signals);
    if (signal_number != kReopenSignal) {
      return signal_number;
    }
    log_info("reopening the node");
  }
}

}  // namespace walshift::server
