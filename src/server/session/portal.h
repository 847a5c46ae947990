#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "protocol/backend_messages.h"
#include "sql/engine/engine.h"
#include "types/format.h"

// Prepared statements and their executions. Only the session's task uses them.
namespace walshift::server {

class Session;
class Portal;

using CursorPtr = std::unique_ptr<sql::Cursor>;
using NodePtr = std::shared_ptr<const sql::Node>;
using PortalPtr = std::shared_ptr<Portal>;
using ResultColumns = std::vector<sql::ResultColumn>;

// The implementation of one kind of statement that the SQL engine does not plan.
struct Utility {
  std::string_view node_type;
  CursorPtr (*execute)(Session& session, const NodePtr& statement);
  // Null, or returns nullopt, for a statement without result rows.
  std::optional<ResultColumns> (*describe)(Session& session, const sql::Node& statement) = nullptr;
  // Replaces `execute` for a statement that takes the parameters of its field "query".
  CursorPtr (*execute_with_query)(Session& session, const sql::Node& statement,
                                  const PortalPtr& query) = nullptr;
};

// Has a plan, a utility, or for an empty query neither.
class PreparedStatement {
 public:
  explicit PreparedStatement(std::span<const Oid> parameter_oids)
      : utility_parameter_types_(parameter_oids.begin(), parameter_oids.end()) {}
  PreparedStatement(Session& session, sql::Statement statement,
                    std::span<const Oid> parameter_oids = {}, const Utility* utility = nullptr);

  // `plan` was made from `text` with its literals as parameters.
  PreparedStatement(sql::PlanPtr plan, std::string_view text)
      : statement_{plan->get_statement().root, std::string(text)}, plan_(std::move(plan)) {}

  bool is_empty() const { return statement_.root == nullptr; }
  bool is_select() const {
    return plan_ && plan_->returns_rows() && statement_.root->has_type("SelectStmt");
  }
  // True if PostgreSQL refuses the statement inside a transaction block. Not for an empty query.
  bool needs_own_transaction() const;
  // Returns the text for pg_stat_activity, which omits anything that can be a password.
  std::string_view get_public_text() const;
  const std::vector<types::Type>& get_parameter_types() const;

  // Returns nullptr if the statement returns no rows.
  const ResultColumns* find_result_columns() const;

  // Throws 25P02 unless the statement may run in the session's transaction state.
  void check_transaction_state(Session& session) const;

  CursorPtr open_cursor(Session& session, types::Row parameters = {});

 private:
  sql::Statement statement_;
  sql::PlanPtr plan_;
  const Utility* utility_ = nullptr;
  std::shared_ptr<PreparedStatement> utility_query_;  // For Utility::execute_with_query.
  std::vector<types::Type> utility_parameter_types_;
  std::optional<ResultColumns> utility_columns_;
};
using PreparedStatementPtr = std::shared_ptr<PreparedStatement>;

// Prepares `query`, which is a descendant of `parent`.
PreparedStatementPtr prepare_nested_query(Session& session, const NodePtr& parent,
                                          const sql::Node& query,
                                          std::span<const Oid> parameter_oids = {});

// As in a Bind message: empty for text, one element for all columns, or one element per column.
using Formats = std::vector<protocol::Format>;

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
                  Formats result_formats = {})
      : statement_(std::move(statement)),
        parameters_(std::move(parameters)),
        result_formats_(std::move(result_formats)) {}

  const PreparedStatement& get_statement() const { return *statement_; }
  void write_description(std::string& output) const;

  // Starts the execution unless it has started. Throws 55000 after an earlier failure.
  void start(Session& session);
  bool is_started() const { return cursor_ != nullptr || has_failed_; }

  // Returns nullopt after the last row. Requires start.
  std::optional<std::span<const types::Value>> fetch_row();

  // Sends at most `max_row_count` rows, or all if it is 0. Returns the command tag, or nullopt if
  // the portal is suspended.
  std::optional<std::string> execute(Session& session, uint64_t max_row_count);

  // For a simple query: also sends RowDescription if the statement returns rows.
  std::string execute_with_description(Session& session);

 private:
  std::optional<std::string> send_rows(Session& session, uint64_t max_row_count, bool is_resumed);

  PreparedStatementPtr statement_;
  types::Row parameters_;
  Formats result_formats_;
  CursorPtr cursor_;
  bool has_failed_ = false;
};

// The prepared statements and portals of a session. The empty name denotes the unnamed one, which
// a new one replaces; any other duplicate or unknown name throws PostgreSQL's error.
class StatementRegistry {
 public:
  void add_statement(std::string_view name, PreparedStatementPtr statement);
  const PreparedStatementPtr& get_statement(std::string_view name) const;
  void remove_statement(std::string_view name) { statements_.erase(std::string(name)); }
  void remove_named_statements();

  void add_portal(std::string_view name, PortalPtr portal);
  Portal* find_portal(std::string_view name) const;  // Returns nullptr instead of throwing.
  const PortalPtr& get_portal(std::string_view name) const;
  void close_portal(std::string_view name) { portals_.erase(std::string(name)); }

  // Closes the portals that were added after get_added_portal_count returned `portal_count`.
  void close_portals_after(uint64_t portal_count);
  void close_all_portals() { portals_.clear(); }
  uint64_t get_added_portal_count() const { return added_portal_count_; }

 private:
  struct PortalEntry {
    PortalPtr portal;
    uint64_t sequence_number;
  };

  std::map<std::string, PreparedStatementPtr, std::less<>> statements_;
  std::map<std::string, PortalEntry, std::less<>> portals_;
  uint64_t added_portal_count_ = 0;
};

}  // namespace walshift::server
