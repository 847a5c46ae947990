#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

struct pg_conn;  // NOLINT(readability-identifier-naming)

namespace walshift::cli {

// A blocking client connection. Methods throw an Error with the cause. Not thread-safe.
class SqlConnection {
 public:
  using Rows = std::vector<std::vector<std::string>>;  // NULL is an empty string.

  explicit SqlConnection(const std::string& dsn, bool is_replication = false);

  Rows execute_query(const char* query, const std::vector<std::string>& parameters = {});

  // Returns the next message of a query that started a COPY OUT or BOTH, which is valid until the
  // next call, or nullopt after the last one.
  std::optional<std::string_view> read_copy_data();

  // Sends a message of a COPY BOTH.
  void write_copy_data(std::string_view data);

 private:
  std::unique_ptr<pg_conn, void (*)(pg_conn*)> connection_;
  std::unique_ptr<char, void (*)(void*)> copy_data_;
};

}  // namespace walshift::cli
