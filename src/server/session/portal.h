#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/error.h"
#include "protocol/backend_messages.h"
#include "server/session/prepared_statement.h"
#include "types/format.h"

// The executions of prepared statements. Only the session's task uses them.
namespace walshift::server {

// As in a Bind message: empty for text, one element for all columns, or one element per column.
using Formats = absl::InlinedVector<protocol::Format, 8>;

inline protocol::Format get_format(const Formats& formats, size_t index) {
  return formats.empty() ? protocol::Format::kText : formats[formats.size() == 1 ? 0 : index];
}

// Writes RowDescription, or NoData if `columns` is null.
void write_result_description(std::string& output, const ResultColumns* columns,
                              const Formats& formats);

// Writes the field count and the fields, which DataRow and binary COPY encode alike.
void write_row_fields(protocol::MessageWriter& writer, std::span<const types::Value> row,
                      const ResultColumns& columns, const Formats& formats,
                      const types::FormatOptions& options);

// A statement with its parameter values, which can be executed in several steps.
class Portal {
 public:
  explicit Portal(PreparedStatementPtr statement, types::Row parameters = {},
                  Formats result_formats = {}, size_t parameter_size = 0)
      : statement_(std::move(statement)),
        parameters_(std::move(parameters)),
        result_formats_(std::move(result_formats)),
        parameter_size_(parameter_size) {}

  const PreparedStatement& get_statement() const { return *statement_; }
  void write_description(std::string& output) const;

  // Starts the execution unless it has started. Throws 55000 after an earlier failure.
  void start(Session& session, bool is_described = true);
  bool is_started() const { return cursor_ != nullptr || final_tag_ || has_failed_; }

  // True during start and fetch_row.
  bool is_running() const { return is_running_; }

  // Returns a flag that outlives the portal, and is set once every row has been fetched.
  std::shared_ptr<const bool> watch_end();

  // Call it when a row limit is reached. After watch_end, it finds out whether a row remains.
  void detect_end(Session& session);

  // Stores the remaining rows, so that the portal can outlive its transaction.
  void store_rows(Session& session);

  // False before the first row and after the last.
  bool is_on_row() const { return is_on_row_; }

  // Returns nullopt after the last row. Requires start.
  std::optional<std::span<const types::Value>> fetch_row();

  // Sends at most `max_row_count` rows, or all if it is 0. Returns the command tag, which the
  // portal owns, or nullopt if the portal is suspended.
  std::optional<std::string_view> execute(Session& session, uint64_t max_row_count);

  // For a simple query: also sends RowDescription if the statement returns rows.
  std::string_view execute_with_description(Session& session);

  // When the last of these two calls ended, if the statement has a text.
  std::optional<WallTime> get_end_time() const { return end_time_; }

  // Returns the size of the statement and its parameters. A large portal frees them when it ends.
  size_t get_memory_size() const { return statement_->get_memory_size() + parameter_size_; }

  // Frees the portal's memory, and makes it throw `error` when it is next used.
  void abort(Error error);

 private:
  void run_step(const auto& step);
  void release_statement();
  void record_execution(Session& session, uint64_t row_count, bool is_resumed);
  std::optional<std::string_view> send_rows(Session& session, uint64_t max_row_count,
                                            bool is_resumed);

  PreparedStatementPtr statement_;
  types::Row parameters_;
  Formats result_formats_;
  size_t parameter_size_;
  CursorPtr cursor_;
  // Replaces the cursor after its last row, so that the cursor is freed while it is in the cache.
  std::optional<std::string> final_tag_;
  std::optional<WallTime> end_time_;
  std::unique_ptr<Error> abort_error_;
  bool has_failed_ = false;
  bool is_running_ = false;
  bool is_on_row_ = false;
  bool has_prefetched_row_ = false;
  std::shared_ptr<bool> is_at_end_;  // Null before watch_end.
};

}  // namespace walshift::server
