#include "server/session/prepared_statement.h"

#include <absl/cleanup/cleanup.h>

#include "server/session/session.h"
#include "sql/access/privileges.h"
#include "sql/parser/query_normalization.h"
#include "sql/parser/unread_fields.h"
#include "transaction/database.h"
#include "types/text.h"

namespace walshift::server {
namespace {

bool is_transaction_exit(const sql::Node& statement) {
  const std::string& kind = statement["kind"].get_string();
  return kind == "TRANS_STMT_COMMIT" || kind.starts_with("TRANS_STMT_ROLLBACK");
}

bool shows_privileged_setting(const sql::Node& statement) {
  if (!statement.has_type("VariableShowStmt")) {
    return false;
  }
  const std::string& name = statement["name"].get_string();
  const std::optional<Setting> setting = find_setting(name);
  return name == "all" ||
         (setting && (is_superuser_only(*setting) || setting == Setting::kIsSuperuser));
}

// True for the utility statements that resolve names or check attributes of roles outside a plan.
bool reads_catalog(const sql::Node& statement, const Session& session) {
  if (statement.has_type("CheckPointStmt") || statement.has_type("AlterSystemStmt") ||
      shows_privileged_setting(statement)) {
    return session.get_role_oid() != sql::kInitialRoleOid;
  }
  return (statement.has_type("PrepareStmt") && statement["argtypes"]) ||
         (statement.has_type("ExecuteStmt") && statement["params"]) ||
         (statement.has_type("VariableSetStmt") && statement["args"] &&
          statement["name"].get_string() == "role");
}

void refresh_catalog(Session& session) {
  wait_for_current_state(session);
  session.get_transaction().begin_statement(/*is_query=*/false);
}

}  // namespace

PreparedStatement::PreparedStatement(Session& session, sql::Statement statement,
                                     std::span<const Oid> parameter_oids, const Utility* utility,
                                     const sql::LiteralSettings& literal_settings)
    : root_(statement.root.get()), utility_(utility) {
  check_transaction_state(session);
  if (utility_ == nullptr) {
    prepare_plan(session, statement, parameter_oids, literal_settings);
    return;
  }
  is_transaction_control_ = root_->has_type("TransactionStmt");
  is_unchained_commit_ = is_transaction_control_ &&
                         (*root_)["kind"].get_string() == "TRANS_STMT_COMMIT" &&
                         !(*root_)["chain"].get_boolean();
  utility_size_ = statement.text.size() + sql::measure_tree_size(*root_);
  utility_statement_ = std::move(statement);
  utility_parameter_types_.assign(parameter_oids.begin(), parameter_oids.end());
  if (utility_->execute_with_query != nullptr) {
    utility_query_ = prepare_nested_query(session, utility_statement_.root, (*root_)["query"],
                                          parameter_oids, literal_settings);
    utility_parameter_types_ = utility_query_->get_parameter_types();
  }
  if (utility_->describe != nullptr) {
    utility_columns_ = utility_->describe(session, *root_);
  }
}

PreparedStatement::PreparedStatement(sql::PlanPtr plan, std::string_view text)
    : text_prefix_(types::get_byte_prefix(text, Session::kMaxPublishedQuerySize)),
      plan_(std::move(plan)) {
  refresh_plan_properties();
}

PreparedStatementPtr PreparedStatement::prepare_from_template(Session& session,
                                                              std::string_view text) {
  std::optional<sql::ParameterizedPlan> prepared =
      session.get_engine().prepare_template(text, session);
  // The registry cannot unload a template.
  if (!prepared || (prepared->plan->get_memory_size() > kMaxUnchargedStatementSize &&
                    !prepared->plan->try_make_resident())) {
    return nullptr;
  }
  wait_for_current_state(session);  // A description reveals the catalog.
  if (!sql::Engine::is_plan_current(*prepared->plan, session)) {
    return nullptr;
  }
  const types::FormatOptions& options = session.get_format_options();
  auto statement = std::make_shared<PreparedStatement>(std::move(prepared->plan), text);
  statement->preparation_time_ = session.get_statement_start_time();
  statement->template_source_ = std::make_unique<TemplateSource>(
      std::string(text), std::move(prepared->parameters),
      sql::LiteralSettings{options.time_zone, options.datetime_style});
  return statement;
}

PreparedStatementPtr PreparedStatement::prepare_from_cache(Session& session, std::string_view text,
                                                           std::span<const Oid> parameter_oids) {
  sql::PlanPtr plan =
      session.get_engine().find_cached_plan(sql::remove_semicolon(text), parameter_oids, session);
  if (!plan || plan->get_memory_size() > runtime::MemoryPool::kMaxExemptSize) {
    return nullptr;
  }
  wait_for_current_state(session);  // A description reveals the catalog.
  if (!sql::Engine::is_plan_current(*plan, session)) {
    return nullptr;
  }
  auto statement = std::make_shared<PreparedStatement>(std::move(plan));
  statement->preparation_time_ = session.get_statement_start_time();
  return statement;
}

// Under another catalog, the literals can have other types and values.
void PreparedStatement::replace_template(Session& session) {
  sql::PlanPtr plan =
      session.get_engine().prepare(session.parse_statements(template_source_->text).at(0), {},
                                   session, template_source_->settings);
  sql::check_same_columns(&plan->get_result_columns(), &plan_->get_result_columns());
  plan_ = std::move(plan);
  template_source_.reset();
  refresh_plan_properties();
  session.get_statements().record_new_plan(*this);
}

std::string PreparedStatement::describe_plan() const {
  return template_source_ ? sql::SavedPlan::describe_source(*plan_, template_source_->text, {},
                                                            template_source_->settings)
                          : sql::SavedPlan::describe_plan(*plan_);
}

void PreparedStatement::prepare_plan(Session& session, const sql::Statement& statement,
                                     std::span<const Oid> parameter_oids,
                                     const sql::LiteralSettings& literal_settings) {
  wait_for_current_state(session);  // Errors and descriptions reveal the catalog.
  preparation_time_ = session.get_statement_start_time();
  plan_ = session.get_engine().prepare(statement, parameter_oids, session, literal_settings);
  // Views, defaults and `*` can make a plan much larger than its text suggests.
  if (const size_t size = get_memory_size();
      !session.get_request_memory().try_reserve_for_plan(size)) {
    plan_.reset();
    session.get_request_memory().reserve_for_plan(size);
    plan_ = session.get_engine().prepare(statement, parameter_oids, session, literal_settings);
  }
  refresh_plan_properties();
}

void PreparedStatement::refresh_plan_properties() {
  root_ = plan_->get_statement().root.get();
  is_select_ = plan_->returns_rows() && root_->has_type("SelectStmt");
}

size_t PreparedStatement::get_memory_size() const {
  if (plan_) {
    return plan_->is_resident() ? 0 : plan_->get_memory_size();
  }
  return utility_size_ + utility_parameter_types_.size() * sizeof(types::Type) +
         (utility_columns_ ? utility_columns_->size() * sizeof(sql::ResultColumn) : 0) +
         (utility_query_ ? utility_query_->get_memory_size() : 0);
}

PreparedStatementPtr PreparedStatement::make_description() const {
  static const sql::Node kAbsentNode;
  auto description = std::make_shared<PreparedStatement>(std::span<const Oid>());
  description->text_prefix_ =
      types::get_byte_prefix(get_public_text(), Session::kMaxPublishedQuerySize);
  description->root_ = &kAbsentNode;
  description->is_select_ = is_select_;
  if (const ResultColumns* columns = find_result_columns()) {
    description->utility_columns_ = *columns;
  }
  return description;
}

bool PreparedStatement::needs_own_transaction() const {
  if (is_frequent_kind()) {
    return false;
  }
  const sql::Node& root = *root_;
  return root["concurrent"].get_boolean() || root["is_vacuumcmd"].get_boolean() ||
         root.has_type("AlterSystemStmt") ||
         (root.has_type("DiscardStmt") && root["target"].get_string() == "DISCARD_ALL");
}

int64_t PreparedStatement::get_query_id() {
  if (!plan_ && utility_query_id_ == 0) {
    utility_query_id_ = sql::compute_query_id(get_text());
  }
  return plan_ ? plan_->get_query_id() : utility_query_id_;
}

std::string_view PreparedStatement::get_original_text() const {
  constexpr size_t kMaxCharacterSize = 4;
  const bool is_complete =
      text_prefix_.size() + kMaxCharacterSize <= Session::kMaxPublishedQuerySize;
  return plan_ && !text_prefix_.empty() && is_complete ? text_prefix_ : get_text();
}

std::string_view PreparedStatement::get_public_text() const {
  if (is_frequent_kind()) [[likely]] {
    return !text_prefix_.empty() ? text_prefix_ : get_text();
  }
  if (!is_empty() && root_->has_type("CreateRoleStmt")) {
    return "CREATE ROLE <redacted>";
  }
  if (!is_empty() && root_->has_type("AlterRoleStmt")) {
    return "ALTER ROLE <redacted>";
  }
  if (utility_ != nullptr && (*root_)["conninfo"]) {
    return root_->has_type("CreateSubscriptionStmt") ? "CREATE SUBSCRIPTION <redacted>"
                                                     : "ALTER SUBSCRIPTION <redacted>";
  }
  return !text_prefix_.empty() ? text_prefix_ : get_text();
}

const std::vector<types::Type>& PreparedStatement::get_parameter_types() const {
  return plan_ && !template_source_ ? plan_->get_parameter_types() : utility_parameter_types_;
}

sql::LiteralSettings PreparedStatement::get_literal_settings() const {
  if (template_source_) {
    return template_source_->settings;  // Its plan has parameters instead.
  }
  const sql::PlanPtr& plan = utility_query_ ? utility_query_->plan_ : plan_;
  return plan ? plan->get_literal_settings() : sql::LiteralSettings();
}

const ResultColumns* PreparedStatement::find_result_columns() const {
  if (plan_) {
    return plan_->returns_rows() ? &plan_->get_result_columns() : nullptr;
  }
  return utility_columns_ ? &*utility_columns_ : nullptr;
}

void PreparedStatement::check_transaction_state(Session& session) const {
  const TransactionBlock& block = session.get_transaction_block();
  if (block.get_state() == TransactionBlock::State::kFailed && !is_empty() &&
      !is_transaction_exit(*root_)) {
    block.check_not_failed();
  }
}

bool PreparedStatement::is_prepared_by_current_statement(const Session& session) const {
  return preparation_time_ == session.get_statement_start_time();
}

void PreparedStatement::refresh_catalog_for_parameters(Session& session) const {
  const auto reads_catalog = [](const types::Type& type) {
    return types::is_user_type(type.oid) ||
           types::is_oid_alias_type(types::get_scalar_type(type.oid));
  };
  if (std::ranges::any_of(get_parameter_types(), reads_catalog) &&
      !is_prepared_by_current_statement(session)) {
    refresh_catalog(session);
  }
}

CursorPtr PreparedStatement::open_cursor(Session& session, types::Row parameters,
                                         bool is_described) {
  if (parameters.size() < get_parameter_types().size()) {
    throw Error(sql_state::kUndefinedParameter, "there is no parameter ${}",
                get_parameter_types().size());
  }
  session.get_transaction();
  // The tag of a commit in the same request would not cover a change of the prepared statements.
  if (session.get_relay() != nullptr && !is_frequent_kind() &&
      (needs_own_transaction() || (utility_ != nullptr && (root_->has_type("PrepareStmt") ||
                                                           root_->has_type("DeallocateStmt"))))) {
    session.announce_side_effect();
  }
  if (plan_) {
    if (plan_->is_ddl() && root_->has_type("LockStmt") &&
        !session.get_transaction_block().is_in_block()) {
      throw make_no_block_error("LOCK TABLE");
    }
    wait_for_current_state(session);
    const auto keep_standby_snapshot = [&] {
      // A standby has no lock that would keep replay from changing the columns since the Parse
      // message.
      if (session.get_status().primary_term == 0 && !plan_->is_ddl() &&
          is_prepared_by_current_statement(session)) {
        session.get_transaction().keep_snapshot();
      }
    };
    if (template_source_) {
      keep_standby_snapshot();
      if (sql::Engine::is_plan_current(*plan_, session)) {
        parameters = template_source_->literals;
      } else {
        replace_template(session);
      }
    }
    session.get_request_memory().begin_execution(*plan_);
    keep_standby_snapshot();
    // The engine can replace the plan before it throws.
    const absl::Cleanup plan_update = [&, old_plan = plan_.get()] {
      if (plan_.get() != old_plan) [[unlikely]] {
        refresh_plan_properties();
        session.get_statements().record_new_plan(*this);
      }
    };
    return session.get_engine().open_cursor(plan_, std::move(parameters), session, is_described);
  }
  if (!is_transaction_control_ && reads_catalog(*root_, session)) {
    refresh_catalog(session);
  }
  if (utility_->describe != nullptr) {
    // The cursor or statement that FETCH or EXECUTE names may have been replaced.
    const std::optional<ResultColumns> columns = utility_->describe(session, *root_);
    sql::check_same_columns(columns ? &*columns : nullptr, find_result_columns());
  }
  CursorPtr result =
      utility_query_
          ? utility_->execute_with_query(
                session, *root_, std::make_shared<Portal>(utility_query_, std::move(parameters)))
      : utility_->execute != nullptr ? utility_->execute(session, utility_statement_.root)
                                     : utility_->execute_with_text(session, utility_statement_);
  // An error must not follow a commit.
  if (!is_transaction_control_) {
    reject_unread_fields(*root_);
  }
  return result;
}

PreparedStatementPtr prepare_nested_query(Session& session, const NodePtr& parent,
                                          const sql::Node& query,
                                          std::span<const Oid> parameter_oids,
                                          const sql::LiteralSettings& literal_settings) {
  // The query has no text of its own, which keeps it out of the plan cache.
  return std::make_shared<PreparedStatement>(session, sql::Statement{NodePtr(parent, &query)},
                                             parameter_oids, /*utility=*/nullptr, literal_settings);
}

void wait_for_current_state(Session& session) {
  session.wait_for_lease();
  // A transaction that began before the promotion does not wait by itself.
  if (transaction::Transaction& transaction = session.get_transaction();
      transaction.get_options().term == 0 && session.get_status().primary_term != 0) {
    transaction.get_database().wait_for_committed_lsn();
  }
}

}  // namespace walshift::server
