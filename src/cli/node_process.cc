#include "cli/node_process.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>
#include <thread>

#include "cli/polling.h"
#include "common/clock.h"
#include "common/error.h"
#include "node/directory.h"
#include "runtime/socket.h"
#include "server/run_server.h"

namespace walshift::cli {
namespace {

constexpr Duration kStopTimeout = 15s;
constexpr Duration kServiceRestartTimeout = 60s;
constexpr Duration kConnectTimeout = 1s;
constexpr Duration kPollInterval = 10ms;
constexpr uint64_t kLogTailSize = 600;

std::string read_log_tail(const NodeLayout& node) {
  const File log(node.get_log_path(), File::Mode::kRead);
  std::string tail(std::min(log.get_size(), kLogTailSize), '\0');
  log.read_at(log.get_size() - tail.size(), tail.data(), tail.size());
  return tail.size() < kLogTailSize ? tail : tail.substr(tail.find('\n') + 1);
}

bool is_started_by_systemd(pid_t pid) {
  std::ifstream environment(fmt::format("/proc/{}/environ", pid));
  for (std::string variable; std::getline(environment, variable, '\0');) {
    if (variable == fmt::format("SYSTEMD_EXEC_PID={}", pid)) {
      return true;
    }
  }
  return false;
}

// Returns whether any node was running.
bool signal_nodes(const std::vector<NodeLayout>& nodes, int signal_number) {
  bool is_any_running = false;
  for (const NodeLayout& node : nodes) {
    if (const auto pid = find_node_process(node)) {
      is_any_running = true;
      // The kernel reports 0 for a holder in another PID namespace.
      if (*pid <= 0 || (::kill(*pid, signal_number) != 0 && errno != ESRCH)) {
        throw Error(sql_state::kInsufficientPrivilege, "cannot signal process {} of {}", *pid,
                    node.get_qualified_name());
      }
    }
  }
  return is_any_running;
}

// Runs `function` in a coroutine. Returns the message of its Error, if it throws one.
std::optional<std::string> catch_socket_error(
    const std::function<void(runtime::EventLoop&)>& function) {
  try {
    runtime::run_concurrently(1, [&](runtime::EventLoop& loop, size_t) { function(loop); });
    return std::nullopt;
  } catch (const Error& error) {
    return error.get_message();
  }
}

}  // namespace

void check_local_host(const NodeLayout& node) {
  const auto bind_any_port = [&](runtime::EventLoop& loop) {
    const runtime::Listener listener(loop, {node.get_host(), 0});
  };
  if (const auto cause = catch_socket_error(bind_any_port)) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "{} is on host {}, which is not this machine", node.get_qualified_name(),
                node.get_host())
        .with_detail(*cause)
        .with_hint("Run the command on that host.");
  }
}

bool is_listening(const NodeLayout& node) {
  return !catch_socket_error([&](runtime::EventLoop& loop) {
    runtime::Socket::connect(loop, runtime::parse_address(node.configuration.http_address),
                             make_deadline(kConnectTimeout));
  });
}

Error make_other_directory_error(const NodeLayout& node) {
  return Error(sql_state::kObjectInUse, "{} is running on host {}, but not from \"{}\"",
               node.get_qualified_name(), node.get_host(),
               node.configuration.data_directory.native())
      .with_hint(
          "Run the command on that host, with the --data-directory that the node runs from.");
}

std::optional<pid_t> find_node_process(const NodeLayout& node) {
  const Path lock_path = node::get_lock_path(node.configuration.data_directory);
  if (!std::filesystem::exists(lock_path)) {
    return std::nullopt;
  }
  return File(lock_path, File::Mode::kRead).get_lock_holder();
}

pid_t start_node_process(const NodeLayout& node) {
  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&actions);
  posix_spawnattr_init(&attributes);
  const absl::Cleanup destroy_arguments = [&] {
    posix_spawn_file_actions_destroy(&actions);
    posix_spawnattr_destroy(&attributes);
  };
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, node.get_log_path().c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0600);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);

  const Path program = std::filesystem::read_symlink("/proc/self/exe");
  const std::array<const char*, 5> arguments = {program.c_str(), "serve", "--config",
                                                node.configuration_path.c_str(), nullptr};
  pid_t pid = 0;
  if (const int code = posix_spawn(&pid, program.c_str(), &actions, &attributes,
                                   const_cast<char* const*>(arguments.data()), environ)) {
    throw Error(sql_state::kIoError, "cannot start {}: {}", node.get_qualified_name(),
                std::generic_category().message(code));
  }
  return pid;
}

void check_node_process(const NodeLayout& node, pid_t pid) {
  if (::waitpid(pid, nullptr, WNOHANG) == pid) {
    throw Error(sql_state::kCannotConnectNow, "{} exited during startup", node.get_qualified_name())
        .with_detail(
            fmt::format("{} ends with:\n{}", node.get_log_path().native(), read_log_tail(node)));
  }
}

bool try_restart_service(const NodeLayout& node) {
  const std::optional<pid_t> pid = find_node_process(node);
  if (!pid || !is_started_by_systemd(*pid)) {
    return false;
  }
  signal_nodes({node}, server::kRestartSignal);
  if (!wait_until([&] { return find_node_process(node).value_or(*pid) != *pid; },
                  "systemd to start " + node.get_qualified_name(),
                  make_deadline(kServiceRestartTimeout))) {
    throw Error(sql_state::kCannotConnectNow, "systemd did not restart {} within {} s",
                node.get_qualified_name(), kServiceRestartTimeout / 1s)
        .with_hint("See the unit's journal. The unit needs Restart=on-failure.");
  }
  return true;
}

void stop_node_processes(const std::vector<NodeLayout>& nodes) {
  signal_nodes(nodes, SIGTERM);
  const TimePoint deadline = make_deadline(kStopTimeout);
  // SIGCONT lets a paused node handle the SIGTERM.
  while (signal_nodes(nodes, get_monotonic_time() < deadline ? SIGCONT : SIGKILL)) {
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace walshift::cli
