#pragma once

#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "common/clock.h"
#include "common/identifiers.h"

struct pg_conn;  // NOLINT(readability-identifier-naming): libpq's PGconn.

namespace walshift::server {

// A libpq connection to a publisher, whose waits are interruptible and block no event loop. A
// failure that can end by itself throws 08006, and any other keeps the publisher's SQLSTATE. Not
// thread-safe.
class Publisher {
 public:
  using Rows = std::vector<std::vector<std::string>>;  // NULL is an empty string.

  // Throws 42601, without quoting `connection_string`, which can have a password.
  static void check_connection_string(const std::string& connection_string);

  // Opens a replication connection, or with `sibling`, an ordinary one to the same server. Of
  // several hosts, it selects the primary, unless the string has target_session_attrs.
  Publisher(const std::string& connection_string, const std::string& application_name,
            const Publisher* sibling = nullptr);

  int get_major_version() const;
  bool is_walshift() const { return is_walshift_; }
  bool is_standby() const { return is_standby_; }  // At the time of the connection.

  // Returns the rows of the last statement, or none if that has started a COPY or a stream. Each
  // has at least `column_count` values.
  Rows execute_query(const std::string& query, size_t column_count = 0);

  struct Timeline {
    uint32_t id = 0;
    Lsn start_lsn = kInvalidLsn;

    bool operator==(const Timeline&) const = default;
  };
  struct Identity {
    std::string system_identifier;
    std::vector<Timeline> timelines;  // The ancestors in order, and then the current one.
    Lsn end_lsn = kInvalidLsn;
  };
  Identity read_identity();

  struct Slot {
    Lsn consistent_lsn = kInvalidLsn;
    std::string snapshot_name;
  };
  // A temporary slot exports its snapshot, until the next call on this connection.
  Slot create_slot(std::string_view name, bool is_temporary, bool is_failover = false);

  // Both return the next message of a COPY or a stream, valid until the next call. The first
  // returns nullopt at the end, and the second also if no message has arrived.
  std::optional<std::string_view> read_copy_data();
  std::optional<std::string_view> try_read_copy_data();
  bool is_copying() const { return is_copying_; }
  // Returns the new warnings with SQLSTATE 55000, by which a stream reports a missing publication.
  // They precede the last message.
  std::vector<std::string> take_publication_warnings() { return std::exchange(*warnings_, {}); }
  void write_copy_data(std::string_view message);
  void wait_for_input(Duration timeout);

 private:
  std::vector<std::string> fetch_row(const std::string& query, size_t column_count);
  Rows read_results();
  void check_success(bool is_successful) const;

  // libpq has its address.
  std::unique_ptr<std::vector<std::string>> warnings_ =
      std::make_unique<std::vector<std::string>>();
  std::shared_ptr<pg_conn> connection_;
  bool is_walshift_ = false;
  bool is_standby_ = false;
  std::unique_ptr<char, void (*)(void*)> copy_data_;
  bool is_copying_ = false;
};

}  // namespace walshift::server
