#include "server/subscription/publisher.h"

#include <absl/strings/ascii.h>
#include <libpq-fe.h>
#include <poll.h>

#include "common/log.h"
#include "runtime/background_job.h"
#include "runtime/task.h"

namespace walshift::server {
namespace {

constexpr int kMinMajorVersion = 15;
constexpr Duration kInterruptCheckInterval = 20ms;

// Selects unambiguous text formats, and makes a copy fail instead of omitting rows.
constexpr char kSessionSettings[] =
    "SET datestyle = ISO; SET intervalstyle = postgres; SET extra_float_digits = 3; "
    "SET timezone = 'UTC'; SET search_path = pg_catalog; SET row_security = off; "
    "SET statement_timeout = 0; SET lock_timeout = 0; SET idle_in_transaction_session_timeout = 0";

using Parameters = std::vector<std::pair<const char*, std::string>>;

// Only libpq's blocking call applies connect_timeout to each host of a list.
std::shared_ptr<PGconn> open_connection(Parameters parameters) {
  const auto result = std::make_shared<std::shared_ptr<PGconn>>();
  runtime::run_abandonable_io([result, parameters = std::move(parameters)] {
    std::vector<const char*> keywords(parameters.size() + 1);
    std::vector<const char*> values(parameters.size() + 1);
    for (size_t index = 0; index < parameters.size(); ++index) {
      keywords[index] = parameters[index].first;
      values[index] = parameters[index].second.c_str();
    }
    result->reset(PQconnectdbParams(keywords.data(), values.data(), /*expand_dbname=*/1), PQfinish);
  });
  return *result;
}

std::string trim_message(const char* message) {
  return std::string(absl::StripTrailingAsciiWhitespace(message));
}

void log_notice(void* /*argument*/, const char* message) {
  log_warning("publisher: {}", trim_message(message));
}

void check_result(bool is_valid) {
  if (!is_valid) {
    throw Error(sql_state::kConnectionFailure, "the publisher returned a malformed result");
  }
}

}  // namespace

void Publisher::check_connection_string(const std::string& connection_string) {
  PQconninfoOption* options = PQconninfoParse(connection_string.c_str(), nullptr);
  if (options == nullptr) {
    throw Error(sql_state::kSyntaxError, "invalid connection string syntax");
  }
  PQconninfoFree(options);
}

Publisher::Publisher(const std::string& connection_string, const std::string& application_name,
                     const Publisher* sibling)
    : copy_data_(nullptr, PQfreemem) {
  // The connection string overrides the parameters that precede it.
  Parameters parameters{{"fallback_application_name", application_name},
                        {"connect_timeout", "10"},
                        {"keepalives_idle", "10"},
                        {"keepalives_interval", "5"},
                        {"keepalives_count", "4"},
                        {"dbname", connection_string},
                        {"client_encoding", "UTF8"},
                        {"replication", sibling == nullptr ? "database" : "off"}};
  if (sibling != nullptr) {
    const PGconn* other = sibling->connection_.get();
    parameters.insert(
        parameters.end(),
        {{"host", PQhost(other)}, {"hostaddr", PQhostaddr(other)}, {"port", PQport(other)}});
  }
  connection_ = open_connection(std::move(parameters));
  if (PQstatus(connection_.get()) != CONNECTION_OK) {
    throw Error(sql_state::kConnectionFailure, "could not connect to the publisher: {}",
                trim_message(PQerrorMessage(connection_.get())));
  }
  if (get_major_version() < kMinMajorVersion) {
    throw_unsupported(fmt::format("a publisher older than PostgreSQL {}", kMinMajorVersion));
  }
  PQsetNoticeProcessor(connection_.get(), log_notice, nullptr);
  execute_query(kSessionSettings);
}

int Publisher::get_major_version() const { return PQserverVersion(connection_.get()) / 10'000; }

void Publisher::check_success(bool is_successful) const {
  if (!is_successful) {
    throw Error(sql_state::kConnectionFailure, "the connection to the publisher failed: {}",
                trim_message(PQerrorMessage(connection_.get())));
  }
}

void Publisher::wait_for_input(Duration timeout) {
  runtime::check_interrupts();
  pollfd request{.fd = PQsocket(connection_.get()), .events = POLLIN};
  runtime::run_blocking([&] { ::poll(&request, 1, static_cast<int>(timeout / 1ms)); });
  check_success(PQconsumeInput(connection_.get()) == 1);
}

Publisher::Rows Publisher::execute_query(const std::string& query, size_t column_count) {
  check_success(PQsendQuery(connection_.get(), query.c_str()) == 1);
  Rows rows = read_results();
  check_result(rows.empty() || rows[0].size() >= column_count);
  return rows;
}

std::vector<std::string> Publisher::fetch_row(const std::string& query, size_t column_count) {
  Rows rows = execute_query(query, column_count);
  check_result(rows.size() == 1);
  return std::move(rows[0]);
}

Publisher::Rows Publisher::read_results() {
  Rows rows;
  for (is_copying_ = false; !is_copying_;) {
    while (PQisBusy(connection_.get()) != 0) {
      wait_for_input(kInterruptCheckInterval);
    }
    const std::unique_ptr<PGresult, void (*)(PGresult*)> owner(PQgetResult(connection_.get()),
                                                               PQclear);
    const PGresult* result = owner.get();
    if (result == nullptr) {
      break;
    }
    if (const char* state = PQresultErrorField(result, PG_DIAG_SQLSTATE)) {
      throw Error(sql_state::kConnectionFailure, "the publisher returned SQLSTATE {}: {}", state,
                  trim_message(PQresultErrorMessage(result)));
    }
    const ExecStatusType status = PQresultStatus(result);
    check_success(status != PGRES_FATAL_ERROR && status != PGRES_COPY_IN);
    is_copying_ = status == PGRES_COPY_OUT || status == PGRES_COPY_BOTH;
    rows.assign(PQntuples(result), {});
    for (int row_index = 0; row_index < PQntuples(result); ++row_index) {
      for (int column_index = 0; column_index < PQnfields(result); ++column_index) {
        rows[row_index].emplace_back(PQgetvalue(result, row_index, column_index));
      }
    }
  }
  return rows;
}

Publisher::Slot Publisher::create_slot(std::string_view name, bool is_temporary, bool is_failover) {
  const std::vector<std::string> row =
      fetch_row(fmt::format("CREATE_REPLICATION_SLOT \"{}\" {} LOGICAL pgoutput (SNAPSHOT '{}'{})",
                            name, is_temporary ? "TEMPORARY" : "",
                            is_temporary ? "export" : "nothing", is_failover ? ", FAILOVER" : ""),
                4);
  const std::optional<Lsn> lsn = parse_lsn(row[1]);
  check_result(lsn.has_value());
  return {*lsn, row[2]};
}

std::optional<std::string_view> Publisher::try_read_copy_data() {
  char* data = nullptr;
  int size = PQgetCopyData(connection_.get(), &data, /*async=*/1);
  if (size == 0) {
    check_success(PQconsumeInput(connection_.get()) == 1);
    size = PQgetCopyData(connection_.get(), &data, /*async=*/1);
  }
  copy_data_.reset(data);
  check_success(size >= -1);
  if (size == -1) {
    read_results();
    is_copying_ = false;
  }
  return size > 0 ? std::optional(std::string_view(data, size)) : std::nullopt;
}

std::optional<std::string_view> Publisher::read_copy_data() {
  while (is_copying_) {
    if (const auto message = try_read_copy_data()) {
      return message;
    }
    if (is_copying_) {
      wait_for_input(kInterruptCheckInterval);
    }
  }
  return std::nullopt;
}

void Publisher::write_copy_data(std::string_view message) {
  check_success(
      PQputCopyData(connection_.get(), message.data(), static_cast<int>(message.size())) == 1 &&
      PQflush(connection_.get()) == 0);
}

}  // namespace walshift::server
