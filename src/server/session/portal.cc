#include "server/session/portal.h"

#include <absl/cleanup/cleanup.h>

#include <charconv>

#include "server/session/session.h"
#include "server/session/time_accounting.h"
#include "sql/access/privileges.h"
#include "sql/executor/stored_cursor.h"
#include "sql/parser/query_normalization.h"
#include "sql/parser/unread_fields.h"
#include "transaction/database.h"
#include "types/text.h"

namespace walshift::server {

using protocol::BackendType;
using protocol::Format;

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

void write_result_description(std::string& output, const ResultColumns* columns,
                              const Formats& formats) {
  if (columns == nullptr) {
    write_empty_message(output, BackendType::kNoData);
    return;
  }
  absl::InlinedVector<protocol::FieldDescription, 8> fields;
  fields.reserve(columns->size());
  for (const sql::ResultColumn& column : *columns) {
    fields.push_back({.name = column.name,
                      .type_oid = column.type.oid,
                      .type_size = types::get_type_info(column.type.oid).length,
                      .type_modifier = column.type.typmod,
                      .table_oid = column.table_oid,
                      .column_number = column.attribute_number,
                      .format = get_format(formats, fields.size())});
  }
  write_row_description(output, fields);
}

void write_row_fields(protocol::MessageWriter& writer, std::span<const types::Value> row,
                      const ResultColumns& columns, const Formats& formats,
                      const types::FormatOptions& options) {
  writer.write_big_endian(static_cast<int16_t>(columns.size()));
  for (size_t index = 0; index < columns.size(); ++index) {
    if (row[index].is_null()) {
      writer.write_null_field();
      continue;
    }
    writer.write_field([&](std::string& output) {
      if (get_format(formats, index) == Format::kText) {
        types::append_text(output, row[index], columns[index].type.oid, options);
      } else {
        types::append_binary(output, row[index], columns[index].type.oid);
      }
    });
  }
}

void Portal::write_description(std::string& output) const {
  write_result_description(output, statement_->find_result_columns(), result_formats_);
}

void Portal::run_step(const auto& step) {
  has_failed_ = is_running_ = true;
  const absl::Cleanup end_step = [this] { is_running_ = false; };
  step();
  has_failed_ = false;
}

void Portal::start(Session& session, bool is_described) {
  if (has_failed_) {
    throw abort_error_
        ? *abort_error_
        : Error(sql_state::kObjectNotInPrerequisiteState, "portal cannot be run after it failed");
  }
  if (!is_started()) {
    run_step(
        [&] { cursor_ = statement_->open_cursor(session, std::move(parameters_), is_described); });
  }
}

std::optional<std::span<const types::Value>> Portal::fetch_row() {
  bool has_row = std::exchange(has_prefetched_row_, false);
  if (!has_row && !final_tag_) {
    run_step([&] { has_row = cursor_->fetch_row(); });
  }
  is_on_row_ = has_row;
  if (!has_row && is_at_end_ != nullptr) {
    *is_at_end_ = true;
  }
  return has_row ? std::optional(cursor_->get_row()) : std::nullopt;
}

std::shared_ptr<const bool> Portal::watch_end() {
  if (is_at_end_ == nullptr) {
    is_at_end_ = std::make_shared<bool>(false);
  }
  return is_at_end_;
}

void Portal::detect_end(Session& session) {
  if (is_at_end_ != nullptr) {
    const bool was_on_row = is_on_row_;
    has_prefetched_row_ = fetch_row().has_value();
    is_on_row_ = was_on_row;
    session.get_row_memory().reset();  // Other consumers must not wait for an idle client.
  }
}

void Portal::store_rows(Session& session) {
  if (cursor_ != nullptr && !has_failed_) {
    run_step([&] {
      cursor_ = std::make_unique<sql::StoredCursor>(
          *cursor_, std::exchange(has_prefetched_row_, false), session);
    });
    session.get_row_memory().reset();
  } else {
    cursor_.reset();
  }
  release_statement();
}

std::optional<std::string_view> Portal::execute(Session& session, uint64_t max_row_count) {
  statement_->check_transaction_state(session);
  const bool is_resumed = cursor_ != nullptr || final_tag_;
  if (is_resumed && statement_->find_result_columns() == nullptr) {
    throw Error(sql_state::kObjectNotInPrerequisiteState, "portal has already run to completion");
  }
  if (is_resumed) {
    session.wait_for_lease();  // The rest of its query would run on a former primary.
  }
  session.publish_query(statement_->get_public_text());
  start(session);
  return send_rows(session, max_row_count, is_resumed);
}

std::string_view Portal::execute_with_description(Session& session) {
  session.publish_query(statement_->get_public_text());
  start(session, /*is_described=*/false);
  if (statement_->find_result_columns() != nullptr) {
    write_description(session.get_connection().get_output());
  }
  return *send_rows(session, /*max_row_count=*/0, /*is_resumed=*/false);
}

std::optional<std::string_view> Portal::send_rows(Session& session, uint64_t max_row_count,
                                                  bool is_resumed) {
  const ResultColumns* columns = statement_->find_result_columns();
  protocol::Connection& connection = session.get_connection();
  const RequestMemory& memory = session.get_request_memory();
  uint64_t row_count = 0;
  while (const auto row = fetch_row()) {
    session.send_row(*cursor_, *row, statement_->get_plan().get(), [&] {
      protocol::MessageWriter writer(connection.get_output(), BackendType::kDataRow);
      write_row_fields(writer, *row, *columns, result_formats_, session.get_format_options());
    });
    if (++row_count == max_row_count) {
      detect_end(session);
      record_execution(session, row_count, is_resumed);
      return std::nullopt;
    }
  }
  if (!final_tag_) {
    final_tag_ = cursor_->get_command_tag();
  }
  std::string& tag = *final_tag_;
  const size_t separator = tag.rfind(' ');
  if (is_resumed && separator != std::string::npos) {
    // The tag counts only the rows of the last Execute message.
    tag.replace(separator + 1, std::string::npos, std::to_string(row_count));
  }
  // A tag ends with the number of rows that were written, copied or fetched, if there is one.
  std::from_chars(tag.data() + (separator + 1), tag.data() + tag.size(), row_count);
  record_execution(session, row_count, is_resumed);
  if (memory.has_grants() && statement_->get_plan()) [[unlikely]] {
    session.get_transaction().end_large_statement();
  }
  cursor_.reset();
  // The caller still has to ask whether the statement needs its own transaction.
  if ((get_memory_size() > kMaxUnchargedStatementSize || memory.has_grants()) &&
      !statement_->needs_own_transaction()) {
    release_statement();
  }
  return tag;
}

void Portal::record_execution(Session& session, uint64_t row_count, bool is_resumed) {
  if (const std::string_view text = statement_->get_original_text(); !text.empty()) {
    end_time_ = get_wall_time();
    session.get_server().accounting.statements.record_execution(
        {session.get_role_oid(), statement_->get_query_id()}, text,
        {std::max<int64_t>(*end_time_ - session.get_statement_start_time(), 0), row_count,
         is_resumed});
  }
}

void Portal::release_statement() {
  statement_ = statement_->make_description();
  parameter_size_ = 0;
}

void Portal::abort(Error error) {
  abort_error_ = std::make_unique<Error>(std::move(error));
  has_failed_ = true;
  cursor_.reset();
  final_tag_.reset();
  parameters_ = types::Row();
  release_statement();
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
