#include "server/subscription/publisher.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <libpq-fe.h>
#include <poll.h>

#include <set>

#include "common/log.h"
#include "common/mutex.h"
#include "runtime/background_job.h"
#include "runtime/task.h"

namespace walshift::server {
namespace {

constexpr int kMinMajorVersion = 15;
constexpr Duration kInterruptCheckInterval = 20ms;

// Selects unambiguous text formats, and makes a copy fail instead of omitting rows. A stream can be
// silent for half of wal_sender_timeout, which must stay below the receiver's timeout. Older
// versions lack transaction_timeout.
constexpr char kSessionSettings[] =
    "SET datestyle = ISO; SET intervalstyle = postgres; SET extra_float_digits = 3; "
    "SET timezone = 'UTC'; SET search_path = pg_catalog; SET row_security = off; "
    "SET client_min_messages = warning; SET statement_timeout = 0; SET lock_timeout = 0; "
    "SET idle_in_transaction_session_timeout = 0; SET idle_session_timeout = 0; "
    "SELECT set_config(name, '0', false) FROM pg_settings WHERE name = 'transaction_timeout'; "
    "SELECT set_config('wal_sender_timeout', '1min', false) "
    "WHERE current_setting('wal_sender_timeout')::interval > '1min'";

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

void receive_notice(void* warnings, const PGresult* notice) {
  log_warning("publisher: {}", trim_message(PQresultErrorMessage(notice)));
  const char* state = PQresultErrorField(notice, PG_DIAG_SQLSTATE);
  if (state != nullptr && state == sql_state::kObjectNotInPrerequisiteState) {
    const char* message = PQresultErrorField(notice, PG_DIAG_MESSAGE_PRIMARY);
    static_cast<std::vector<std::string>*>(warnings)->emplace_back(message != nullptr ? message
                                                                                      : "");
  }
}

// Connection failures, rollbacks, exhausted resources, shutdowns, and objects in use.
bool is_transient_state(std::string_view state) {
  constexpr std::string_view kPrefixes[] = {"08", "40", "53", "57", "55006", "55P03"};
  return std::ranges::any_of(kPrefixes, [&](auto prefix) { return state.starts_with(prefix); });
}

// An Error needs a state with static storage duration.
SqlState intern_state(std::string_view state) {
  static Mutex mutex;
  static auto& states = *new std::set<std::string>;
  const LockGuard guard(mutex);
  return *states.emplace(state).first;
}

using ConnectionOptions = std::unique_ptr<PQconninfoOption, void (*)(PQconninfoOption*)>;

ConnectionOptions parse_connection_string(const std::string& connection_string) {
  ConnectionOptions options(PQconninfoParse(connection_string.c_str(), nullptr), PQconninfoFree);
  if (options == nullptr) {
    throw Error(sql_state::kSyntaxError, "invalid connection string syntax");
  }
  return options;
}

bool has_several_hosts(const std::string& connection_string) {
  const ConnectionOptions options = parse_connection_string(connection_string);
  for (const PQconninfoOption* option = options.get(); option->keyword != nullptr; ++option) {
    const std::string_view keyword = option->keyword;
    if ((keyword == "host" || keyword == "hostaddr") && option->val != nullptr &&
        absl::StrContains(option->val, ',')) {
      return true;
    }
  }
  return false;
}

void check_result(bool is_valid) {
  if (!is_valid) {
    throw Error(sql_state::kConnectionFailure, "the publisher returned a malformed result");
  }
}

}  // namespace

void Publisher::check_connection_string(const std::string& connection_string) {
  parse_connection_string(connection_string);
}

Publisher::Publisher(const std::string& connection_string, const std::string& application_name,
                     const Publisher* sibling)
    : copy_data_(nullptr, PQfreemem) {
  // The connection string overrides the parameters that precede it.
  Parameters parameters{
      {"fallback_application_name", application_name},
      {"connect_timeout", "10"},
      {"keepalives_idle", "10"},
      {"keepalives_interval", "5"},
      {"keepalives_count", "4"},
      // A standby of PostgreSQL refuses a slot that it copies from the primary.
      {"target_session_attrs", has_several_hosts(connection_string) ? "primary" : "any"},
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
  PQsetNoticeReceiver(connection_.get(), receive_notice, warnings_.get());
  execute_query(kSessionSettings);
  const std::vector<std::string> row = fetch_row(
      "SELECT current_setting('logical_slot_scope', true) IS NOT NULL, pg_is_in_recovery()", 2);
  is_walshift_ = row[0] == "t";
  is_standby_ = row[1] == "t";
}

Publisher::Identity Publisher::read_identity() {
  const std::vector<std::string> row = fetch_row("IDENTIFY_SYSTEM", 3);
  const std::optional<Lsn> end_lsn = parse_lsn(row[2]);
  uint32_t timeline_id = 0;
  check_result(absl::SimpleAtoi(row[1], &timeline_id) && end_lsn);
  Identity identity{.system_identifier = row[0], .end_lsn = *end_lsn};
  // Each line has an ancestor, the LSN of the fork from it, and a reason.
  const std::string history =
      timeline_id > 1 ? fetch_row(fmt::format("TIMELINE_HISTORY {}", timeline_id), 2)[1] : "";
  Lsn start_lsn = kInvalidLsn;
  for (const absl::string_view line : absl::StrSplit(history, '\n', absl::SkipWhitespace())) {
    const std::vector<std::string> fields =
        absl::StrSplit(line, absl::ByAnyChar(" \t"), absl::SkipEmpty());
    if (fields[0].starts_with('#')) {
      continue;
    }
    const std::optional<Lsn> fork_lsn = fields.size() > 1 ? parse_lsn(fields[1]) : std::nullopt;
    uint32_t ancestor_id = 0;
    check_result(absl::SimpleAtoi(fields[0], &ancestor_id) && fork_lsn);
    identity.timelines.push_back({ancestor_id, std::exchange(start_lsn, *fork_lsn)});
  }
  identity.timelines.push_back({timeline_id, start_lsn});
  return identity;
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
  const bool was_copying = is_copying_;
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
      check_result(std::string_view(state).size() == sql_state::kWarning.size());
      // Walshift also ends a stream that way after a failover. A lasting cause fails the next
      // start.
      const bool may_be_revocation =
          is_walshift_ && was_copying && state == sql_state::kObjectNotInPrerequisiteState;
      const std::string message = trim_message(PQresultErrorMessage(result));
      if (is_transient_state(state) || may_be_revocation) {
        throw Error(sql_state::kConnectionFailure, "the publisher returned SQLSTATE {}: {}", state,
                    message);
      }
      throw Error(intern_state(state), "the publisher returned an error: {}", message);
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
