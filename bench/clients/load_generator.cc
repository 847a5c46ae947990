// Runs a workload of sql/ as an application with connection pools does: any free session of a
// thread's pool takes its next transaction, and retries and reconnects until it has committed.
// Prints a line once all sessions are connected, and runs until standard input ends. Then it writes
// every attempt to the history file, which drill/load.py reads.

#include <sched.h>
#include <sys/epoll.h>
#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <span>
#include <thread>

#include "session.h"

namespace bench {
namespace {

constexpr Seconds kTimerInterval{0.002};
constexpr int kMinSessionsPerThread = 100;

struct Options {
  SessionOptions session;
  std::string history_path;
  int session_count = 800;
  int idle_session_count = 0;
  double rate = 0;
};

// Connects all at once, as after a deployment.
std::vector<Connection> open_connections(const std::string& dsn, int count) {
  std::vector<Connection> connections(count);
  std::vector<std::jthread> threads;
  for (Connection& connection : connections) {
    threads.emplace_back([&] {
      connection.reset(PQconnectdb(dsn.c_str()));
      if (PQstatus(connection.get()) != CONNECTION_OK) {
        exit_with_error(PQerrorMessage(connection.get()));
      }
    });
  }
  threads.clear();
  return connections;
}

// Runs a Poisson process of transactions, independent of how fast they finish, until those that
// were scheduled before `stop_time` have committed. A `rate` of 0 is unthrottled.
std::deque<Attempt> run_pool(const SessionOptions& options, std::span<Connection> connections,
                             double rate, const std::atomic<Time>& stop_time) {
  prctl(PR_SET_TIMERSLACK, 1);  // A late start counts as latency.
  Pool pool{options, epoll_create1(0), TransactionSource(options.workload)};
  std::deque<Session> sessions;
  for (Connection& connection : connections) {
    sessions.emplace_back(pool, std::move(connection));
  }
  std::mt19937_64 random{std::random_device()()};
  std::array<epoll_event, 64> events;
  Time arrival_time = get_time();
  Time timer_time = arrival_time;
  while (arrival_time <= stop_time.load() || pool.idle_sessions.size() < sessions.size()) {
    const Time now = get_time();
    const auto can_begin = [&] {
      return arrival_time <= stop_time.load() && !pool.idle_sessions.empty();
    };
    arrival_time = rate > 0 ? arrival_time : now;
    while (can_begin() && arrival_time <= now) {
      Session& session = *pool.idle_sessions.front();
      pool.idle_sessions.pop_front();
      session.begin_transaction(pool.source.draw_transaction(arrival_time));
      arrival_time += Seconds(rate > 0 ? std::exponential_distribution(rate)(random) : 0);
    }
    if (now >= timer_time) {
      timer_time = now + kTimerInterval;
      std::ranges::for_each(sessions, [&](Session& session) { session.handle_timer(now); });
    }
    auto& unsent = pool.unsent_steps;
    for (; !unsent.empty() && unsent.front().first <= now; unsent.pop_front()) {
      unsent.front().second->send_step();
    }
    const Seconds delay = std::min({timer_time, can_begin() ? arrival_time : timer_time,
                                    unsent.empty() ? timer_time : unsent.front().first}) -
                          get_time();
    const timespec timeout{0, std::lround(std::max(0.0, delay.count()) * 1e9)};
    const int count =
        epoll_pwait2(pool.epoll_descriptor, events.data(), events.size(), &timeout, nullptr);
    if (count < 0 && errno != EINTR) {
      exit_with_error("epoll_pwait2: " + std::generic_category().message(errno));
    }
    for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
      static_cast<Session*>(event.data.ptr)->handle_input();
    }
  }
  return std::move(pool.history);
}

// Leaves half of the cores to a gateway and the network.
int choose_thread_count(int session_count) {
  cpu_set_t cores;
  sched_getaffinity(0, sizeof(cores), &cores);
  return std::min(session_count, std::max(1, std::min(session_count / kMinSessionsPerThread,
                                                      CPU_COUNT(&cores) / 2)));
}

void generate_load(const Options& options) {
  std::ofstream file(options.history_path, std::ios::binary);
  if (!file) {
    exit_with_error("cannot create " + options.history_path);
  }
  std::vector<Connection> connections =
      open_connections(options.session.dsn, options.session_count + options.idle_session_count);
  std::atomic<Time> stop_time = Time::max();
  std::vector<std::future<std::deque<Attempt>>> histories;
  auto remaining = std::span(connections).first(options.session_count);
  for (int count = choose_thread_count(options.session_count); count > 0; --count) {
    const auto share = remaining.first(remaining.size() / count);
    remaining = remaining.subspan(share.size());
    const double rate = options.rate * static_cast<double>(share.size()) / options.session_count;
    histories.push_back(std::async(std::launch::async, run_pool, std::cref(options.session), share,
                                   rate, std::cref(stop_time)));
  }
  std::cout << "connected" << std::endl;
  std::cin.ignore(std::numeric_limits<std::streamsize>::max());
  stop_time = get_time();
  for (auto& history : histories) {
    for (const Attempt& attempt : history.get()) {
      file.write(reinterpret_cast<const char*>(&attempt), sizeof(attempt));
    }
  }
  if (!file.flush()) {
    exit_with_error("cannot write " + options.history_path);
  }
}

}  // namespace
}  // namespace bench

int main(int argc, char** argv) {
  using enum bench::Workload;
  bench::Options options;
  bench::WorkloadOptions& workload = options.session.workload;
  const std::map<std::string, bench::Workload> workloads{
      {"mix", kMix}, {"basket", kBasketMix}, {"checkout", kCheckout}};
  CLI::App app("Runs a workload until standard input ends, and records every attempt.");
  app.add_option("--dsn", options.session.dsn, "A libpq connection string")
      ->envname("LOAD_GENERATOR_DSN")
      ->required();
  app.add_option("--history-file", options.history_path, "The file to write")->required();
  app.add_option("--workload", workload.workload, "The mix, the basket mix or checkouts")
      ->transform(CLI::CheckedTransformer(workloads));
  app.add_option("--sessions", options.session_count, "Connections that run transactions")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--idle-sessions", options.idle_session_count, "Further connections")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--parcels", workload.parcel_count, "Rows in parcels")->check(CLI::PositiveNumber);
  app.add_option("--hot-parcels", workload.hot_parcel_count,
                 "Scan only this many scattered parcels, each after reading one of as many others")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--rate", options.rate, "Transactions per second; 0 is unthrottled")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--response-timeout-ms", options.session.response_timeout_ms,
                 "How long a session waits for a response before it reconnects")
      ->check(CLI::PositiveNumber);
  app.add_option("--round-trip-us", options.session.round_trip_us,
                 "A delay before each statement, in place of a network")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--sku-offset", workload.sku_offset,
                 "Rotates the skus, of which the first is otherwise the busiest")
      ->check(CLI::NonNegativeNumber);
  app.add_flag("--uniform-skus", workload.has_uniform_skus, "Order every sku equally often");
  app.add_flag("--ignore-results", options.session.ignores_results,
               "Accept any command tag and row, as ceiling_server needs");
  CLI11_PARSE(app, argc, argv);
  bench::generate_load(options);
}
