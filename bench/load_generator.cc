// Runs the order mix of sql/ as an application with a connection pool does: any free session takes
// the next transaction, and retries and reconnects until it has committed. Prints a line once all
// sessions are connected, and runs until standard input ends. Then it writes every attempt to the
// history file, which drill/load.py reads.

#include <libpq-fe.h>
#include <poll.h>

#include <CLI/CLI.hpp>
#include <array>
#include <chrono>
#include <deque>
#include <fstream>
#include <iostream>
#include <latch>
#include <mutex>
#include <optional>
#include <random>
#include <set>
#include <thread>

namespace {

using Seconds = std::chrono::duration<double>;
using Time = std::chrono::time_point<std::chrono::steady_clock, Seconds>;

// The first retry of a transaction has no delay.
constexpr Seconds kRetryDelay{0.02};
constexpr Seconds kMaxLatency{300};
constexpr int kSkuCount = 100'000;
constexpr int kHeldParcelCount = 50'000;

Time get_time() { return std::chrono::steady_clock::now(); }

[[noreturn]] void exit_with_error(const std::string& message) {
  std::cerr << "load_generator: " + message + "\n";
  std::_Exit(1);
}

struct Options {
  std::string dsn;
  std::string history_path;
  int session_count = 800;
  int parcel_count = 1'000'000;
  int hot_parcel_count = 0;
  double rate = 0;
  int response_timeout_ms = 60'000;
  bool has_uniform_skus = false;
};

// In the order of SCRIPTS in workload.py.
enum class Script : uint8_t { kOrder, kScan, kHold, kRelease };
enum class Outcome : uint8_t { kCommitted, kFailed, kUnknown, kWrongResult };

// An element of the history file. drill/load.py has the same layout.
struct Attempt {
  Time scheduled_time;
  Time start_time;
  Time end_time;
  int64_t order_id = 0;
  int32_t key = 0;    // sku or parcel_id.
  int32_t value = 0;  // customer_id or depot_id.
  Script script = Script::kOrder;
  uint8_t increment = 1;
  Outcome outcome = Outcome::kCommitted;
  bool is_disconnected = false;
  std::array<char, 5> sqlstate = {};
};
static_assert(sizeof(Attempt) == 56);

// A Poisson process of transactions, independent of how fast they finish. Thread-safe.
class Arrivals {
 public:
  explicit Arrivals(const Options& options)
      : options_(options), sku_ranks_(kSkuCount, 0.5, kSkuCount + 0.5, [&](double rank) {
          return options.has_uniform_skus ? 1 : std::pow(rank, -1.001);
        }) {}

  // Returns nullopt once all transactions scheduled before stop() are taken.
  std::optional<Attempt> take_transaction() {
    const std::lock_guard lock(mutex_);
    last_time_ = options_.rate > 0 && last_time_
                     ? *last_time_ + Seconds(std::exponential_distribution(options_.rate)(random_))
                     : get_time();
    if (*last_time_ > stop_time_) {
      return std::nullopt;
    }
    Attempt attempt{.scheduled_time = *last_time_, .script = Script(scripts_(random_))};
    draw_parameters(attempt);
    return attempt;
  }

  void stop() {
    const std::lock_guard lock(mutex_);
    stop_time_ = get_time();
  }

 private:
  // Returns a key from 1 to `key_count`, such that the busiest rows are not adjacent.
  static int32_t permute_rank(int64_t rank, int32_t key_count) {
    constexpr int64_t kPrime = 2'654'435'761;
    return static_cast<int32_t>(1 + rank % key_count * kPrime % key_count);
  }

  int draw_uniform(int minimum, int maximum) {
    return std::uniform_int_distribution(minimum, maximum)(random_);
  }

  void draw_parameters(Attempt& attempt) {
    if (attempt.script == Script::kOrder) {
      attempt.key = permute_rank(sku_ranks_(random_), kSkuCount);
      attempt.value = draw_uniform(1, 1'000'000);
      attempt.increment = draw_uniform(1, 5);
    } else if (attempt.script == Script::kScan) {
      const double rank =
          options_.hot_parcel_count > 0
              ? draw_uniform(1, options_.hot_parcel_count)
              : std::exponential_distribution(10.0)(random_) * options_.parcel_count;
      attempt.key = permute_rank(static_cast<int64_t>(rank), options_.parcel_count);
      attempt.value = draw_uniform(0, 399);
    } else {
      attempt.key = draw_uniform(1, kHeldParcelCount);
    }
  }

  const Options& options_;
  std::mutex mutex_;
  std::mt19937_64 random_{std::random_device()()};
  std::discrete_distribution<int> scripts_{30, 60, 5, 5};
  std::discrete_distribution<int> sku_ranks_;
  std::optional<Time> last_time_;
  Time stop_time_ = Time::max();
};

struct Statement {
  const char* name;
  const char* text;
  std::string_view expected_tag;  // A prefix of the command tag.
  bool is_committing = false;
};

constexpr Statement kBegin{"begin", "BEGIN", "BEGIN"};
constexpr Statement kInsertOrder{
    "insert_order",
    "INSERT INTO orders (customer_id, address) VALUES ($1, "
    "'Unit 14, 220 Harbour Ring Road, North Freight Terminal, 40112') RETURNING order_id",
    "INSERT 0 1"};
constexpr Statement kInsertLine{"insert_line", "INSERT INTO order_lines VALUES ($1, 1, $2, $3)",
                                "INSERT 0 1"};
constexpr Statement kReserve{
    "reserve", "UPDATE inventory SET reserved = reserved + $1 WHERE sku = $2", "UPDATE 1"};
constexpr Statement kCommit{"commit", "COMMIT", "COMMIT", true};
constexpr Statement kRollback{"rollback", "ROLLBACK", "ROLLBACK"};
constexpr Statement kRead{"read", "SELECT depot_id FROM parcels WHERE parcel_id = $1", "SELECT 1"};
constexpr Statement kScan{"scan",
                          "UPDATE parcels SET depot_id = $1, scan_count = scan_count + 1, "
                          "updated_at = now() WHERE parcel_id = $2",
                          "UPDATE 1", true};
constexpr Statement kHold{
    "hold",
    "INSERT INTO delivery_holds (parcel_id, reason) VALUES ($1, 'recipient unavailable') "
    "ON CONFLICT (parcel_id) DO UPDATE SET hold_count = delivery_holds.hold_count + 1",
    "INSERT 0 1", true};
constexpr Statement kRelease{"release", "DELETE FROM delivery_holds WHERE parcel_id = $1", "DELETE",
                             true};

// Each session has a thread, so that one's TLS and SCRAM handshakes do not delay the others.
class Session {
 public:
  explicit Session(const Options& options) : options_(options) {
    if (!try_connect()) {
      exit_with_error(PQerrorMessage(connection_.get()));
    }
  }

  void commit_transaction(const Attempt& transaction, std::deque<Attempt>& history) {
    for (int retry_count = 0;; ++retry_count) {
      if (get_time() - transaction.scheduled_time > kMaxLatency) {
        exit_with_error("a transaction did not commit within " +
                        std::to_string(std::lround(kMaxLatency.count())) + " s. " +
                        PQerrorMessage(connection_.get()));
      }
      if (retry_count > 1) {
        std::this_thread::sleep_for(kRetryDelay);
      }
      if (PQstatus(connection_.get()) != CONNECTION_OK && !try_connect()) {
        continue;
      }
      Attempt& attempt = history.emplace_back(transaction);
      attempt.start_time = get_time();
      const bool is_committed = run_script(attempt);
      attempt.end_time = get_time();
      if (is_committed) {
        return;
      }
      if (PQtransactionStatus(connection_.get()) != PQTRANS_IDLE) {
        Attempt rollback;
        if (connection_ && !run_statement(kRollback, {}, rollback)) {
          connection_.reset();
        }
      }
      attempt.is_disconnected = !connection_;
    }
  }

 private:
  using Result = std::unique_ptr<PGresult, decltype(&PQclear)>;

  bool try_connect() {
    prepared_statements_.clear();
    connection_.reset(PQconnectdb(options_.dsn.c_str()));
    return PQstatus(connection_.get()) == CONNECTION_OK;
  }

  bool run_script(Attempt& attempt) {
    switch (attempt.script) {
      case Script::kOrder:
        return run_statement(kBegin, {}, attempt) &&
               run_statement(kInsertOrder, {attempt.value}, attempt) &&
               run_statement(kInsertLine, {attempt.order_id, attempt.key, attempt.increment},
                             attempt) &&
               run_statement(kReserve, {attempt.increment, attempt.key}, attempt) &&
               run_statement(kCommit, {}, attempt);
      case Script::kScan:
        return (options_.hot_parcel_count == 0 ||
                run_statement(kRead, {1 + options_.parcel_count - attempt.key}, attempt)) &&
               run_statement(kScan, {attempt.value, attempt.key}, attempt);
      case Script::kHold:
        return run_statement(kHold, {attempt.key}, attempt);
      case Script::kRelease:
        return run_statement(kRelease, {attempt.key}, attempt);
    }
  }

  // Returns whether the statement succeeded, and stores its result or error in `attempt`.
  bool run_statement(const Statement& statement, std::initializer_list<int64_t> parameters,
                     Attempt& attempt) {
    if (!prepared_statements_.contains(&statement)) {
      PQsendPrepare(connection_.get(), statement.name, statement.text, 0, nullptr);
      if (!receive_result(/*is_committing=*/false, attempt)) {
        return false;
      }
      prepared_statements_.insert(&statement);
    }
    std::array<std::string, 3> texts;
    std::array<const char*, 3> values = {};
    int count = 0;
    for (const int64_t parameter : parameters) {
      texts.at(count) = std::to_string(parameter);
      values[count] = texts[count].c_str();
      ++count;
    }
    PQsendQueryPrepared(connection_.get(), statement.name, count, values.data(), nullptr, nullptr,
                        0);
    const Result result = receive_result(statement.is_committing, attempt);
    if (!result) {
      return false;
    }
    if (!std::string_view(PQcmdStatus(result.get())).starts_with(statement.expected_tag)) {
      attempt.outcome = Outcome::kWrongResult;
      return false;
    }
    if (&statement == &kInsertOrder) {
      attempt.order_id = std::stoll(PQgetvalue(result.get(), 0, 0));
    }
    return true;
  }

  // Returns false after a timeout or a loss of the connection.
  bool wait_for_result() {
    while (PQisBusy(connection_.get())) {
      pollfd descriptor{PQsocket(connection_.get()), POLLIN};
      if (poll(&descriptor, 1, options_.response_timeout_ms) == 0) {
        return false;
      }
      if (!PQconsumeInput(connection_.get())) {
        return false;
      }
    }
    return PQstatus(connection_.get()) == CONNECTION_OK;
  }

  // Reads up to ReadyForQuery. After a failure, updates `attempt` and returns null.
  Result receive_result(bool is_committing, Attempt& attempt) {
    Result result(nullptr, PQclear);
    std::string sqlstate;
    bool is_connected = false;
    while ((is_connected = wait_for_result())) {
      Result next(PQgetResult(connection_.get()), PQclear);
      if (!next) {
        break;
      }
      if (const char* code = PQresultErrorField(next.get(), PG_DIAG_SQLSTATE)) {
        sqlstate = code;
      }
      result = std::move(next);
    }
    if (is_connected && PQresultStatus(result.get()) != PGRES_FATAL_ERROR) {
      return result;
    }

    sqlstate.copy(attempt.sqlstate.data(), attempt.sqlstate.size());
    const bool is_definite = is_connected && !sqlstate.starts_with("08") && sqlstate != "40003";
    attempt.outcome = is_committing && !is_definite ? Outcome::kUnknown : Outcome::kFailed;
    const bool is_read_only = sqlstate == "25006";
    if (!is_connected || is_read_only) {
      connection_.reset();
    }
    return {nullptr, PQclear};
  }

  const Options& options_;
  std::unique_ptr<PGconn, decltype(&PQfinish)> connection_{nullptr, PQfinish};
  std::set<const Statement*> prepared_statements_;
};

void generate_load(const Options& options) {
  std::ofstream file(options.history_path, std::ios::binary);
  if (!file) {
    exit_with_error("cannot create " + options.history_path);
  }
  Arrivals arrivals(options);
  std::vector<std::deque<Attempt>> histories(options.session_count);
  std::latch connection_latch(options.session_count);
  std::vector<std::jthread> threads;
  for (auto& history : histories) {
    threads.emplace_back([&] {
      Session session(options);
      connection_latch.arrive_and_wait();
      while (const auto transaction = arrivals.take_transaction()) {
        std::this_thread::sleep_until(transaction->scheduled_time);
        session.commit_transaction(*transaction, history);
      }
    });
  }
  connection_latch.wait();
  std::cout << "connected" << std::endl;
  std::cin.ignore(std::numeric_limits<std::streamsize>::max());
  arrivals.stop();
  threads.clear();
  for (const auto& history : histories) {
    for (const Attempt& attempt : history) {
      file.write(reinterpret_cast<const char*>(&attempt), sizeof(attempt));
    }
  }
  if (!file.flush()) {
    exit_with_error("cannot write " + options.history_path);
  }
}

}  // namespace

int main(int argc, char** argv) {
  Options options;
  CLI::App app("Runs the order mix until standard input ends, and records every attempt.");
  app.add_option("--dsn", options.dsn, "A libpq connection string")
      ->envname("LOAD_GENERATOR_DSN")
      ->required();
  app.add_option("--history-file", options.history_path, "The file to write")->required();
  app.add_option("--sessions", options.session_count, "Connections")->check(CLI::PositiveNumber);
  app.add_option("--parcels", options.parcel_count, "Rows in parcels")->check(CLI::PositiveNumber);
  app.add_option("--hot-parcels", options.hot_parcel_count,
                 "Scan only this many scattered parcels, each after reading one of as many others")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--rate", options.rate, "Transactions per second; 0 is unthrottled")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--response-timeout-ms", options.response_timeout_ms,
                 "How long a session waits for a response before it reconnects")
      ->check(CLI::PositiveNumber);
  app.add_flag("--uniform-skus", options.has_uniform_skus, "Order every sku equally often");
  CLI11_PARSE(app, argc, argv);
  generate_load(options);
}
