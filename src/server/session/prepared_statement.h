#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sql/engine/engine.h"

// Prepared statements. Only the session's task uses them.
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
  // Replaces `execute` for a statement that needs its text.
  CursorPtr (*execute_with_text)(Session& session, const sql::Statement& statement) = nullptr;
};

// A session may keep its unnamed statement and portal without a charge up to this size.
inline constexpr size_t kMaxUnchargedStatementSize = size_t{32} << 10;

// Has a plan, a utility, or for an empty query neither.
class PreparedStatement {
 public:
  explicit PreparedStatement(std::span<const Oid> parameter_oids)
      : utility_parameter_types_(parameter_oids.begin(), parameter_oids.end()) {}
  // `literal_settings` override those of the session for the statement's literals.
  PreparedStatement(Session& session, sql::Statement statement,
                    std::span<const Oid> parameter_oids = {}, const Utility* utility = nullptr,
                    const sql::LiteralSettings& literal_settings = {});

  // If `plan` has parameters instead of the literals of a simple query, `text` is that query.
  explicit PreparedStatement(sql::PlanPtr plan, std::string_view text = {});

  // For a Parse message without parameters. Returns null if no template can stand for `text`.
  static std::shared_ptr<PreparedStatement> prepare_from_template(Session& session,
                                                                  std::string_view text);

  // For a Parse message outside a failed block. Returns null unless the engine has a small plan of
  // `text`, which it then needs neither to parse nor to classify.
  static std::shared_ptr<PreparedStatement> prepare_from_cache(Session& session,
                                                               std::string_view text,
                                                               std::span<const Oid> parameter_oids);

  bool is_empty() const { return root_ == nullptr; }
  bool is_select() const { return is_select_; }
  // True if PostgreSQL refuses the statement inside a transaction block. Not for an empty query.
  bool needs_own_transaction() const;
  bool is_transaction_control() const { return is_transaction_control_; }
  bool is_unchained_commit() const { return is_unchained_commit_; }
  std::string_view get_text() const {
    return (plan_ ? plan_->get_statement() : utility_statement_).text;
  }
  int64_t get_query_id();
  // Like get_text, but prefers the client's text to its template if all of that is known.
  std::string_view get_original_text() const;
  // Returns the text for pg_stat_activity, which omits anything that can be a password.
  std::string_view get_public_text() const;
  const std::vector<types::Type>& get_parameter_types() const;
  sql::LiteralSettings get_literal_settings() const;

  // Returns nullptr if the statement returns no rows.
  const ResultColumns* find_result_columns() const;

  // Throws 25P02 unless the statement may run in the session's transaction state.
  void check_transaction_state(Session& session) const;

  // Call before parsing parameters, which can name relations or enum labels.
  void refresh_catalog_for_parameters(Session& session) const;

  // The result columns may change unless `is_described`.
  CursorPtr open_cursor(Session& session, types::Row parameters = {}, bool is_described = true);

  // Null for a utility statement. open_cursor replaces an outdated plan.
  const sql::PlanPtr& get_plan() const { return plan_; }

  // Like SavedPlan::describe_plan. Requires a plan.
  std::string describe_plan() const;

  // Omits a resident plan, which is charged elsewhere.
  size_t get_memory_size() const;

  // Returns a small statement that only describes this one, and cannot be executed.
  std::shared_ptr<PreparedStatement> make_description() const;

  // The statement's name in the StatementRegistry, if it has one.
  const std::string& get_name() const { return name_; }
  void set_name(std::string_view name) { name_ = name; }

 private:
  // The statement that the client sent, while plan_ is its template.
  struct TemplateSource {
    std::string text;
    types::Row literals;
    sql::LiteralSettings settings;
  };

  void replace_template(Session& session);
  void prepare_plan(Session& session, const sql::Statement& statement,
                    std::span<const Oid> parameter_oids,
                    const sql::LiteralSettings& literal_settings);
  void refresh_plan_properties();
  // DML and transaction control skip the tests for other kinds, which read the parse tree.
  bool is_frequent_kind() const { return plan_ ? !plan_->is_ddl() : is_transaction_control_; }
  bool is_prepared_by_current_statement(const Session& session) const;

  std::string name_;
  std::string text_prefix_;          // Replaces the text of plan_ or utility_statement_.
  const sql::Node* root_ = nullptr;  // Owned by plan_ or utility_statement_.
  bool is_select_ = false;
  bool is_transaction_control_ = false;
  bool is_unchained_commit_ = false;
  WallTime preparation_time_ = 0;  // The start of the statement that made plan_.
  sql::PlanPtr plan_;
  std::unique_ptr<TemplateSource> template_source_;
  const Utility* utility_ = nullptr;
  sql::Statement utility_statement_;
  size_t utility_size_ = 0;
  int64_t utility_query_id_ = 0;                      // 0 until it is needed.
  std::shared_ptr<PreparedStatement> utility_query_;  // For Utility::execute_with_query.
  std::vector<types::Type> utility_parameter_types_;
  std::optional<ResultColumns> utility_columns_;
};
using PreparedStatementPtr = std::shared_ptr<PreparedStatement>;

// Ensures that the next snapshot has each commit that any node has shown, if this is the primary.
void wait_for_current_state(Session& session);

// Prepares `query`, which is a descendant of `parent`.
PreparedStatementPtr prepare_nested_query(Session& session, const NodePtr& parent,
                                          const sql::Node& query,
                                          std::span<const Oid> parameter_oids = {},
                                          const sql::LiteralSettings& literal_settings = {});

}  // namespace walshift::server
