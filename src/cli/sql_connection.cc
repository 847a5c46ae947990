#include "cli/sql_connection.h"

#include <absl/strings/ascii.h>
#include <libpq-fe.h>

#include <array>

#include "common/error.h"

namespace walshift::cli {
namespace {

Error make_connection_error(const PGconn* connection) {
  return {sql_state::kConnectionFailure, "{}",
          std::string(absl::StripTrailingAsciiWhitespace(PQerrorMessage(connection)))};
}

SqlConnection::Rows consume_result(const PGconn* connection, PGresult* result) {
  const std::unique_ptr<PGresult, void (*)(PGresult*)> owner(result, PQclear);
  if (PQresultStatus(result) == PGRES_FATAL_ERROR) {
    const char* state = PQresultErrorField(result, PG_DIAG_SQLSTATE);
    if (state == nullptr) {
      throw make_connection_error(connection);
    }
    const char* hint = PQresultErrorField(result, PG_DIAG_MESSAGE_HINT);
    Error error(sql_state::kObjectNotInPrerequisiteState, "{} (SQLSTATE {})",
                PQresultErrorField(result, PG_DIAG_MESSAGE_PRIMARY), state);
    throw hint == nullptr ? error : std::move(error).with_hint(hint);
  }
  SqlConnection::Rows rows(PQntuples(result));
  for (int row_index = 0; row_index < PQntuples(result); ++row_index) {
    for (int column_index = 0; column_index < PQnfields(result); ++column_index) {
      rows[row_index].emplace_back(PQgetvalue(result, row_index, column_index));
    }
  }
  return rows;
}

}  // namespace

SqlConnection::SqlConnection(const std::string& dsn, bool is_replication)
    : connection_(nullptr, PQfinish), copy_data_(nullptr, PQfreemem) {
  // `dsn` overrides the keywords that precede it.
  const std::array<const char*, 5> keywords = {"fallback_application_name", "connect_timeout",
                                               "dbname", "replication", nullptr};
  const std::array<const char*, 5> values = {"walshift", "10", dsn.c_str(),
                                             is_replication ? "database" : "off", nullptr};
  connection_.reset(PQconnectdbParams(keywords.data(), values.data(), /*expand_dbname=*/1));
  if (PQstatus(connection_.get()) != CONNECTION_OK) {
    throw make_connection_error(connection_.get());
  }
}

SqlConnection::Rows SqlConnection::execute_query(const char* query,
                                                 const std::vector<std::string>& parameters) {
  PGconn* connection = connection_.get();
  if (parameters.empty()) {  // Replication commands need the simple protocol.
    return consume_result(connection, PQexec(connection, query));
  }
  std::vector<const char*> values;
  values.reserve(parameters.size());
  for (const std::string& parameter : parameters) {
    values.push_back(parameter.c_str());
  }
  return consume_result(connection, PQexecParams(connection, query, static_cast<int>(values.size()),
                                                 nullptr, values.data(), nullptr, nullptr, 0));
}

std::optional<std::string_view> SqlConnection::read_copy_data() {
  char* data = nullptr;
  const int size = PQgetCopyData(connection_.get(), &data, /*async=*/0);
  copy_data_.reset(data);
  if (size >= 0) {
    return std::string_view(data, size);
  }
  if (size != -1) {
    throw make_connection_error(connection_.get());
  }
  consume_result(connection_.get(), PQgetResult(connection_.get()));
  return std::nullopt;
}

void SqlConnection::write_copy_data(std::string_view data) {
  if (PQputCopyData(connection_.get(), data.data(), static_cast<int>(data.size())) != 1 ||
      PQflush(connection_.get()) != 0) {
    const Error error = make_connection_error(connection_.get());
    while (read_copy_data()) {  // Throws the server's error, if it has sent one.
    }
    throw Error(error);
  }
}

}  // namespace walshift::cli
