#include "session.h"

#include <sys/epoll.h>

#include <algorithm>
#include <utility>

namespace bench {
namespace {

// The first retry of a transaction has no delay.
constexpr Seconds kRetryDelay{0.02};
constexpr Seconds kMaxLatency{300};

}  // namespace

Session::Session(Pool& pool, Connection connection)
    : pool_(pool), connection_(std::move(connection)) {
  pool_.idle_sessions.push_back(this);
}

void Session::begin_transaction(const Attempt& transaction) {
  transaction_ = transaction;
  retry_count_ = 0;
  begin_attempt();
}

void Session::retry_transaction() {
  if (get_time() - transaction_.scheduled_time > kMaxLatency) {
    exit_with_error("a transaction did not commit within " +
                    std::to_string(std::lround(kMaxLatency.count())) + " s. " +
                    (connection_ ? PQerrorMessage(connection_.get()) : connection_error_));
  }
  if (++retry_count_ > 1) {
    state_ = State::kDelayed;
    deadline_ = get_time() + kRetryDelay;
  } else {
    begin_attempt();
  }
}

void Session::begin_attempt() {
  if (!connection_) {
    // A thread, so that one session's TLS and SCRAM handshakes do not delay the others.
    state_ = State::kConnecting;
    next_connection_ = std::async(std::launch::async, [&dsn = pool_.options.dsn] {
      return Connection(PQconnectdb(dsn.c_str()));
    });
    return;
  }
  attempt_ = transaction_;
  attempt_.start_time = get_time();
  pool_.source.draw_checkout_id(attempt_);
  step_index_ = 0;
  step_ = make_step(attempt_, step_index_, pool_.options.workload);
  send_step_after_delay();
}

void Session::send_step_after_delay() {
  if (pool_.options.round_trip_us == 0) {
    return send_step();
  }
  state_ = State::kUnsent;
  pool_.unsent_steps.emplace_back(
      get_time() + std::chrono::microseconds(pool_.options.round_trip_us), this);
}

void Session::send_step() {
  const Statement& statement = *step_.statement;
  step_start_time_ = get_time();
  deadline_ = step_start_time_ + std::chrono::milliseconds(pool_.options.response_timeout_ms);
  result_.reset();
  sqlstate_.clear();
  set_watched(true);
  bool is_sent = false;
  if (std::ranges::find(prepared_statements_, &statement) == prepared_statements_.end()) {
    state_ = State::kPreparing;
    is_sent = PQsendPrepare(connection_.get(), statement.name, statement.text, 0, nullptr);
  } else {
    state_ = State::kExecuting;
    std::array<const char*, std::tuple_size_v<decltype(step_.parameters)>> values = {};
    std::ranges::transform(step_.parameters, values.begin(), &std::string::c_str);
    const auto count =
        static_cast<int>(std::ranges::find(step_.parameters, "") - step_.parameters.begin());
    is_sent = PQsendQueryPrepared(connection_.get(), statement.name, count, values.data(), nullptr,
                                  nullptr, 0);
  }
  if (!is_sent) {
    finish_response(/*is_connected=*/false);
  }
}

void Session::handle_input() {
  if (state_ != State::kPreparing && state_ != State::kExecuting) {
    return set_watched(false);  // The next statement reads what the server has sent.
  }
  if (!PQconsumeInput(connection_.get())) {
    return finish_response(/*is_connected=*/false);
  }
  while (!PQisBusy(connection_.get())) {
    Result result(PQgetResult(connection_.get()));
    if (const bool is_connected = PQstatus(connection_.get()) == CONNECTION_OK;
        !result || !is_connected) {
      return finish_response(is_connected);
    }
    if (const char* code = PQresultErrorField(result.get(), PG_DIAG_SQLSTATE)) {
      sqlstate_ = code;
    }
    result_ = std::move(result);
  }
}

void Session::handle_timer(Time now) {
  if (state_ == State::kConnecting) {
    if (next_connection_.wait_for(Seconds(0)) != std::future_status::ready) {
      return;
    }
    connection_ = next_connection_.get();
    if (PQstatus(connection_.get()) == CONNECTION_OK) {
      return begin_attempt();
    }
    disconnect();
    retry_transaction();
  } else if (state_ != State::kIdle && state_ != State::kUnsent && now >= deadline_) {
    state_ == State::kDelayed ? begin_attempt() : finish_response(/*is_connected=*/false);
  }
}

bool Session::is_result_expected() const {
  return pool_.options.ignores_results ||
         (std::string_view(PQcmdStatus(result_.get())).starts_with(step_.statement->expected_tag) &&
          (step_.expected_value.empty() ||
           step_.expected_value == PQgetvalue(result_.get(), 0, 0)));
}

// Follows ReadyForQuery, a timeout or the loss of the connection.
void Session::finish_response(bool is_connected) {
  const Statement& statement = *step_.statement;
  const bool has_failed = !is_connected || PQresultStatus(result_.get()) == PGRES_FATAL_ERROR;
  if (!has_failed && state_ == State::kPreparing) {
    prepared_statements_.push_back(&statement);
    return send_step();
  }
  if (&statement == &kRollback) {
    if (has_failed) {
      disconnect();
    }
    return end_attempt();
  }
  if (has_failed) {
    sqlstate_.copy(attempt_.sqlstate.data(), attempt_.sqlstate.size());
    const bool is_definite = is_connected && !sqlstate_.starts_with("08") && sqlstate_ != "40003";
    const bool is_committing = statement.is_committing && state_ == State::kExecuting;
    attempt_.outcome = is_committing && !is_definite ? Outcome::kUnknown : Outcome::kFailed;
    const bool is_read_only = sqlstate_ == "25006";
    if (!is_connected || is_read_only) {
      disconnect();
    }
    return fail_attempt();
  }
  if (!is_result_expected()) {
    attempt_.outcome = Outcome::kWrongResult;
    return fail_attempt();
  }
  if (statement.is_committing) {
    attempt_.end_time = get_time();
    attempt_.last_statement_seconds =
        static_cast<float>((attempt_.end_time - step_start_time_).count());
    return end_attempt();
  }
  if (statement.returns_order_id) {
    attempt_.order_id = std::stoll(PQgetvalue(result_.get(), 0, 0));
  }
  step_ = make_step(attempt_, ++step_index_, pool_.options.workload);
  send_step_after_delay();
}

void Session::fail_attempt() {
  attempt_.end_time = get_time();
  if (!connection_ || PQtransactionStatus(connection_.get()) == PQTRANS_IDLE) {
    return end_attempt();
  }
  step_ = {&kRollback};
  send_step();
}

void Session::end_attempt() {
  attempt_.is_disconnected = !connection_;
  pool_.history.push_back(attempt_);
  if (attempt_.outcome != Outcome::kCommitted) {
    return retry_transaction();
  }
  state_ = State::kIdle;
  pool_.idle_sessions.push_back(this);
}

void Session::set_watched(bool is_watched) {
  if (std::exchange(is_watched_, is_watched) == is_watched) {
    return;
  }
  epoll_event event{.events = EPOLLIN, .data = {.ptr = this}};
  if (epoll_ctl(pool_.epoll_descriptor, is_watched ? EPOLL_CTL_ADD : EPOLL_CTL_DEL,
                PQsocket(connection_.get()), &event) != 0) {
    exit_with_error("epoll_ctl: " + std::generic_category().message(errno));
  }
}

void Session::disconnect() {
  connection_error_ = PQerrorMessage(connection_.get());
  connection_.reset();  // Closing the socket removes it from the epoll set.
  is_watched_ = false;
  prepared_statements_.clear();
}

}  // namespace bench
