#pragma once

#include <deque>
#include <future>
#include <vector>

#include "libpq_support.h"
#include "scripts.h"

namespace bench {

struct SessionOptions {
  std::string dsn;
  WorkloadOptions workload;
  int response_timeout_ms = 60'000;
  int round_trip_us = 0;
  bool ignores_results = false;
};

class Session;

// What the sessions of one thread share.
struct Pool {
  const SessionOptions& options;
  const int epoll_descriptor;  // Each event points to its Session.
  TransactionSource source;
  std::deque<Session*> idle_sessions;
  std::deque<Attempt> history;
  std::deque<std::pair<Time, Session*>> unsent_steps;  // With the time of each send, ascending.
};

// Runs one transaction at a time without blocking, and retries and reconnects until it has
// committed. Then it joins the idle sessions of its pool.
class Session {
 public:
  Session(Pool& pool, Connection connection);

  void begin_transaction(const Attempt& transaction);
  void handle_input();
  void send_step();

  // Call it every few milliseconds, for timeouts, retries and reconnections.
  void handle_timer(Time now);

 private:
  enum class State : uint8_t { kIdle, kDelayed, kConnecting, kUnsent, kPreparing, kExecuting };

  void retry_transaction();
  void begin_attempt();
  void send_step_after_delay();
  void finish_response(bool is_connected);
  bool is_result_expected() const;
  void fail_attempt();
  void end_attempt();
  void set_watched(bool is_watched);
  void disconnect();

  Pool& pool_;
  State state_ = State::kIdle;
  bool is_watched_ = false;
  Time deadline_;  // Of the response or the delay.
  Connection connection_;
  std::future<Connection> next_connection_;
  std::string connection_error_;
  std::vector<const Statement*> prepared_statements_;

  Attempt transaction_;
  int retry_count_ = 0;
  Attempt attempt_;
  size_t step_index_ = 0;
  Step step_{};
  Time step_start_time_;
  Result result_;
  std::string sqlstate_;
};

}  // namespace bench
